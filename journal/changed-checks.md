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

## Restored checks

These checks had been relaxed after failing runs. A developer (a model) who had written none of the relaxations restored them.

| Check | Now | Result |
| --- | --- | --- |
| `KafkaStalls` | A stall excuses only its own input partition, and only until any client has seen the event. The recorder stores each transaction's partitions and duration, as evidence of withheld records. `complete_through` depends on all partitions, so any stall still excuses its age. | Three new cases fail with the earlier checker. A run with eight killed leaders passes. In it, each stalled transaction had all four partitions. |
| A loss of all nodes | It ends once clients have got a new event through every task, whatever state Braid reports. Faults of fewer tasks still end with `running`. | The longer excuse had hidden [late events](bugs/late-events-after-loss-of-all-nodes.md). |
| Two mutations of R13 | Each changes only when a seal counts as durable. | The backup had masked them, but it has no counts above 4,096 windows. With 9,000, each mutant stops after one crash. |
| `UpgradeIT` | 744d9a6b had already restored the wait for each node's exit after SIGTERM. | It passes from da05373. |
| The held sink | 1 s | It passes. |
| The spill threshold | Not restored | The earlier one failed 3 of 3,000 seeds, for an [open bug](bugs/healthy-edge-spills-late-rows.md). |
| `MemoryChecker`, convergence | No allowance for stores, and 60 s for every scenario | About 2,000 seeds stayed below 85% of the memory limit, and took at most 26 s. [Extreme cases fail](bugs/smallest-limits-exceed-simulation-checks.md). |
| The export client's timeout | It still excludes the client's own pauses. | By calculation, the earlier check was wrong: the pauses of 600 pages alone take 60 s. |
| P3 in the simulation | 2 s instead of 2.25 s. P3 and P4 cover added tasks, and a new range of seeds has overlapping faults. | The single-fault seeds among 3,000 pass, and 499 of 500 with overlap. In the other, a Kafka fault had hit an added source, which the scope now records. 2 of 400 failover seeds fail, at bounds that have not changed. |

Of 700 further seeds with overlap, 2000000770 and 2000000793 failed on f8350104. In both, a drain had moved a task to a worker that another fault had hit.
Such a task [has failed](../docs/promises.md), so the new check was wrong. With overlapping faults only, it now counts as hit. A second reader [has narrowed that](#two-checks-that-are-broader-than-they-should-be).

## Five tests that changed just before 948b6a5

| Test | Verdict |
| --- | --- |
| `MisleadingBrokerTest` | The requirement [changed](bugs/rebuilt-kafka-cluster.md) for another cluster that has all bootstrap addresses. Each earlier assertion remains in one of the two cases. The earlier injection of a fault only removes a race. |
| `TopicAdministratorIT` | The same requirement changed. The assertion on the exception's type was lost, and is back. |
| `TransactionLogLossIT` | The case `ABSENT` passed before, and is now an expected failure with a known issue. That is the [cost of a fix](bugs/sink-commits-foreign-transaction.md). The other cases are as strict. |
| `BraidTest` | Weaker: it ignored other requests and parameters. It compares the exact requests again. |
| `FunctionDirectoryTest` | Stricter. The earlier case remains, and also checks the context class loader. |

## A seed that is expected to fail

Failover seed 1000000048 began to fail when other fixes changed the schedules. A starved worker [keeps its sink](bugs/impaired-workers-keep-tasks.md),
and a row takes 3.5 s against a bound of 3.1 s. That cause is not fixed. Whether the seed shows it depends on the schedule, so
`ImpairedWorkerTest.tasksLeaveAMildlyStarvedWorker` now has the expected failure. `SeedRunTest` still runs the seed, and permits no violation but a late result row.

## Two checks that are broader than they should be

A second reader (a model) found both.

- Under overlapping faults, `FaultScope` exempted a task if it ever moved to a machine that ever had a fault. That is corrected: the fault, or the 1.5 s after it in which
  the worker may still be revoked, must overlap the task's handover or its time there. The same holds for an added task (`FaultScopeTest`).
  Of 800 seeds with overlap only 2000000667 fails, as it does with the earlier check.
- `LocalRecoveryChecker` permitted [a second prefix](bugs/recovery-reads-outside-storage-prefix.md) for each task. That exemption has since been removed.

## Six checks that changed after 948b6a5

A second reader (a model) compared them by reading the changes.

| Check | Verdict |
| --- | --- |
| `SinkMemoryTest` | As strict. Both bounds remain, and the held confirmation guarantees a record to scan. |
| `PublicationDelayTest` | As strict. One expected failure has fewer concurrent reads and the same assertion, and another is new. |
| `RetentionPlannerTest` | The requirement changed: a sample whose offsets advance is stored again after 30 s. An unchanged one still is not, and a new case checks the exact boundary of a loss. |
| `SeedRunTest` | Stricter by 50 seeds with overlap, and [weaker by one failover seed](#a-seed-that-is-expected-to-fail), whose bug is open. |
| `MajorityLeaseTest` | One expected failure became an assertion. One case is weaker, because it now begins with a confirmed time. Without that, both cases have the same readings and opposite requirements, so it cannot be restored. The README lists the lost case as a known issue. |
| `reverse-lookup-stalls-sasl` | As strict. Only the broker gets the hosts file, so Braid's nodes still depend on the silent name server. |

## Checks that changed with the fixes of clocks, drains and deleted jobs

A second reader (a model), who did not write these changes, compared them.

| Check | Verdict |
| --- | --- |
| `PlannedMoveTest` | The requirement changed. `failedPartialTaskBlocksOnlyTheMovesOfItsOwners` expected two owners to stay on a draining worker, which was [the bug](bugs/drain-waits-for-failed-task.md). Its replacement expects none. |
| `JobOperationsTest` | As strict. One expected failure became an assertion, and the exact list of a store's objects includes the job's tombstone. |
| `CoordinatorClockTest` | Stricter. Three expected failures became assertions, and two are new. |
| `Convergence` | Stricter. Its bound on `complete_through` is the higher of the earlier one and a new one. |

## Checks that changed when a drain waited for a held source again

[That part of a fix was undone](bugs/drain-beside-lost-source-withholds-keys.md), so the requirement is again that of da05373.

- `PlannedMoveTest.drainFinishesWhileTheTasksOfAnotherWorkerAreHeld` has the same assertion, as an expected failure.
- The case of a held source in `PlannedMoveScheduleTest` expects the owner to stay and publish during the hold, and to move after it. The case of a partial task keeps its assertions.

## The teardown of KafkaChangeIT

The test killed its broker, and then required `braid cluster down` to report delivered rows. That passed only because of [a bug](bugs/stop-misses-lost-result-tail.md).
It now kills the broker after the stop, which must still succeed. No test method has changed.

## Checks that changed from eb99b824 to e3753349

A second reader (a model) compared them.

| Check | Verdict |
| --- | --- |
| `SeedRunTest`, seed 1000000048 | As strict as on eb99b824: it permits the same violation, and now also a pass. It is still [weaker than the other seeds](#a-seed-that-is-expected-to-fail). |
| `FaultScope`, `LocalRecoveryChecker` | Stricter. Each remaining exemption was one before. |
| `LeakCheck` | Weaker: it repeats a deletion that ends as `UNAVAILABLE`, as a client must. The deadline and all checks for leaks remain, so that was kept. The seed that needed it was not recorded. |
| `ExactlyOnceChecker` | Weaker: it accepted any tombstone of a key without a row, even in a run that lost nothing. It now requires a lost event of that key. It does not check a tombstone's partition. |
| `RuleSwitchScheduleTest` | As strict. It names the two rule versions that existed. No simulation covers the switch to `V3`. |
| The test of `r7-limit-of-a-fallback-is-trusted` | As strict. It catches the unchanged mutation, and the fill's test remains. |
| `r10-added-sink-passes-its-stored-limit` | Replaced with reason: the limit now only bounds a scan. Another mutation covers the new rule. |
| `AcceptedLossTest`, `BackupScheduleTest`, `MemoryBudgetTest` | Stricter. In each, an expected failure became an assertion. |
| `PacketFormatTest`, `FrameTest`, `StoredSampleIT`, `EarlierGroupsTest` | As strict. They follow version 6. |

With the fixes disabled, the new cases of `BacklogAgeTest` and `MemoryBudgetTest` failed, and two each of `JobDefinitionTest` and `FaultScopeTest`.
The other four cases check behaviour that had to stay the same.

## Second reading of 7a237c48 and 7f661118

A second reader (a model), who wrote neither change, compared them.

| Check | Verdict |
| --- | --- |
| `ExactlyOnceChecker` | Stricter. It only adds a violation, and the check of the removed row's events is unchanged. It still accepts repeated tombstones of a key that has a lost event. |
| `KafkaChangeIT` | As strict. No assertion changed, and the stop must still succeed. The teardown had a fault: `TestCluster` deleted the running broker's directory with its pid file, so the later kill could find no process. The reader moved that directory out of the cluster's. |

## Second reading of 94f3b66c and f6927292

A second reader (a model), who wrote neither change, compared them.

| Check | Verdict |
| --- | --- |
| `PlannedMoveTest`, `PlannedMoveScheduleTest` | Weaker for a held source, because that part of the fix was undone. Its assertion remains as an expected failure. Two new cases are stricter. |
| `KafkaChangeIT` | As strict. Only the broker's directory has moved. |

`reproductions/operator/deleted-source-and-partial-task-lower-hot-key` was weaker than the tester's script in f861a9f3, because it no longer required exit code 0 of each repair.
A second reader (a model) restored that check, which passes now that both tasks fail before the first repair. Its checks of counts and versions are unchanged.

## Tasks that stop at their start without a checkpoint

Such a task [now fails at once](bugs/deleted-source-and-owner-lose-counts.md), so three schedules no longer reached the later check that they test. Their author changed the setups.

| Test | Change |
| --- | --- |
| `ReplayScheduleTest.ownerThatHasLostItsCheckpointsIsNotReplayedFromZero` | The cluster restarts before the owner's checkpoints are recorded. |
| `ExpiryScheduleTest.ownerWithoutARecordedHorizonNeedsAnAcceptedLossIfNoPartialTaskHasABackup` | No key is split, so the partial tasks have no record. |
| `ExpiryScheduleTest.ownerNeedsAnAcceptedLossIfTheObjectsOfAllItsPartialTasksWereDeleted` | The same in two new cases. The two earlier cases now require that the first repair names the loss. |

A second reader (a model) found the first and the third as strict as before. The second no longer covers partial tasks that have rows but no record, as after an upgrade.
The mutation of an owner without objects moved to `BackupCheck` with its code, and `r10-gap-stays-open` needed a new test to stay caught.

## A reservation with an incomplete list

`TopicReservationTest.reservationOfAnEarlierReleaseHoldsIfTheListOfIdsOmitsItsHolder` was an expected failure that required a refusal while the list hides the holder.
[The fix](bugs/leaderless-log-hides-reservation.md) reports Kafka as unavailable instead. The test now requires that, and the refusal once the list is complete.

## A result loss before an upgrade

`CheckedResultWriterTest` had an expected failure that required a sink to find a truncation from offsets alone, which no sink can. [The fix](bugs/result-loss-precedes-upgrade.md) is in the owner.
`StoredSinkEdgeTest` and `reproductions/upgrade/result-loss-precedes-upgrade` replace that case. The script requires the lost row itself, and both fail without the fix.
A second reader (a model) found that stricter. Only the script checks the topic, and CI does not run it.

`ResultTopicUpgradeIT` read the topic's cleanup policy once, as soon as the deleted rows were back. That fix restores them before the coordinator changes the policy, so the test failed in one run.
It now waits for both, and checks the rows and the absence of repeats after a cancellation.

## A tight request quota

At a quota of 1, `connectors/request-quota-stops-input` showed its open bug in only one of four runs. The known issue now uses a quota of 0.3, which showed it in both of two.

## Large fetch responses

[A reverted fix](bugs/large-records-exhaust-heap.md#the-reverted-fix) took its own cases of `SharedFetchIT` and `FetchBudgetTest` with it. `connectors/large-records-exhaust-heap` is unchanged, and is now expected to fail.

## A partial task's backup while its source has no state

`AcceptedLossTest.ownerKeepsTheEventsOfAPartialTaskWhoseBackupIsRestoredWhileItsSourceHasNoState` keeps its assertion, but is now expected to fail.
Its fix [reset intact tasks](bugs/intact-partial-task-is-reset.md) and was undone.

## Sentinel ids for a large transaction log

[A fix](bugs/sentinel-ids-delay-submissions.md) turned the case of 961 partitions in `TopicReservationTest` from a passing assertion into an expected failure. A second reader (a model) found
that it kept its bound, and that it fails only because there are 50 sentinel ids. The passing case of one partition became one of seven, which is stricter.

## LZ4 blocks, and a blocked topic check

`FetchedRecordsTest.sizeIncludesTheBlockBufferOfLz4` required a buffer of 4 MiB as its precondition, which [the fix](bugs/lz4-blocks-exhaust-heap.md) no longer allocates. As
`requestsNoUnaccountedBlockBufferForLz4` it keeps the assertion that was expected to fail, and still fails without the fix.

`BlockedTopicCheckIT.cancellationDoesNotWaitForAnotherJobsKafka` waited until all threads for topic checks were inside a check. A healthy Kafka now has
[its own thread](bugs/periodic-requests-wait-for-other-jobs-kafka.md), so it waits until as many threads as coordinators have been inside a check for 3 s. Its assertions are unchanged.

## Shared rejections after an upgrade

Two cases of `RejectionLedgerTest` and `upgrade/upgrade-omits-added-view-rejections` keep their assertions, but are now expected to fail.
Their fix [hid new rejections](bugs/added-view-rejections.md#after-an-upgrade) and was undone.

## Two setups that fixes made impossible

`SlowSinkScheduleTest.cancellationEndsIfOneSinkTaskBlocksAFill` required that one blocked sink task [stops the whole fill](bugs/failed-sink-task-stops-fill.md).
It now requires that this task's edge has unconfirmed rows. Its other assertions are unchanged. A second reader (a model) found that it no longer needed
the special case for a blocked fill in `SinkOutput.isDelivering`. That case is removed, since one edge can no longer block a fill. If the fill waits for that edge again,
the test fails at its final assertion.

`RepeatedKeySearchTest` needed a gap that closes before the rebuilt owner's first checkpoint. It now delays the first search until the owner has its checkpoints,
and then holds the next one. Its assertions are unchanged, and a second reader (a model) saw it fail without its fix.

## A stop during a scan, and partial tasks

`ShutdownScheduleTest.shutdownWaitsForASinkThatKeepsScanning` is stricter. It has 120,000 keys instead of 30,000, and its scan must last 50 s instead of 15 s.

A second reader (a model) found the three expected failures on partial tasks in `AcceptedLossTest` as strict as before. They fail for the bug's own reason, since all three
passed unchanged with [a fix that was later undone](bugs/source-and-partial-backups-lower-hot-key.md).

## A backup that follows the last gap

`BackupScheduleTest.resultTopicFollowsBackupsFromBeforeAndAfterARebuildWithLoss` is weaker. The test was right, but the fix that passed it
[caused a regression and was narrowed](bugs/restart-rescans-result-topic.md#what-remains). The restore of the exact backup must still correct the topic. The same assertion
after the lossy backup is now an expected failure, and the second round, which started from that result, is removed. The README lists the bug.

## The horizon in the owner's backup

`AcceptedLossTest.addedSinkGetsASealedWindowWhoseOwnerIsRebuiltBeforeTheFill` now holds the owner's backup back, since the partial tasks' reports no longer delay a horizon.
It damages the owner directly after a confirmed checkpoint, because a PUT in flight survived the damage. Its assertions are unchanged.

`MarkerScheduleTest.outdatedCheckpointOfAnOwnerReturnsNoExpiredWindow` replaces `ownerWithAnOutdatedCheckpointWaitsForItsHorizon`. An owner with a current backup must now
answer `expired` without its partial tasks. One whose backup is deleted or outdated must answer `unavailable` and then fail, where it used to adopt their copy of the horizon.
The rebuilds in `ExpiryScheduleTest` that needed `--accept-loss` now assert an exact restore, or a failed owner and a refused repair.

`SeedRunTest` expected the third overlap seed to fail with a known delay of a planned move. Its schedule has shifted, so it is among the seeds that must pass again. `PlannedMoveTest` keeps the expected failure.

## Clocks that fall behind

[Without a confirmed time](wall-clocks.md#the-confirmed-time-is-deleted), `complete_through` lags while most coordinators' clocks are behind. This is a deliberate loss of freshness for a true bound, so these checks are weaker.
`Convergence` measures its age against the majority's clocks. `WallClockTest` and three cases of `CoordinatorClockTest` assert the lag and its end, where they asserted or expected no lag.
Three further cases there, one in `MajorityLeaseTest` and two scripts tested only the deleted mechanism. `known/one-coordinator-clock-behind` is expected to fail again.
Every check that the time is not ahead is unchanged, and `ClockPropertyTest` is stricter.

## An unknown `rejected_count`

Three expected failures in `RejectionLedgerTest` and `RejectionHistoryTest`, and `upgrade/upgrade-omits-added-view-rejections`, demanded a total that [no stored state determines](bugs/added-view-rejections.md#what-remains).
With the same inputs, they now demand null and a true lower bound. `JobDefinitionTest.currentViewNeedsNoSwitch` uses language version 5, since earlier views now need a switch.

## Automatic restores

A second reader (a model) has checked this section and the others from the horizon on. The [open problems](open-problems.md#weakened-checks) list the changes that are less strict.

| Check | Change |
| --- | --- |
| `UnrecordedDeletionTest`, and the deleted cases of `BackupScheduleTest` | `LostStateScheduleTest` has their schedules. Each asserts an exact result, or a named task's cause and a refused repair. Resets and gaps are stored as an earlier release did. The schedules that switch between exact and lowered states became `stoppedTaskKeepsCheckpointsThatMayBecomeReadable`, since no repair lowers a state. Two that time a reset against an owner's restart cannot happen any more. |
| Tests and scenarios of rebuilds (`RepairScheduleTest`, `ReplayScheduleTest`, `RuleSwitchScheduleTest`, `RepairIT`, `tasks-rebuilt`) | They also corrupt the backup manifest, or else the task would need no repair. |
| `RepairScheduleTest.taskResumesExactlyFromAnOlderCheckpointWhileKafkaHasTheLaterRecords`, `ReplayScheduleTest.ownerThatHasLostItsCheckpointsIsReplayedOnlyByTheSourceTask` | They demand exact rows without a repair, in place of a failure. |
| `RepairScheduleTest.taskThatIsDeletedWhileItsSourceHasNoStateWaitsUntilItsObjectsReturn` | The task must not publish. It used to fail at once, and now waits for its source. |
| `AcceptedLossTest.interruptReplay` | The replay starts by itself, from the task's own backup or the empty state. |
| `SkipScheduleTest.checkpointFromBeforeASkipIsNeverServed` | The refusal needs a deleted backup manifest. With the backup, the task must be exact. |
| `BackupScheduleTest.taskIgnoresAnotherTasksCheckpointOfAnEarlierRelease` | It was an expected failure. It now has foreign rows and all kinds of task, and demands exact rows. |
| Two tests of the retention margin, in `SourceLimitTest` and `RegressionScheduleTest` | Kafka first deletes offset 0, or else the margin would keep all input for tasks without a backup. They expect the same offsets. |
| `LeakCheck` and `ScriptedJob.runUntilInputIsDeleted` | They request backups before they wait for the deletion of all input. |
| `SeedRunTest` | It runs 200 damage seeds in place of 100, which no longer reached a skip of unreadable records. |
| Reproductions that copied a task's objects by hand | Ten are deleted with that procedure. `BackupIT` restores backups on real processes, and `BackupScheduleTest` and `CorruptionTest` keep their schedules. |

## Truncations at any offset, and the fence after an upgrade

- Random truncations now start at any offset, which adds cases. Only the added ones can end as the [known loss without evidence](bugs/input-truncation-lowers-versions.md#the-simulation).
- `RepairOutcomes.runUntilSinkFindsLoss` dropped all read replies. It now checks those of the owner with a lower row, during its wait for the sink.
- `input-truncation.pml` lets the partial task run during an election, and also asserts its cursor. `ANY_OWNER_SURVIVES` now stands for a second owner, because the modelled one no longer passes its barrier before its partial task is checked.
- `StoredSampleIT`, `StoredGapIT` and `ResultTopicUpgradeIT` run `braid cluster fence`, the new upgrade step. Their assertions are unchanged.
- Two tests of `StopOutcomeIT` compare the committed offset without its metadata, which is no longer empty.
- `upgrade/second-cluster-displaces-earlier-release --other-secret` required that the second coordinator exits. It now requires that the second cluster runs no task, and names the cause.

## The scale tools

`ScaleRunIT.runWithFaultsIsTimedAndExact` now runs the action `all`, which calls the same steps, with two verifiers and a replacement. It keeps every assertion, for both verifiers.
`realOwnersAmongStubWorkersAreExact` passes `--coordinators=3 --tls`, which were the defaults. In a run with `--replace-after`, P4 allows one move of a task that ends on a replacement.

## Refused repairs, and stored gaps

`RepairOutcomes.assertRefused` now takes the task and the cause. Every schedule that calls it continues with `assertNewJobIsExact`, which requires the named causes
and every other event. That found two bugs in `submit --from`: an unreadable range and a lower slot that only a receiver had found were [ignored](start-from-state.md#details-that-the-first-design-missed).

These changed because a task [no longer crosses a gap of an earlier release](skips.md#gaps-of-earlier-releases):

- `GapAtUpgradeTest.ownerSkipsItsStoredGapAndGetsItsSplitEvents` became `ownerThatPrecedesItsStoredGapStops`, with the same schedule.
- With held checkpoints, `storedGapHidesNoLaterLoss` stops the owner instead of the sink. The topic must still keep its row.
- `ownerKeepsTheFrozenSlotsOfAResetPartialTask` lets the owner checkpoint the reset before its first restart. `ownerThatHasNotSavedAResetLowersNoRead` has the other case.
- `LostStateScheduleTest.ownerNeedsItsBackupAfterAStoredReset` requests a backup after the reset, since a backup of this release cannot precede the reset of an earlier one.
- Tasks with different bases now get a loss each, so `StartFromStateTest.truncatedRecordsAreNamedAndTheirReplacementsCountOnce` expects two if only the owner is rolled back.
- `ownerThatPrecedesItsStoredGapStops` later changed its expected cause from `STATE_PRECEDES_GAP` to `DELETED`, because the source's refusal now stops the owner. A second reader (a model) found it as strict.
- The mutation `r9-markers-of-a-gap-are-lost` has a new test, `restartedOwnerWaitsForTheSplitEventsOfAGapThatOmitsTheirMarkers`.

A script in `reproductions/operator` whose repair is refused now continues as a new job. Each key must have all its events outside the named losses, and the new topic must
equal the reads. The scripts below are deleted. They needed a repair that lowers rows, or a task that waits for an operator although it has a backup.

| Deleted scripts | Replacement |
| --- | --- |
| `deleted-source-and-owner-lose-counts`, `deleted-source-and-partial-task-lower-hot-key`, `deleted-partial-task-lowers-hot-key`, `topic-keeps-removed-key`, `topic-keeps-row-after-partial-reset` | `deleted-state-needs-new-job`, which also deletes the backups |
| `take-over-keeps-lowered-rows`, `backup-after-lossy-rebuild-skips-topic` | `StoredGapIT` |
| `backup-skips-source-gap`, `partial-backup-skips-rebuilt-source-gap`, `source-and-owner-backups-skip-gap`, `source-and-partial-backups-lower-hot-key`, `source-backup-hides-partial-backup`, `partial-backup-counts-twice`, `owner-crash-after-partial-rebuild-fails`, `owner-crash-after-partial-rebuild-loses-events`, `jobs/rebuild-loses-retained-hot-key-events` | `LostStateScheduleTest` and `GapAtUpgradeTest`, in the simulation only |
| `intact-partial-task-is-reset`, `source-rebuild-resets-intact-partial-task` | `AcceptedLossTest`, in the simulation only |
| `long-retention-loses-expired-count`, `owner-and-partial-backups-return-expired-window` | `ExpiryScheduleTest`, in the simulation only |
| `repeated-tombstone-fails-sink`, `earlier-gap-gets-no-tombstones`, `topic-omits-row-after-lowered-row`, `stop-times-out-during-row-comparison`, `cancel-hangs-after-partial-reset`, `restart-rescans-result-topic`, `resend-blocks-exports` | None. The tombstones, resets and repeated comparisons that they tested no longer exist. |

## Merged windows and several topics

- `HttpRoutesIT` expects the three new fields in the list that a batch accepts.
- The mutation that ignores an unlisted partition names the comparison within one topic. A new mutation restores the comparison with all sources.

## Checkpoint timing in LostStateScheduleTest

Two cases failed with another checkpoint schedule. Traces of the captured and restored cursors gave both causes.

- `deletionWithItsSourceStopsATaskWhoseCheckpointIsUnrecorded` assumed that the task's only checkpoint precedes the head, offset 40. That held only because
  the capture followed the first fetch, at offset 30. With the other schedule the owner captured offset 40, so R14 permits the skip. The test now produces
  the last 16 events after the checkpoint, and keeps all its assertions. `unrecordedCheckpointAtTheHeadPermitsASkipWithoutLoss` demands a repair and exact
  results for a checkpoint at the head.
- The wrong read in `ownerNeedsItsBackupAfterAStoredReset` was a bug in the product, which c69dba7d has fixed. The branch lacked that commit.
  The owner's backup was its first checkpoint, with the cursor 40 and no slots yet. The reset was also at offset 40, and only cursors were compared, so the
  owner published without the reset task's 16 events. It now compares reset counts too. The guess that the test had built an impossible state was wrong:
  an earlier release can leave such a checkpoint. That case has since gained a backup after the reset, so `backupAtTheResetOffsetWithoutSlotsIsNeverServed`
  restores one from before it. With the mutation `r14-owner-serves-slots-from-before-a-reset`, its read lacks the same 16 events.

## Hot sets of backups

`LostStateScheduleTest.taskStopsIfKafkaDeletesTheSampleOfADiscardedHotSet` asserted a stop that [no longer happens](bugs/backup-needs-earlier-records.md#pinned-hot-sets).
`BackupHotSetTest.sourceKeepsTheHotSetsAtTheCursorOfABackup` has the same deletion and restart, and demands exact rows without a repair.

## The timeout of the version check

These tests were never in a release. They changed with [the timeout of 1 s](input-truncation.md#the-wait-for-a-sink).

- `readsWaitForASinkThatSubscribesLate` now restarts all owners. Its schedule with a surviving owner is the expected failure `silentSinkHidesNoLossAfterAPartialFailure`.
- `readsWaitWhileTheCheckMakesProgress` has scans of 250 ms in place of 1 s, so that each is shorter than the timeout and their sum is longer.

## Flapping links and replacements

- `NetworkCutTest.shortRepeatedCutsRevokeNobody` asserted that a group keeps its tasks through eight cuts of 1.2 s in quick succession, which was the known issue of
  [flapping links](health-reports.md#flapping-links). That schedule now demands that exactly the group is revoked. The old assertion remains for cuts that come in pairs.
- `MoveBudgetTest.smallSurplusesMoveNothingWhileWorkersKeepFailing` asserted that replacements stay empty. The same schedule now demands that each
  [gets its share](move-budget.md#rebalancing) after 60 s, and that no other worker gains a task without a loss.

## Input positions in result topics

- `topicGetsTheNewRowWhenNoTaskRemembersTheLostRecords` asserted a repeated version. As `sinkStopsWhenNoTaskRemembersTheLostRecords`, the same schedule demands a stop and no new row.
- The schedules of lower versions remove the positions from the topic, so that they still test the comparison of versions.
- `known/input-truncation --no-evidence` now has no sink, because the sink finds that loss. `--new-events` is the earlier schedule.

## Pushed statistics

- `OverviewCacheTest` asserted that an overview asks 132 workers, and 32 aggregate tasks of each. That sample is gone. `pushedStatisticsCoverEveryOwnerAndTheirAgeIsNoStaleness` demands all 38,400 owners, without a poll.
- `FrameTest.handshakeOfAnotherVersionIsRefused` refuses versions 7 and 9 in place of 8, which is now the current one.

## Timeouts of the scale driver

`ProbeReader` also polls with 500 ms and 2 s, and reads the hot key with 500 ms in place of 100, [so that slow owners can answer](read-relays.md#slow-owners-in-the-run-of-272-workers).
A probe's time still ends at the reply that first has it, and the limits are unchanged.

## Refills of the disk cache

`AbandonedReadTest.closedScanRetriesNoGet` counts all GETs, and the [refill](bugs/full-disk-leaves-cache-empty.md) of its erased segments now sends some.
Its disk therefore reports no room. The assertion is unchanged.

## The scan for the last input positions

A sink's first scan request now reads its last header. `SinkCatchUpTest.failNextScanRequest` let that one succeed, and so interrupted the long scan before it had begun. It now waits for the long scan's first request. Its limits are unchanged.
`RecoveryWorkTest.ownersThatFailWithTheirSinkShareOneScan` still expects an exact count. It adds the records of that scan, which it measures in a restart of the sink alone.
## Positions of slots

`slotWithLostEventsTakesNoRowOfALowerVersion` now restarts the owner from a checkpoint without slot positions, and keeps its assertions. Its earlier schedule is a case of
`sourceFindsTheLostEventsOfASlot`, in which the source stops before a partial task sends a row.
## Quota tests on compressed result topics

A result topic that Braid creates is now [compressed](sink-bursts.md). The values of `ResultWriterLimitsIT.commitsALargeBatchUnderAQuotaWhileInputIsRead`,
`scansUnderAConsumerQuotaThatAdmitsNoFullResponse` and `ScanQuotaIT` repeat one character, so they no longer reached their quotas. These tests now create an uncompressed topic first.
Their bytes on the wire, quotas and assertions are the same as before.
- `sourceLeavesAWorkerThatMissesOnlyItsPartitionsBroker` was an expected failure of `PublicationDelayTest`. It is now in `PartialFailureScheduleTest`, under the bounds on delays, and
  makes the other workers clients of that broker, which is [the evidence](health-reports.md#a-cut-from-one-broker) for the cut.

## Rows that stand for other owners

`ResultTruncationIT.lossIsFoundFromCheckpointsAfterThePartitionHasRegrown` lets a result partition regrow with rows that it writes itself. Their events did not exist, so the version check now stopped the sink, as it should.
The test now also sends those events while the job is down. Its assertions are unchanged.

## Send intervals from budgets

`SendIntervalsTest.intervalsGrowWithTheNumbersOfReceiversAndWorkers` (formerly `CadenceTest`) expects the [new intervals](thin-worker.md), as exactly as before. Its case of 272 workers
replaces that of 3,000 owners on four workers. The cases of up to 12 workers with few tasks are unchanged.

## Mutations that the checks of lost input made redundant

- `r7-replay-ignores-the-cursors-of-other-receivers` now also removes the check of the applied position, which equals the cursor unless a slot is ahead.
- `regression-scan-of-a-replaced-topic-omits-first-versions` is deleted. Its test is unchanged, but passes under the mutation, because the version check finds that loss first. A search for another test was ended after four minutes.

## The last listing of `scale-run`

The driver waited for a listing in which all tasks ran, and then checked a second one. At 272 workers rebalancing stopped seven tasks between the two, and P1 failed for an exact run.
Among 2,000 workers no listing may be free of moves. Each task must now run in at least one listing after the last rows were checked. A task that stays stopped still fails P1.
The second reader found that a task which failed between two of those listings would be missed, so a failed entry now counts too.
## Avro as a source's format

- `JobFileErrorTest` expected `format = 'avro'` to be refused. It now expects that of `'protobuf'`, and has five more cases for `schema_registry_url`.
- `DeterminismTest` permits the package `org.apache.avro`, without its subpackages, for [parsing schemas](avro.md).
## Grants through a long step

`BusyCoordinatorTest.controlThreadsThatHangEndTheGrants` expected all leases to have ended 2 s into a hang of the control threads. A [recent read](slow-state-writes.md#long-steps) now permits grants for 2.85 s,
so it expects that after 3.75 s, and then for as long as before.
## The store budget

- `CheckpointScheduleTest` expects the [lower budgets](store-budget.md): 600 checkpoints a second in place of 750, with proportional bounds, and 200 for early rounds. Its cases are otherwise the same.
- `ScaleRunIT` expects one event fewer, because seeding no longer sends one.

## Packets of version 8

`PacketFormatTest.framesForOneEventLoopShareAPacketAndAHeader` has the new version and one more byte, a source's count of check progress. `FrameTest` refuses handshakes of versions 8 and 10 in place of 9.

## Heartbeats 300 ms apart

`ControlBudgetTest` expects the [new budget](coordinator-shards.md#packets): four heartbeats in 1,200 ms, and each time 50 ms later, in ranges as wide as before.

## A registry that changes a stored id

The simulated registry used to give a stored id the schema of the next one, which now [stops a source](reused-schema-ids.md). It gives it a schema that fits no record, so a decoding that bypasses the store still fails the checkers, as two mutations show.
`AvroIT` moved a job to a registry that had changed an id. It now expects the refusal, and then moves the job to one that lacks the id.

## Clocks that are behind

`DeduplicationChecker` tolerated twice the most that a clock had been ahead, and nothing for one that was behind. It now tolerates the range of the clocks' errors, which is the documented limit.
That is stricter for fast clocks and weaker for slow ones, so a scripted test checks a [backward step](bugs/id-expires-before-its-copy-is-compared.md) on one worker.
A second reader agreed with that bound: an id that a slow clock stamps and a fast one expires is early by the sum of their errors.

That bound is gone since ids are [stamped with the coordinators' time too](bugs/slow-clock-expires-ids-early.md). The checker tolerates only an error that a worker shares with a majority of the coordinators.

## The count of expired events at a split

`ExpiryChecker` lets a task's count fall when that task is split by a rescale. A second reader (a model) [accepts it](final-check.md#second-reading).

## The tests of appends without transactions

Those appends [are removed](early-transactions.md). `LargeTopicWriterIT` replaces `IdempotentAppendIT`, and keeps its tests of the fences, the recreated topic and the input positions. Its test of a lost marker
now delivers a delayed request, which the old one did not. `late-batches.pml` replaces `appends.pml`. `ResultWriterIT` and `BatchEncoderTest` expect a transaction for each record batch, where they expected one for all.
A second reader (a model) finds the new tests stricter.

## A lookup that held the source's head

`TruncationScheduleTest.sinkWritesNoRowUntilKafkaHasAnsweredItsLookup` holds the sink's offset requests, which have the same name as the source's. It had come to hold the source's first request too,
so no owner recovered and its mutation survived. It now waits for the owner first. Its assertions and durations are unchanged, and it catches the mutation again. A second reader (a model) agrees.
## Dropped views and sinks

The simulation's checks of completeness, delay, expiry and prefixes skip a stage once it is [dropped](dropped-views-and-sinks.md). They are unchanged for the remaining stages.
`OutputChangesTest` expected the refusal of a new aggregate, and now expects it to be [appended](appended-aggregates.md).

## The sinks' schedule, and the end of the combined check

A second reader (a model) checked these.

- `CommitScheduleTest.frameOfABacklogWaitsNeitherForTheIntervalNorForALaterLinger` now has a backlog before its transaction too. Its assertions are unchanged, but it covers less: the first urgent frame after an ordinary transaction can now
  wait for the rest of the interval, which `urgentFrameDoesNotShortenTheIntervalOfAnEarlyAnswer` asserts. That is a change of the design, and no promise covers it.
- `ClientThreadTest` lost the test of a method that only appends used.
- `combined-features` first demanded a sink lag below 500 ms after the load, and failed twice. It now demands that the lag is shorter than the time since the last event, which shows that all events are delivered.
  That is weaker, but the first limit was in no promise. The script checks P3 separately.

## Checks that changed with the fixes of release 0.6.0

Each group had a second reader who did not write it, unless it says otherwise.

| Change | Verdict |
| --- | --- |
| `LongKeysIT` counts its timeout from the last progress. Six classes run without rebalancing, and the black-box tests get idle cores. | Less strict, and [kept](bugs/ci-fails-without-naming-a-test.md). No assertion changed. |
| Tests that appended `SUM(n) / COUNT(*)` to an imported view, or imported CSV without a final line break, expect the refusal. | As strict |
| `SimulatedRegistry` gives a stored id a schema that fits no record, and `AvroIT` expects a refusal for a changed id. | Less strict: neither replays records that fit both schemas, which is a known issue. |
| `DeduplicationChecker` tolerates no single wrong clock. | Stricter |
| Schedules of lost input drop the sources' sent positions, so that they still test the tasks' own evidence. | As strict. The healthy cases of `TopicChangeTest` had dropped them too, and have them again. |
| `RescaleExpiryTest.continueWith` lifts its isolation bound slightly earlier, and `LocalRecoveryChecker` lets a child's copy read its parent's prefixes. | Slightly less strict. The second is needed, because a job now continues an interrupted rescale. |
| Tumbling views of the simulation have one owner for a key, and `HoppingBacklogIT` expects counts in place of a failed source. | As strict, but the routing of stored views has less coverage. |

## Checks that changed with the moves of slow sources

A second reader has compared each with its earlier form, and agrees with these verdicts.

| Change | Verdict |
| --- | --- |
| The case `hypervisor` of `SlowWorkerTest` adds a thread lag of 1.2 s to its stolen time. | It had required the [bug](bugs/stolen-time-moves-timely-tasks.md). A new case requires that stolen time alone moves nothing. |
| `ImpairedWorkerTest.tasksLeaveManySlowWorkers` slows its workers by thread lag in place of stolen time. | It is still an expected failure. With stolen time alone, the tasks should stay. |
| `LargeClusterTest.roundTripBelowHalfASecondRelievesNobody` delays a worker with owners in place of one with a source. | As strict for owners. Sources [now leave](moving-slow-sources.md) at that delay. |

## Checks that changed with the refill of moved sources

| Change | Verdict |
| --- | --- |
| `SlowSourceTest` delays its workers by 400 ms in place of 200. | It had required [needless moves](bugs/sources-move-while-events-are-on-time.md). Its time limits are unchanged, and a new case requires that 250 ms move nothing. |
| `RecoveryWorkTest.ownerThatFailsJustAfterAMoveOfItsSourceReplaysFromTheBuffer` no longer subtracts the count from before the failure. | That count was -1 for "no statistics yet", so the test could never have passed. It is still an expected failure. |

## Checks that an audit found too weak

These checks accepted a broken promise as a pass. Their author wrote the verdicts, and a second reading is still due.

| Check | Now | Result |
| --- | --- | --- |
| A seed ended at its first delay, timeout or excess of memory. | It still fails, but continues to its totals (`DeferredViolations`). Scripted tests and mutations still end at once. | Stricter. No trace has changed. |
| A seed passed after 30 refused repairs, or once corruption had stopped a task. | It continues with a job from that state, which must have every event that its start does not name as lost (`SuccessionOperator`). | Stricter. It found [unnamed losses](bugs/new-job-omits-replacements-silently.md) and [new jobs that never ran](bugs/new-job-stops-at-earlier-leader-epoch.md). It does not prove that a refusal was needed, and deduplication has no successor. |
| The losses of a start were compared by Kafka's offsets. | They are compared by job offsets, as those of a skip are. | The same within one generation. A range across a truncation used to permit nothing, and now permits what it names. |
| A lower version passed if no running task had evidence of a truncation. | `UnrecordedLosses`, `LossEvidence` and their test are deleted, so any lower version fails. | Stricter. None of 2,500 damage seeds had used the excuse. |
| `runUntilSinkFindsLoss` dropped the replies of all owners but one. | It drops none. | Stricter, and all four schedules pass. |
| Another owner's checkpoint was tested only with unclean elections. | The schedule also runs on a default topic, with sent positions. | It passes. `SentPositionScheduleTest` has the silent sink. |
| P4 was off during every scripted rescale, and permitted any handover. | A rescale may restart each sender and each parent once, and a sink once for each split. It stays off after a resumption, as before. | Stricter, and all schedules pass. The random rescale seeds still have no bound. |
| The black box excused any delay on the path of a moved task. | A planned move excuses only the new epoch. | Stricter. Whether the move was needed is still unchecked, and so is the one move to a replacement in `scale-run`. |
| A deleted task only had to stay silent while its source had no state. | The source must name the cause. A new case requires a refused repair and an exact new job. | Stricter. The task itself still waits as `catching_up`, without a cause of its own. |
| The cut from one broker made every worker its client. | The original schedule is back beside it. | It is an expected failure. |
| Seed 1000000048 could end at a late result row. | It must reach exact totals, and have no other violation. | Stricter, but it may still be late, because that bug is open. |
| `--other-secret` accepted an overwritten cluster state. | The state must keep the format of the first cluster. | The script shows the known issue. |
| No random seed had checksums of transaction markers. | The seeds from 600000000 have them. | New seeds. The others are unchanged. |

Two errors of the simulation were corrected.

- `Damage.LOSE_STATE` spares the backup of a partial task after a split of a view with a retention, as it did that of an owner. The manual states that this repair is refused, and the seeds -3007001941 and -3001240003 had demanded it. `LOSE_STATE_AND_RECORDS` still destroys that backup.
- `TaskMonitor` ignored the topology after a repair that reopens an aggregate switch, so seed -401250062 compared rows with outdated start offsets.

Five fixed seeds passed only because their traces had shifted. Each cause has a scripted expected failure, which no trace can hide. The seeds themselves must still pass.

| Seed | Cause | Expected failure |
| --- | --- | --- |
| 1000000061, and 1000000048 | A mildly starved worker keeps its sink. | `PartialFailureScheduleTest.rowsOfAMildlyStarvedSinkAreOnTime`, which is new |
| 1000000056 | A wait for crash reports, which [was undone](bugs/overtaken-crash-report.md#a-failed-attempt-for-two-late-reports) | `CrashingTaskTest.taskDoesNotReachAThirdWorkerBeforeTwoLateReports`, for the bug that the wait had fixed |
| 2000000043 | Probably the delay of an added sink | `AddedSinkScheduleTest.addedSinkGetsNewRowsWhileItsOwnerCannotCheckpoint` |
| 11732 | The smallest segments | `ConvergenceScheduleTest.storeWithTheSmallestSegmentsStaysWithinItsMemoryLimit` |
| The third overlap seed | The delay of a planned move | `PlannedMoveTest.tasksKeepRunningIfTheStoreFailsDuringTheirHandover`, `ReplayScheduleTest.movedOwnerRunsWhileASourceIsPaused` |

## Checks that changed with the comparison of schema ids and the status

| Change | Verdict |
| --- | --- |
| `SchemaIdChecksTest.readerKeepsUpWithItsInput` permits a lag of 3,000 records with 100 ids, where it permitted 100. Its case of 5,000 ids became a test of a backlog. | Weaker, because records now wait for a limited rate of comparisons. The old limit for 100 ids is an expected failure, and the delay is a known issue. |
| `RecoveryListTest` requires the mark `has_exact_times`. | A first version replaced the two expected failures by that. They are back, since the times are still wrong. |
| `TopicReservationIT` expects the markers of a repeated reservation, and `ResultWriterIT` reserves its topic first. | They follow the fix of a deleted job's first write. No second reader has checked them. |
| `HttpServerTest` has an injected clock and 16 connections, and one case stalls an admin route. | A command now evicts a reader's reply. No second reader has checked it. |
