# An input partition that is truncated and regrows

## The problem

An unclean election or a lost disk can remove acknowledged records, and Kafka then reuses their offsets. A running
reader noticed that, because each fetch names the leader epoch of the last record. A new reader named none. So if the
partition regrew past the job's cursors while its source was down, the job kept the lost events, skipped the new records
at the same offsets, and reported nothing. This was found by reading the code.

## What Kafka offers

From Kafka 4.4's `Partition.readRecords` and `LeaderEpochFileCache.endOffsetFor`:

- A fetch with `lastFetchedEpoch` runs the same lookup as `OffsetForLeaderEpoch`. It answers with a diverging epoch if
  the log lacks that epoch, or if the epoch ends before the fetch offset.
- If retention has deleted the whole epoch, it counts as ending at the log's start. A reader there is not refused.
- Each batch carries the epoch in which it was written.

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Store the epoch of the source's position only | Not enough. The source's checkpoint can be a minute old, and receivers are ahead of it. An unclean election loses the last seconds, which lie in that gap. |
| Stop at any leader change during the downtime | A clean election is routine, and the client cannot tell the two apart. |
| Give each cursor an epoch, and call `OffsetForLeaderEpoch` for each | One more request on a recovery's critical path, repeated for each late subscriber. |
| Give each cursor an epoch, and compare it with the epochs that the source reads anyway | Chosen. No request, and one byte in each frame, status and stored cursor. |

The source keeps the epoch of every offset from its trim offset on (`LeaderEpochHistory`), and checks three things. Its
first fetch names the epoch of its stored position. Each backfilled batch must have the recorded epoch. A receiver gets no
frame unless the epoch of its cursor equals the recorded one. Each check has a test in `TopicChangeTest` and a mutation.

The source stops, and not the receiver. A stopped receiver could later restart from a checkpoint before the truncation,
and would then publish less than before.

## What remains

If the source and every task that had applied the lost records fail too, and no checkpoint covers those records, nothing
of them is left to compare. Noticing that would need a durable write before each publication. A checkpoint of the first
release has no epochs, so its cursors are unchecked until they advance. The checkpoint of a task that is down
is compared [only when that task returns](changed-checks.md#a-violation-of-p2-in-topicchangetest).

## A second truncation below an accepted gap

One of 10,000 damage seeds counted three events twice. A source whose checkpoint lay inside an accepted gap forgot all its leader epochs, also
those before the gap. After a second truncation, its backfill sent the new records under their reused offsets before the check of the gap had
failed. The next repair then read them again. A source now forgets only the epochs from the gap's start on. Holding the backfill until the gap
is checked would have passed that seed too, but not a truncation just after the check.

Another seed lost records silently. After a `diverged` gap, reading resumes at a Kafka offset for which no leader epoch was stored. If the
partition was truncated below that offset and regrew while the source was down, the new records below it were skipped. Such a gap now stores the
partition's leader epoch at the repair. The first suspect was the replay task, which had sent the frame across the gap. Seeds with
only truncations and frequent outages of sources reached this case in 2 of 2,000 runs, and ordinary damage seeds in about 1 of 40,000.

## A loss that only the result topic shows

[The version check](#the-version-check) has fixed this issue. A sink compared only the keys that a replay changes, so it missed a key whose events since the checkpoint were all lost.
`TruncationScheduleTest` has three schedules in which no other key reveals the loss.

- **Absent.** The owner's checkpoint lacks the key (`noReadOmitsTheOnlyKeyWithLostEvents`).
- **Lower.** It has an earlier version (`noReadReturnsTheCheckpointedRowOfTheOnlyKeyWithLostEvents`).
- **Survivor.** Another owner keeps running, but has not received the lost records (`ownerWithATrailingCursorHidesNoLossThatTheResultTopicShows`).
  The source then reports `EXCLUDED`, so a check that depends on `POSSIBLE` never starts.

The costs are calculated, not measured. They assume [30 TB](../docs/sizing.md) in 40,000 owners on 2,000 workers, 250 sink tasks, 3M rows/s of 100 bytes, and checkpoints that are 60 s old.
A result partition then has 160 owners, and 720,000 records (72 MB) after their checkpoints. `POSSIBLE` needs a restart of a source and all its owners, so the loss of one machine does not cause it.

| Option | Schedules that pass | Cost for a lost machine | Cost for a restart of all nodes after an election |
| --- | --- | --- | --- |
| 1. Compare all rows after `POSSIBLE` | Lower | None | Each sink task compares 1.2 billion rows. At the 150,000 rows/s of [one small run](bugs/topic-comparison-blocks-exports.md), that takes 2.2 hours, and reads resume after 10 s. |
| 2. Compare all rows after each restart of an owner | Not built. It cannot find an absent key either. | Up to 20 sink tasks each scan 120 GB, for hours. The next machine fails long before they finish. | As 1 |
| 3. After `POSSIBLE`, the owner reads its keys from the topic, from its confirmed position on, and adds them to its snapshot | Absent, Lower | None | Each partition is read 160 times, which is 2.9 TB. No topic gets rows for at least 77 s on 30 brokers with 10 Gbit/s, and reads resume after 10 s. |
| 4. Like 3, after each restart of an owner | All three | 20 owners read 1.4 GB, and their reads wait for that and for their sinks: up to 10 s if one is down | As 3 |
| 5. Like 4, but the sink scans once and sends each owner its keys | Not built | Up to 20 sink tasks read 72 MB each, and each owner gets 4,500 keys. Reads wait as in 4. | 18 GB, which the sinks read already |
| 6. Each transaction stores the input offsets and leader epochs that its rows cover, and the source checks them like a cursor | Not built | No scan, but 2.4 KB in each transaction (12 MB/s), and up to 1 GB/s in row frames unless those carry only changes | One lookup for each sink task |

The commit "Prototype three checks of the result topic for lost input" has options 1, 3 and 4, and the next commit reverts it. In options 3 and 4, an absent key is sent with version 0, which the sink only compares.

None was kept. Options 1 and 3 leave a wrong answer. Option 4 shows that the evidence is usable, so the issue has no proof of impossibility. But it failed four other tests in the eight classes that ran with it, and never ran on Kafka:

- `SinkScheduleTest.sinkThatOutlivesItsOwnerReadsNothingBack` scanned 425 records in place of none, and `RecoveryWorkTest.ownersThatFailWithTheirSinkShareOneScan` 255 in place of 85.
- `ReplayScheduleTest.receiversRecoverWhileTheSourceIsRebuilt` got no row from a recovered owner.
- `TruncationScheduleTest.sinkOfAReplacedTopicFindsALowerVersionInItsFirstRecords` timed out, probably because the prototype ignores the generation in job offsets.

Option 6 seemed the best next step. It adds no scan to a recovery, and also finds lost events that new ones have replaced. It needs new fields in row frames, a durable record in Kafka, and a change to the model.

Two guesses were wrong. Option 1 seemed to be a fix, because `noReadOmitsAKeyThatOnlyTheResultTopicHas` passes with it. That schedule also lowers a second key, and the absent schedule without that key still fails.
And the first version of option 4 scanned from the checkpoint's scan offsets, and wrote a version twice. Scanning from the confirmed position removed that, presumably because the sink skips the settled ranges before it.

## The version check

Option 6 seemed too costly, and [came later](#input-positions-in-each-transaction). Option 5 was built first, with the trigger that options 3 and 4 lacked.

- **Trigger.** Published input can be lost unnoticed only if the source has restarted and the leader has changed. A surviving owner still ends the wait for cursors, but the source then reports
  `EXCLUDED_BY_CURSORS`. It reports `EXCLUDED`, and stores the leader epoch as checked, only once every owner has recovered and finished its check. So a restart during the check repeats it.
- **Scan.** Such an owner marks its first frame. The sink holds that frame, so it writes no row of the owner, and the owner's confirmed position stays. It reads from that position on, 8,192 offsets at a time (`VersionCheck`).
  Each scan starts at the lowest offset that an owner needs. In `VersionCheckScheduleTest`, two owners read at most 1.25 times the topic.
- **Comparison.** The sink sends each owner its keys and versions, and the owner answers which rows are lower. It compares versions, not counts of keys, so a rewrite or a fill causes no false alarm.
  After a gap of an earlier release, only a key's last record counts.

The steady path has no new message and no new byte, because both new flags share a byte with an existing one. The loss of a machine without an election starts no check. After an election, the costs are those
of option 5. They are calculated, not measured.

### The wait for a sink

The first version withheld an owner's reads for up to 10 s if its sink or one of its partial tasks was down, also where a surviving owner used to prevent any wait. That took a new exception to the promises.
A review reduced this timeout to 1 s without progress, which is within P3's 2 s. The 10 s remain only after a restart of all owners, as before the check.

| Failure | Check | Reads of the recovering owner |
| --- | --- | --- |
| No election since the source's last stored leader epoch | None | No wait |
| An election beside a running source | None | No wait |
| An election while the source is down, and some owner keeps running | For each owner that recovers before all owners have passed it | The scan and one transaction, or 1 s without progress |
| The same, and all owners restart | For all owners | The same, or 10 s without progress |

An owner that keeps running never waits. The check cannot be left out after clean elections: Kafka's responses are the same if all in-sync replicas have lost their last records, and only the topic differs.
The price of the shorter timeout is `silentSinkHidesNoLossAfterAPartialFailure`, which is the known case of [evidence in a silent task](bugs/input-truncation-lowers-versions.md#why-the-rest-has-no-fix).

To look for false alarms, the check was forced after every restart of an owner. No seed of `SeedRunTest` then reported a loss. But in the first version, one failover seed delayed a row by 19 s.
That version held the first frame while a hot key waited for its partial task. The owner now adds such a key to its snapshot, which the sink compares as before, and the seed passes.

### Evidence in another owner's topic

An owner first waited only for its own sinks. In `known/view-without-sink-goes-back`, a view without a sink served version 52 after 100, until another view's sink found the loss.
The cause is wider than that script: an owner whose lost rows were read over HTTP, but had not reached its sink, did the same.

| Option | Result |
| --- | --- |
| Only an owner without a sink waits | Not built. It leaves `ownerWhoseSinkHasNoEvidenceServesNoLowerRow`. |
| Every recovered owner waits for `EXCLUDED`, which already means that all owners have passed | Chosen. An owner now reports its pass at once. |
| The same, with a fixed timeout | A long check of another owner would outlast it. So an owner reports progress to one source, which counts it in its frames, and that restarts the others' timeouts. |
| The coordinators collect the checks of all groups | Not built. It would make reads depend on a write of the cluster state.  |

The price: after an election that coincides with a source's restart, one owner or sink that is down delays the reads of all recovering owners by the timeout. Owners that kept running still never wait.

### Evidence in another group of views

An owner of an added view first waited for the whole timeout if another group had a sink, and ignored that group's source. `SharedEvidenceScheduleTest` has three schedules in which it then served a lower row:
the other group's check outlasts the timeout, its source finds the loss, or it skips the loss while the added view's source is down.

- The sources of one partition now exchange a `SiblingReport`, only while one of them has an owner that waits, or has found a truncation. `EXCLUDED` needs every group's check, and their progress extends the timeout.
  So the wait also ends at once when all have passed, where it took 1 s or 10 s.
- If the cluster state holds a sibling's truncation, a source with such an owner stops, with a loss that has no offset. Stopping in every case was rejected: groups whose owners kept running can skip exactly.
- The owner withholds its reads from the sibling's stored loss on. The first version left that to its source, and a replay task in place of a stuck source let the owner time out.
- A skip waits for the siblings' reports, because it removes the stored loss.

The shorter wait revealed a delay. An owner without rows, whose added sink's fill was still open, sent one frame and never counted its snapshot as confirmed. Its source then never reported `EXCLUDED`. `RowSender` now does count it.

## Input positions in each transaction

Versions miss a loss if every affected key has got at least as many new events before its owner recovers. With a higher version, the rows are no evidence.
With an equal version and another value they seem to be, but an upgrade can change a value's format too, and a false alarm stops the job for good. So option 6 was built after all.

- **Origin.** A receiver notes the offset and leader epoch of each partition's last frame with entries (`AppliedPositions`). A row frame carries those that have changed since the edge's
  last frame, and an owner adds those of its partial tasks. A frame thus has at most one position for each event since the last one. The earlier estimate of 1 GB/s had assumed all partitions in each frame.
- **Storage.** The sink merges its frames' positions into a header on the transaction's last record in each partition. That adds no request, marker or permission, which a group offset or a second topic would.
- **Check.** The version check's scan reads the headers. The sink asks Kafka where each position's leader epoch has ended, but only in partitions whose source has reported a new leader (`PublishedInputCheck`).
  It leaves a partition to its source if that has reported or skipped a loss, because a stopped sink would prevent an exact skip.

Asking the source in place of Kafka would have needed a new exchange with each source and replay task. Comparing in the owner needs the end of each leader epoch, which its frames do not state.

By calculation, a position takes about 7 bytes. At 3M events/s that is at most 21 MB/s in row frames. With 200 partitions, a header has at most 1.4 KB. Neither was measured.

**Test.** `TruncationScheduleTest.newEventsThatReachThePublishedVersionHideNoLoss` was an expected failure. `InputTruncationIT` runs a clean and a lossy restart of a real broker, and `specs/version-check.pml` is the model.

### Compaction

The first version wrote only the positions since the last transaction, on its first record. Compaction removes that record once its key has a later one, which another owner can write while the owner of the lost events is down.

- Every header now repeats the newest position of each partition (`PublishedPositions`), and compaction never removes a partition's last record.
- A starting sink reads its partitions' last headers before its first commit (`LastPositionsScan`), which takes one more fetch. Reading them before it subscribed delayed the report of a loss. With the header on the first record, that scan read up to a whole
  transaction, and three tests of scan lengths failed, one with 692 records against a limit of 300. On the last record it reads four offsets.
- A position of an earlier leader epoch cannot simply be replaced, and keeping all would grow with every election. The sink repeats it until Kafka has shown that it precedes its epoch's end.
  Dropping it by time was rejected, because a sink does not know whether every owner has been checked since.

`min.compaction.lag.ms` would only have bounded the outage that is safe. The test is `TruncationScheduleTest.compactionHidesNoLoss`.

### What the positions leave

Only versions are compared in these cases, so new events can still hide a loss.

- An earlier release wrote the records, or the transaction's last record had no room for the header. The topic then has no other evidence.

### Positions of slots

An owner can have the lost events in a partial task's row while its own cursor still trails them. If it keeps running, or its checkpoint follows the header, no scan reads that header.
So it reports that position in its status, and stores it in its checkpoints. The source checks it like a cursor, and no skip can end before it (`sourceFindsTheLostEventsOfASlot`).
A first draft let a restored owner ask Kafka itself. That missed a running owner, and added a wait. No model covers this rule.
