# Without `Describe`, `complete_through` passed an added partition

**Found by.** An audit of the known issues.

**How it shows.** A job lacks `Describe` on the Kafka cluster, all brokers that it knows have lost the controller, and a partition is added on a new broker. `complete_through` passed that partition's events.

**Cause.** Without the controller's confirmation, `PartitionCountCheck` asked every known broker, and took their agreement as current.

**Fix.** That fallback is deleted. Without the permission the count is never current, so `complete_through` stays, and the source reports `kafka_refused` after 6 s.

**Cost.** Such a job still counts and publishes, but expires no window, and its sinks cannot pass a claim's barrier. Granting the permission ends that without a restart.

**Tests.** `MisleadingBrokerTest.partitionCountIsNeverCurrentWithoutTheClusterPermission`, and `SecuredKafkaIT.submissionWithoutDescribeOnTheClusterIsRefused` for the report.
Two cases of `MisleadingBrokerTest` had asserted the fallback. One became the new test, and the other now bounds the requests to a slow leader.
