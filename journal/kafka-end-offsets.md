# End offsets that a deposed broker cannot supply

## Problem

A restarted source uses Kafka's end offset as its head (R7), and a restarted sink scans its result partition up to
the end offset (R10). An offset that is too low lets a row cover less than an earlier one.

A partition leader has no lease. `ReplicatedKafkaIT` shows the consequence on three Kafka 4.4 brokers: pause the
leader at offset 10, wait for its successor, write 10 more records, pause the other two brokers, and resume the old
leader. `KafkaConsumer.endOffsets` returns 10, without an error.

Every source asks twice a second, so the answer must be cheap, and it should need only topic permissions.

## Options

These come from reading Kafka 4.4's `Partition`, `KafkaApis`, `BrokerMetadataPublisher` and
`PartitionChangeBuilder`. Only the last was built.

| Option | Why not |
| --- | --- |
| Trust KIP-207 | It makes a *new* leader refuse the latest offset until its high watermark has reached the start of its epoch. That is needed, but says nothing about an old leader. |
| Send the leader epoch with `ListOffsets` | It helps only a client that has already learned the new epoch. A fresh client may bootstrap from the deposed broker. |
| Compare with an epoch in the source's checkpoint | The predecessor may have read from a later leader after that checkpoint. |
| A request that the broker forwards to the controller | `DescribeQuorum` and `ListPartitionReassignments` need cluster permissions, and a validate-only `CreatePartitions` needs `Alter`. None returns the leader epoch, so a broker that reaches the controller but applies metadata late still passes. It also puts every worker's polling on the controller. |
| Write a record with `acks=all` | Sound, but Braid must not write to its input. |
| Ask the replicas | Chosen. |

## The first check

The [controller's confirmation](#the-controllers-confirmation) has since replaced both conditions.

The client reads the offsets from leader `L` with its epoch `e`. Then it sends `DescribeTopicPartitions` to every replica, `L`
included. A broker publishes new metadata to its cache before it changes a partition's role, so a replica that reports
an epoch of at most `e` has neither led nor followed in a later one. Let `m` be `min.insync.replicas`, capped at the
number of replicas. If no replica reports a later epoch, either condition is enough:

1. **Fewer than `m` replicas are unconfirmed.** A leader does not raise the high watermark while its in-sync set is
   smaller than `m`. So a later leader has committed nothing unless `m` replicas know its epoch.
2. **The in-sync set has at least `m` members, and all confirmed.** The next leader is elected from that set, and none
   of them has taken over.

With three replicas and `m = 2`, the first condition needs the leader and the quicker follower, so one lost broker
costs at most the 200 ms of a [later check](bugs/deposed-leader-end-offset.md#second-fix). The second exists for Kafka's default of `m = 1`, where the first would need every replica, and one dead
broker would block recoveries.

The leader's own description comes after its offsets, and carries the topic id. That excludes offsets of a
recreated topic, since `ListOffsets` names the topic.

## Wrong guesses

- Condition 2 first had no lower bound on the set's size. Below `m`, Kafka keeps former members as eligible leader
  replicas, and elects one of them, so an in-sync set of only `L` proves nothing.
- Condition 2 was first accepted as soon as it held. But the leader's metadata can lack a member that it has just
  added. Now the other replicas get 200 ms to object, or until they have all answered or failed.
- One replica's "unknown topic" could first fail the request permanently. It now only withholds that confirmation.

## Assumptions of the first check

- No unclean election, which loses acknowledged records anyway.
- An advertised address reaches the broker that advertises it.
- Nobody lowers `min.insync.replicas` (cached for 5 s) or moves the partition to other brokers while the old leader is
  isolated.
- For condition 2 only, and only if most brokers are isolated together or the job may not [ask the controller](bugs/deposed-leader-end-offset.md): it is not the case that a replica joins the in-sync set, the leader is isolated before its
  metadata shows that, the new member is elected, and the worker reaches the old leader but not the new one.

## Cost

A batch costs three `ListOffsets` for each leader, and then descriptions from each replica, in four round trips. A source's
first request is sent at once. Later ones share a batch, at most one every 100 ms for a worker and topic.

The first version sent `Metadata`, which describes the whole topic, so the bytes grew with the square of the partition count.
`DescribeTopicPartitions` reads the same cache of the broker, but takes a range. Each replica now describes the worker's
own partitions, and the range after the last known partition, which reveals added ones. With 200 partitions and one replica,
a source's request fell from 5,856 bytes to under 1,000. Readers ask for `Metadata` only at the start, after a failure,
and every 5 minutes.

`OffsetsForLeaderEpoch` would need fewer requests, but would weaken the check. It carries no topic id, partition count,
replica list or in-sync set. And `ReplicaManager` answers `NOT_LEADER_OR_FOLLOWER` both for a follower in the expected epoch
and for a broker that no longer hosts the partition.

In the test above, `requestOffsets` fails while the deposed leader is alone, and returns 20 once the others resume.

## The controller's confirmation

Both conditions used an in-sync set and a `min.insync.replicas` that an isolated broker may have outdated. Three patches
[narrowed that](bugs/deposed-leader-end-offset.md), with a cached `DescribeQuorum` and a majority of brokers as its substitute. The rule is now:

1. **Every replica that the leader lists reports no later epoch.** A cleanly elected successor is one of them, because only the leader
   adds a replica to the in-sync set.
2. **Otherwise the leader reports its own epoch from metadata that is at least as new as the call.** `DescribeQuorum` gives the metadata log's
   high watermark. The client repeats `ApiVersions` until the leader has applied that offset, and then asks for the partition again.

`complete_through` always takes the second path, for the partition count of partition 0's leader.

| Option | Verdict |
| --- | --- |
| A majority of the brokers | Deleted. Most brokers can lose the controller together. |
| A confirmation of the last 2 to 4 s, by `lastCaughtUpTimestamp` | Deleted. It was wrong for that long, and a broker can have fetched a record that it has not applied. |
| Wait for a `lastCaughtUpTimestamp` after the call | Not built. It adds a fetch interval of up to 500 ms to `complete_through`, and has the second fault too. |
| Store the leader epoch before sending | Not built. It puts the object store on the data path. |
| **Compare offsets of the metadata log** | Chosen. It needs no cache and no clock of Braid's. |

The first table says that no request shows what a broker has applied. That was a wrong guess. In KRaft mode, `KRaftMetadataCache.features` returns
the offset of its metadata image as the epoch of the finalized features, and `ApiVersions` carries that epoch. The bytecode of 4.2.2 and 4.4.0 shows it.

A deposed controller answers `DescribeQuorum` until its own timeout ends. So an answer counts only if most voters have fetched within 1.5 s.
That assumes Kafka's default `controller.quorum.fetch.timeout.ms` of 2 s or a higher one, before which no voter starts an election.

**A stored job without `Describe` on the cluster** has only the first path, and asks every known broker for added partitions. It can still miss a
partition on a *new* broker while *all* known brokers have lost the controller. No fix exists without the permission: with or without that new broker,
each known broker has the same metadata, and no address leads to the new one. The only safe answer would be never to advance `complete_through`.
New jobs are refused without the permission for that reason, and stored ones [now hold `complete_through`](bugs/missing-permission-passes-added-partition.md).

**Cost.** Each view group sends three small requests twice a second, in parallel with those for the offsets, in place of one to every broker. While a replica is silent, so does each
round of offsets. The loss of the active controller now stops `complete_through` even if all brokers answer. In return, a recovery no longer waits for
`min.insync.replicas` replicas.
