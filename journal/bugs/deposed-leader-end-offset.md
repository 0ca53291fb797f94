# A deposed Kafka leader's end offset can be accepted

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

## Second fix

Any silent replica now requires current metadata, which covers a lowered `min.insync.replicas`. And a majority of the brokers replaces the controller only if
a silent broker may be a controller. A worker learns the controllers' ids from one `DescribeQuorum` when it first requests a topic's offsets.
With dedicated controllers, one failure therefore leaves either all brokers or the active controller to answer.

**Test.** `LeaderConfirmationTest.aLeaderWithAnOutdatedMinimumOfInSyncReplicasIsNotConfirmed`, and
`MisleadingBrokerTest.majorityOfBrokersNeedsTheConfirmationOfADedicatedController`.

**Cost.** Offsets wait up to 200 ms for the slowest replica. If a broker and the dedicated active controller fail together, as on one machine, recoveries and
`complete_through` wait until the leader forwards requests again, which takes up to 30 s. A job without `Describe` on the cluster causes a denial in Kafka's log for each worker and topic.
With three brokers and a dedicated controller, `complete_through` was at most 1.0 s old after a follower's pause, and 0.4 s after a follower's kill, after the controller's pause and without a fault.

**Failed attempts.** The first version used the controller's answer only after the request to the silent replica had timed out, and `complete_through` became 3.4 s old.
A build that asked the controller whenever a broker was silent failed `reproductions/kafka/silent-controller-stops-complete-through`: the loss of one of three combined
nodes stalled it for 22.2 s after Kafka's failover, instead of 1.0 s.

## What the second fix left

- The request needs `Describe` on the cluster. A job without that permission confirms leaders as before.
- A leader that is isolated together with most brokers is still confirmed if a silent broker is a controller, or if the worker opened the topic during the isolation.
  `MisleadingBrokerTest.newClientRejectsALeaderThatIsIsolatedWithMostBrokers` showed it.

In both cases, the brokers answer these requests exactly as after the ordinary loss of one node: in the first case indefinitely, and in the second for 30 s.
A rule that rejects the isolated leader therefore also stalls recoveries for that long after an ordinary loss. A write with `acks=all` to a result topic or to the transaction log
is no evidence either, because isolated brokers that hold a whole in-sync set still commit it. A direct connection to the controllers would need a new setting, and was not built.

## Third fix

While a replica is silent, only [the controller's confirmation](../kafka-end-offsets.md#the-controllers-confirmation) counts, and that stall is accepted. The test above
passes. A job without the permission waits and names it (`silentReplicaWithoutTheClusterPermissionFailsTheOffsetsAndNamesThePermission`).
`LeaderConfirmationTest.everyReplicaMustReportWithoutTheController` replaces the tests of in-sync sets.
