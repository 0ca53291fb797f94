# Fault tests that were changed

A fault test may be replaced only by one that is as strict. This entry compares the tests that changed after commit da05373 with their
earlier versions. The comparison was made independently of the changes.

The earlier versions of `TopicChangeTest`, `SinkMemoryTest`, `ResultTruncationTest`, `TruncationScheduleTest` and `replaceMachine` were run
against the new code. Eleven mutations of the rules that they cover were run again, and all were caught. The other verdicts come from reading the changes.

## A violation of P2 in `TopicChangeTest`

Two cases produce 5 events, wait for a checkpoint, stop all tasks, and truncate the partition at offset 2. One of them began to fail with a
read that lacked offsets 2 to 4, and both were then made to wait 2 s longer before they stop the tasks.

Without that wait the failure recurs. A print of every captured and restored cursor showed the cause: the owner's only checkpoint had
cursor 2, and no other receiver had one. The test holds the source's checkpoints. So nothing that survived covered the lost records, which is the
[documented case without evidence](input-truncation.md#what-remains). The test had not built the state that its name describes, and the wait is right.

**A neighboring schedule has become worse.** In it, the checkpoints of the partial tasks and of another owner have cursor 5, and the source and the
key's owner have none. Those two return first, after the partition has regrown to offset 6.

| Code | The unsplit key | When the other tasks return |
| --- | --- | --- |
| da05373 | Stays unavailable, because its owner waits for all its partial tasks | The source stops. |
| With [markers](split-key-markers.md) | Is published without the 3 lost events, so `ForwardOnlyChecker` fails | The source stops. |

The earlier protection was a side effect of the wait that markers remove: an owner never waited for other owners, whose checkpoints are
evidence too. That wait [is back after a leader change](bugs/owner-ignores-partial-task-checkpoints.md).
`sourceStopsOnceAReceiverRestoresTheOnlyCheckpointThatCoversTheLostRecords` tests the late stop, with lost events of the other owner.

## The other tests

| Test | Change | Verdict |
| --- | --- | --- |
| `TopicChangeTest`, two detectors | The fetch or the request for offsets is held. | Stricter. Each detector must find the truncation alone. |
| `TopicChangeTest`, backfill | Each fetch has one record. | Narrower. The case with up to 30 records is back beside it. |
| `SinkMemoryTest`, lasting overload | The scan may read a thirtieth of the written rows instead of a third, and had no lower bound. | The upper bound is stricter. The lower bound of 1 is back. |
| `SinkMemoryTest`, restart in mid-spill | The owner's checkpoints are held. | As strict. The earlier schedule still converges, but scans only 9 records, below the 50 that the test requires. |
| `ResultTruncationTest` | 400 more keys | As strict. Both versions pass, and the new one catches both of its mutations. |
| `TestWorker.replaceMachine` | A new disk replaces the erased one. | The earlier version was wrong. It erased the disk of a predecessor that still ran and was not allowed to fail, which gave a correct `LostSegmentException` in 1 of 41 cases. `StoreOutageTest` and `LazyRestoreTest` still erase a disk. |
| `TruncationScheduleTest`, slot with lost events | One more event, and fetches are held. | As strict, and it catches its mutation. In the earlier schedule a replay task now takes the owner past the truncation, so the source stops, and the slot is never tested. |
| `WorkerFailureTest`, rejoined worker | It gets an equal part of the lost tasks, plus at most 2, instead of a full share of all tasks. | The requirement has [changed](load-placement.md). The limit of 1 s remains, and the count now has two bounds. |
| `WorkerFailureTest`, broken links | `NetworkCutTest` replaces it. | The back-off that it tested is gone, and the new cases cut real links under time limits. None counted the restarts, so `workerWithTheMostBrokenLinksIsRevokedAndOnlyItsTasksRestartOnce` does now. |
| `TransportTest`, `TransportAuthenticationTest` | They wait for a dropped packet instead of a report of a broken link. | As strict about delivery and connections. The transport no longer reports links, and `NetworkCutTest` and `NetworkCutIT` cover their detection. |
| `ResultWriterIT`, unowned writer | The copy fails at its first commit instead of its initialization. | Stricter. The original may be idle, and the topic's exact contents are asserted. |
| `HotKeyFaultTest` | One more assertion | Stricter. |
| `BatchBuilderTest` | Markers are left out of the event counts. | As strict. The totals are the same, and a new case checks every marker. |
| `JobLifeCycleIT` | `rejected_count` is no longer 0. | Stricter. The earlier value was the bug, and malformed records now check that none counts twice. |
| `ColdSlotScheduleTest` | The owner may publish other keys. | As strict. The split key must be unavailable, and the mutation is caught. |
| The simulation's `REPORT_BROKEN_LINK` | `BREAK_WORKER_LINK` drops the packets instead of injecting a report. | Stricter about detection. It no longer produces a false report about a working link, but `CLOSE_CONNECTIONS` still makes coordinators suspect a healthy worker. |
| `FaultScope`, `ExpiryChecker` | Two exemptions last longer. | Weaker, within documented limits. One needs a faulted partial task of an owner that restarts for an added sink. The other needs an accepted loss, and ends when the owner publishes. |

## Runs on real machines

**The brokers keep their data in tmpfs, and first get 20 s of load on another topic.** Before, Kafka's first writes to new partitions stalled all stock
producers for 1.8 s, and P3 failed at that moment. A stall of Kafka is a [listed exception](../docs/promises.md#exceptions), and the limits are
the same. But the environment is easier, and it was changed after a failure. These runs therefore show Braid's isolation with brokers that do not stall,
and say nothing about brokers on disks. The earlier runs still count as failed. This verdict rests on the description of the stall, which was not measured again.

**`ProbeReader` polls all pending probes in turn,** in pages of 2,000. Before, it polled only the oldest 2,000, so probes on a failed path hid the arrival
of all later ones. This is as strict: a probe arrives only when a response holds its row, at the time of that response, so no delay can be
measured too low. With several pages, a delay can be too high by about 25 ms for each page.

## A corrupt checkpoint that an early load has read

Seed 427 failed on f8671a28, because a task stopped after one corruption. A successor had loaded the checkpoint early, before it was corrupted, and then built two
checkpoints on it. The check already permitted a failure if a running epoch does that, but it assumed that every later epoch reads the checkpoint
after the corruption. It now also permits one if the checkpoint was read before its corruption, and not since. A second reader (a model) confirmed
that the earlier check was wrong, and asked for the first of those two conditions. The stop itself is a [known issue](bugs/corrupt-run-goes-unnoticed.md).
