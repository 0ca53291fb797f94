# A deposed Kafka leader's end offset can be accepted

**This bug is partly fixed.**

**Found by.** The developers (models), by reading Kafka's source. It has not been seen on real processes.

**How it shows.** A recovering task reaches an isolated former leader, but not its successor. The partition was meanwhile reassigned, its
`min.insync.replicas` was lowered, or a replica was elected that had only just joined the in-sync set. Rows can then cover less than before,
until the worker reaches the new leader.

**Cause.** The [confirmation](../kafka-end-offsets.md) takes the replicas and the in-sync set from brokers whose metadata can be outdated.

**Fix.** Only Kafka's controller can tell an isolated leader from a healthy one. If a confirmation rests on the in-sync set and [no majority of the brokers](silent-controller-stops-complete-through.md) answers, Braid now also sends
`DescribeQuorum` through the leader (`MetadataFreshness`). An answer of the last 4 s must show that the leader was at most 2 s behind the metadata log.
Kafka replaces an isolated leader only after its session timeout, of 9 s by default.

An empty `CreatePartitions` would need no permission, but was rejected after reading Kafka's source. A standby controller answers it too, and the
isolated broker's own process can be one.

**Test.** `LeaderConfirmationTest.aLeaderWithAnOutdatedInSyncSetIsNotConfirmed`, and `MisleadingBrokerTest.soleInSyncReplicaIsConfirmedOnlyWhileItReachesTheController`.

**Cost.** While `min.insync.replicas` or more replicas and half of the brokers are silent, recoveries and `complete_through` also need Kafka's controller, and each worker sends
that leader a request about every second for each topic.

## What remains

- The request needs `Describe` on the cluster. A job without that permission confirms leaders as before.
- A leader that is isolated together with most brokers is confirmed as before.
- If fewer replicas are silent, the controller is not asked, so a `min.insync.replicas` that was lowered during the isolation goes unnoticed. Asking
  would make every recovery wait for the controller's failover whenever one of three combined nodes fails.
  `LeaderConfirmationTest.aLeaderWithAnOutdatedMinimumOfInSyncReplicasIsNotConfirmed` is the expected failure.
