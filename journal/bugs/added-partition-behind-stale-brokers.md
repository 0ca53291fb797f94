# `complete_through` passed the events of an added partition

**Found by** an independent tester (a model).

**How it showed.** The broker of the only partition lost Kafka's controller, and a partition was added on another broker. A row had 10 of
110 events, and a `complete_through` after all of them. `reproductions/kafka/added-partition-missing-from-complete-through` shows it on real
processes.

**Cause.** A source learned the partition count only from the replicas of known partitions, which answered from their old metadata.

**Fix.** The source of partition 0 also asks every other broker, before it accepts a time. The leader that has acknowledged a record knows
its partition. One source is enough, because a view's time is the lowest of its sources.

**Test.** `MisleadingBrokerTest.partitionThatOnlyAnotherBrokerKnowsIsCounted`.

**Cost.** Each of that source's offset requests takes one more round trip, with a small request to each other broker. A broker that has just
gone silent delays it by 200 ms.

## Only stale brokers answer

The partition was still missed for as long as that worker reached no broker with current metadata. If [half of the known brokers](silent-controller-stops-complete-through.md) are silent, a time now counts only
if Kafka's controller has [confirmed the leader's metadata](deposed-leader-end-offset.md) within 2 s. With `--only-stale-broker`, the script's
`complete_through` was 19.8 s after the missing events, and now stops before them.
`MisleadingBrokerTest.partitionCountBesideASilentBrokerIsCurrentOnlyIfTheControllerConfirmsIt` tests it.

The cost is that `complete_through` and expiry stop while those brokers and the controller are all unavailable.

## The stale brokers are a majority

A majority now [replaces the controller only if a silent broker may be one](deposed-leader-end-offset.md#second-fix), where the cost is recorded too. With `--stale-majority`, the script's
`complete_through` was 19.8 s after the missing events, and now stops before them. `MisleadingBrokerTest.majorityOfBrokersNeedsTheConfirmationOfADedicatedController` tests it.

**What that left.** The partition is still missed if the job lacks `Describe` on the cluster, if the stale brokers are a majority and a silent broker may be a controller, or if its leader is a broker that the stale ones have never
listed. `complete_through` can also advance for up to 4 s after the brokers have lost the controller.
The [argument for the deposed leader](deposed-leader-end-offset.md) applies to the first two cases. The third would need a confirmation although all known brokers answer, so
every loss of the active controller would cause the same stall. Removing the 4 s would need a request to the controller in every round, and was not tried.

## A confirmation in every round

Every advance now needs [the controller's confirmation](../kafka-end-offsets.md#the-controllers-confirmation), which closes all four cases for a job with the permission.
That entry has the cost, and the proof for what a stored job without the permission can still miss.

**Test.** `MisleadingBrokerTest.partitionCountIsNotCurrentOnceTheLeaderLacksOneMetadataRecord` and
`partitionCountIsNotCurrentWhileABrokerIsSilentAndTheClusterPermissionIsMissing`.
