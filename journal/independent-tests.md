# Independent tests on real processes

A tester (a model) that wrote none of the code ran these tests. Each recorded what clients sent and got, and compared that with its own computation.
All processes shared four cores, so only the lightest run decides P3.

## Findings

| Finding | How it showed | Cause |
| --- | --- | --- |
| `known/broker-restored-from-copy` | The broker's whole directory returned to an older copy. Rows counted 2,200 of 3,200 acknowledged events, and the job was `running`, although its backups covered the lost records. | Every check compares an offset and a leader epoch. The restored controller issued epoch 2 at offset 500 a second time. [Fixed](reused-leader-epochs.md). |
| `known/view-without-sink-goes-back` | All 20 keys of a view without a sink fell from version 100 to about 52, before the sink of another view reported the loss. | `LostInputBarrier` waited only for the owner's own sinks. [Fixed](input-truncation.md#evidence-in-another-owners-topic). |
| `known/distributed-view-false-loss` | After a restart of the broker and the workers without any loss, the sink of a view with `DISTRIBUTED BY` reported lost input, and the job stopped for good. Both random runs that killed a broker beside such a sink met it. | `VersionCheck` looked up record keys without the header that such a view's keys have, so every row seemed absent. No test had combined the two features. The fix restores the header, and `InputTruncationIT` tests it. |
| `known/view-added-after-start-from-state` | A job that had started with `--from` or `--import` became `failed` when an update added a view, or when its input gained a partition. | `LoadedTask` demanded a checkpoint of every task of such a job, also of those that did not exist at its start. Both cases are fixed. |

Three of these needed two features that each had tests of its own. Random faults on a job with a single view found nothing.

These smaller findings were fixed or documented:

- Nodes of two commits accepted each other's connections, although the control messages had changed, and dropped 563 messages as malformed. The version was raised.
- The warm-up of an Avro job crashed, and `submit --from` checked its sample against the registry's schemas in place of the inherited ones.
- An owner that recovers while an Avro schema is missing stays unavailable. The promises now list that.

## What held

The scripts of these runs are not in the repository. The continuous load had about 3,000 events a second, a hot key, refunds, odd keys and JSON with decoy fields.
Each row had a count for each partition, from which the tester computed its sum. Readers asked random workers for keys, rankings and prefixes, and checked
versions, order, omitted keys, `complete_through` and `ranked_through`. In the end, exports and result topics had to equal the model, with rising versions in the topics.

| Subject | Runs | Result |
| --- | --- | --- |
| Lost input | 66 jobs on compacted result topics, of which 40 lost the end of a partition: a broker restarted on an older copy of that log, or an unclean election among three brokers. Tasks were held, and some or all workers killed, also during a rescale. | All 40 stopped with the cause, and no row went back. None of the other 26 stopped. |
| Copies on MinIO | The command, a worker, the coordinator and MinIO were killed during `backup --to`, and three commands overlapped. The command, a worker and the coordinator were killed during `submit --from`. | All 11 starts were exact, one of them on a second cluster. An incomplete first copy was refused. |
| Rankings and prefixes | All fault runs, and 32 orders on sums beyond 64 bits, decimals, times and NULLs through resumptions and kills | Exact |
| Coordinators, drains and stops | Kills and pauses of three coordinators with several threads, drains with a second fault, and stops and resumptions with 28 and 300 tasks | Exact. No stop that reported success left a published row out of the topic, where that was checked. |
| Appends without transactions | A sink's worker was cut off from Kafka and paused, and its requests arrived after its successor had written. Responses were dropped, brokers killed and paused, and result partitions cut. | Exact, without a repeated version. In the one run that logged them, the broker refused late appends with `InvalidProducerEpochException`. |
| Rescaling | 8 rescales with kills of nodes and of the broker, one of a job with imported rows and a retention, and copies afterwards | Exact |
| Avro | Records from fastavro in up to 7 mixed schemas, 34 values in 4 column types, and a stub registry that failed or returned other schemas | Exact |
| Deduplication | 155,600 records with 93,241 composite ids, through 8 faults | Each id once. With a retention of 5 s, no two written copies were closer than that. After a cut of the topic, the job stopped with the cause, or was exact if its checkpoints preceded the cut. |
| Upgrades from 96a3ac46 | After a stop, after a crash and node by node, and a start from a copy of that commit | Exact |
| Black-box check at b5bef20d | Seed 31 with all features, 13 faults and 7.7 million events | P1, P2, P4 and P5 passed. **P3 failed**, at a load of 10 to 18 for each core, so the run does not decide it. |
| Black-box check at 962df1bf | Seed 32 on MinIO with windows and exports, 11 faults and 5.3 million events | P1, P2, P4 and P5 passed. **P3 failed** again, while CI shared the cores, at a load of 8 to 20 for each core. |
| The scenario `short-outages` on the same code | 500 events a second | P1 to P5 passed. Events off the failed paths took at most 439 ms. |

One alarm was the tester's own. With 140 owners, keys of a few percent are split, and their rows need not be a prefix of each partition. Their final sums were exact.

Not tested: more than three workers outside the black-box check, TLS, state beyond memory, a real schema registry, and delays outside the black-box check.

## Second reading of changed checks

The tester read the diffs of [these entries](changed-checks.md).

| Check | Verdict |
| --- | --- |
| `ResultTruncationIT` | As strict. The lost keys get no new event, and the test still requires a counted loss. |
| `OpenApiIT` | Stricter. It reads two more routes on views that have them. |
| `JobFileErrorTest`, `ScaleRunIT`, `PacketFormatTest`, `FrameTest`, `CheckpointScheduleTest` | As strict, with the new values or proportional bounds |
| `DeterminismTest` | It permits one more package, without the subpackages for files and sockets. |
| `BusyCoordinatorTest`, `ControlBudgetTest` | Their ranges are as wide as before, but later, by 1.75 s and 50 ms. That follows changes of the design. |
| The last listing of `scale-run` | It was weaker, because it missed a task that failed between two listings. That is corrected. |
