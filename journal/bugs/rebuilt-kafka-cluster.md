# A job could not be repaired after its Kafka cluster was rebuilt

**Found by** the developers (models).

**How it showed.** Kafka returned empty and with a new cluster id at the same address. No task failed, and no repair was possible.
`reproductions/leads/rebuilt-kafka-cluster` runs that case on real processes.

**Cause.** [An earlier fix](another-kafka-cluster-at-bootstrap-address.md) treated every other cluster as unreachable, without exception.

**Fix.** If all bootstrap addresses answer one query, and every answer names the same other cluster, `TopicIdentity` counts that as a denial of
the topic. A repair checks the same condition in `ClusterReplacement`. Without `--accept-loss` it refuses before it creates anything. With it,
the job adopts the new id, and its topics count as recreated.

**Test.** `MisleadingBrokerTest.otherClusterAtAllBootstrapServersDeniesTheTopicUntilItsOwnReturns` and `TopicAdministratorIT`.

**Cost.** If another cluster has all addresses for 2 s and the job's own then returns, the job needs a plain repair.

**What remains.** A silent bootstrap address prevents the adoption, because the job's own cluster may be behind it. No answer can tell the two
cases apart, so only an operator could decide. `MisleadingBrokerTest.rebuiltClusterIsRecognizedWhileOneBootstrapServerIsSilent` is expected to fail.
