# An audit of the known issues

Release 0.4.1 listed 42 losses and wrong answers. Two reviewers (models) who wrote none of the fixes judged them from the code, the tests and the proofs in [`bugs/`](bugs).
The second judged 575893d1. Neither ran anything, so "fails on the old behaviour" is a reading of the test, unless a mutation or a former expected failure is named.

| Verdict | Count | Numbers, in the order of that release's list |
| --- | --- | --- |
| [Fixed](#fixed) | 25 | 2, 3, 5, 7, 8, 11 to 15, 17 to 19, 21, 26, 27, 30, 32 to 34, 36, 38, 40 to 42 |
| [Fixed after the review](#fixed-after-the-review) | 4 | 1, 10, 29, 35 |
| [No possible fix](#no-possible-fix) | 9 | 4, 6, 9, 16, 22, 28, 31, 37, 39 |
| [No wrong answer](#no-wrong-answer) | 4 | 20, 23 to 25 |

[Four more](#found-since) were found during this work, and are fixed. An issue counts as open while any of its cases has a fix left to try, however rare that case is.
A proof must show two histories that no node can tell apart, or data that exists nowhere and that Braid could not have kept, or that every fix breaks another promise.

## Fixed after the review

A reader (a model) who wrote none of them has read the fixes of 10, 29 and 35, and the version check of 1. Each test fails under the named mutation, which restores the earlier behaviour.

| | Issue | Test and mutation | What remains, and why it has no fix |
| --- | --- | --- | --- |
| 1 | Rows can cover less after Kafka loses input while the tasks fail too | A running partial task is heard, and result topics are checked by [versions](input-truncation.md#the-version-check) and by [input positions](input-truncation.md#input-positions-in-each-transaction). `TruncationScheduleTest`, `InputTruncationIT`, `r7-version-check-ignores-input-positions`, `r7-restarted-sink-omits-the-stored-positions` | Evidence that is absent or silent, which [the proof](bugs/input-truncation-lowers-versions.md#why-the-rest-has-no-fix) covers. That includes [records without positions](input-truncation.md#what-the-positions-leave). |
| 10 | A task restores another task's checkpoint if an earlier release wrote it | `BackupScheduleTest.ownerOfAnOldViewRefusesAnotherOwnersCheckpointOfThePrecedingEpoch`, `r15-keys-of-the-preceding-epoch-are-not-checked` | A checkpoint without a key of another task, which [proof 1](#remainders-of-the-backups) covers. |
| 29 | A deletion of all objects of a windowed view can go unnoticed at an upgrade | `DeletionAtUpgradeTest.groupOffsetsKeepAnExpiredWindowFromReturning`, `r13-group-offsets-are-not-checked` | A job whose group has no readable offset above the start. The [proof](bugs/deletion-at-upgrade-goes-unnoticed.md) covers it. |
| 35 | A take-over keeps the rows that the previous holder has lowered | `TakeoverAtUpgradeTest.upgradeRestoresTheRowThatAnEarlierTakeoverHasKept`, `r10-rows-of-an-earlier-takeover-are-not-compared` | Only the rows of expired windows, which the job no longer has (issue 6). |

## Fixed

The second reviewer confirmed these, and found no precondition that hides the original case. Each test fails on the behaviour of 0.4.1.

| | Issue | Test | Why it failed before, and what remains |
| --- | --- | --- | --- |
| 11 | A deletion of a task's objects together with its source's can go unnoticed | `LostStateScheduleTest.deletionWithItsSourceStopsATaskWhoseCheckpointIsUnrecorded` | It demands a refusal where the repair succeeded. It has no mutation of its own, and [depends on the timing of checkpoints](open-problems.md#backups-and-skips). |
| 12 | Records that a second unclean election restores can count twice | `GapAtUpgradeTest.recordsThatASecondUncleanElectionRestoresAreNotCountedAgain` | Without the check, 6 of its 18 cases count twice, by its author's run. The gap is constructed, not recorded. |
| 13 | An owner that crashes together with an unreadable partial task loses earlier split events | `LostStateScheduleTest.ownerThatRestartsWithAnUnreadablePartialTaskLosesNoSplitEvent` | It demands exact rows with a backup, and a refusal without one. It has no mutation of its own. |
| 14 | A source's backup can restore an emit limit whose release no coordinator has recorded | `BackupScheduleTest.versionsDoNotFallAfterABackupHasRestoredAnUnrecordedEmitLimit` | It was an expected failure, with the same schedule. Proof 2 holds. |
| 15 | A run that is corrupted shortly before its task loses its disk cache stops that task | `RestoreScheduleTest.ownerSurvivesACorruptSharedRunAndTheLossOfItsDiskCache` | It no longer requests a backup, and has a mutation. Proof 3 holds. |
| 21 | A rebuild loses the `expired_count` of a task with many live windows | `ExpiryScheduleTest.ownerThatHasTooManyWindowsIsRestoredExactly` | It was an expected failure. An owner that also loses its backup stops. |
| 26 | `complete_through` stays ahead until the worker's clock is corrected too | `CoordinatorClockTest.correctedCoordinatorLowersTheTimeAfterAllNodesStartedAhead` | It was an expected failure, with the same schedule. The time now lags in more cases. |
| 30 | `rejected_count` can be wrong after an upgrade of a job with added views | `RejectionLedgerTest.uncertainRecordsLeaveOnlyALowerBound`, `EarlierGroupsTest.recordThatAPendingSwitchDecidesIsUncertain` | A wrong number became null with a true bound. The exact total is [not restored](bugs/added-view-rejections.md#an-unknown-count-is-null), and some totals that were exact are null too. |
| 34 | A backup that follows a job's last gap does not correct the result topic | `StoredGapIT.sinkStopsIfAnEarlierRestoreHasLeftHigherRowsInItsTopic` | In a store that 0.4.1 has written, the job ran on beside a differing topic. The sink now stops. |
| 36 | A copy of an earlier release's store seals windows before its take-over | `ClaimScheduleTest.windowIsNotSealedWhileTheClaimOfAnEarlierReleasesTopicIsUnverified` | It was an expected failure, with the same schedule. |
| 40 | A second cluster can take the store of a running earlier release | `TakeoverTest.replacementsOfAnEarlierReleaseWaitForTheFence` | Both clusters published. The second now waits, but [keeps the first from recovering tasks](bugs/second-cluster-displaces-earlier-release.md#the-fence). |
| 41 | A second cluster can miss the reservation of an empty result topic | `TopicReservationIT.earlierReleaseFindsTheLockAndItsHolder`, `markerYieldsToALockThatAnEarlierReleaseHasCreatedMeanwhile` | The marker alone took no lock. The tests imitate the earlier release. [One case](topic-reservations.md#earlier-releases) is decided by the code of 0.4 alone. |

The first reviewer confirmed these. The second checked that the named tests remain, and that their later changes keep the case.

| | Issue | Test |
| --- | --- | --- |
| 2 | An accepted gap hides another loss of input that precedes its repair | `TruncationScheduleTest.gapPermitsNoLowerVersionAfterAnotherLossBeforeItsRepair` |
| 3 | An accepted gap without leader epochs hides a later loss of input | `GapAtUpgradeTest.storedGapHidesNoLaterLoss`, a new schedule with a stored gap |
| 5 | A deposed Kafka leader's end offset can be accepted | `MisleadingBrokerTest.newClientRejectsALeaderThatIsIsolatedWithMostBrokers` |
| 7 | Replaced coordinators that miss the store but not Kafka keep granting leases | `ReplacedCoordinatorTest.replacedMajorityThatIsCutOffFromTheStoreAloneBlocksTheRecovery` |
| 8 | A worker that was paused during a takeover can get a lease from the replaced coordinators | `ReplacedCoordinatorTest.workerThatWasPausedDuringTheTakeoverIsNotFencedByATimeout` |
| 17 | An accepted gap can omit up to 4,095 records that Kafka still has | `AcceptedLossTest.gapOmitsNoRecordThatKafkaHas` |
| 18 | A partial task whose replay goes unrecognized can lower hot keys | `AcceptedLossTest.ownerKeepsTheEventsOfAPartialTaskWhoseBackupIsRestoredWhileItsSourceHasNoState`. The repair is refused. |
| 19 | A partial task that Kafka cannot rebuild loses the events of its outage | `AcceptedLossTest.partialTaskThatKafkaCannotRebuildSkipsNoEventOfItsOutage`. The repair is refused. |
| 27 | A view that is added before a truncation is noticed counts less than older views | `RepairIT.viewIsNotAddedBeforeASourceHasCheckedItsPartition`, a new test |
| 32 | Nodes that get SIGTERM while their JVMs start exit with 143 | `upgrade/starting-cluster-reports-complete-stop --jvm-start`. A complete stop now exits with 0. No run of the script after the fix is recorded. |
| 33 | A coordinator's stop reuses the outcome of the last worker's stop | `ShutdownScheduleTest.delayedNoticeOfAPeerDoesNotCoverALaterResumption` and `shutdownAfterTheWorkersExitChecksATopicWithExpiringWindows`. A completed cancellation keeps its own outcome. |
| 38 | A copy with an earlier id of a result topic does not fence the original's sinks | `ClaimHolderIT.copyWithAnEarlierTopicIdFencesThePreviousHolder` |
| 42 | A cluster that is down for 7 days loses its empty result topics | `TopicReservationIT`, a new test that deletes the marker in place of waiting for an expiry |

### Remainders of the backups

Each case breaks an [assumption](../docs/promises.md#what-they-assume) about the store or about Kafka's retention.

1. Two jobs of release 0.3.0 have the same SQL, and inputs with the same offsets and keys but other values. Kafka has deleted both inputs. Before the first
   backup after the upgrade, someone puts one job's checkpoint under the other's prefix. That store equals the intact store of a history in which both jobs had the same input.
2. The store returns both of a source's prefixes to an earlier state, and the cluster state has no record of the release. All stored bytes then equal those of
   a source that crashed before it passed the limit.
3. A run is corrupt in the store and gone from the disk, the task has no intact backup, and Kafka has deleted one of the run's events. That event exists nowhere. The task stops.

## No possible fix

| | Issue | Why the proof holds |
| --- | --- | --- |
| 4 | Kafka 4.3 and 4.4.0 can change the outcome of input transactions | Kafka's log holds the wrong outcome, and no other copy exists. New local clusters use 4.2.2. |
| 6 | Lost rows of expired windows are reported, but not restored | The row exists nowhere, and the input does not determine it. Keeping it would undo the expiry. |
| 9 | A deleted cluster state can return on MinIO | A returning state is the deleted version's successor. A lost write that no reachable node knows looks like one that was never sent. |
| 16 | An added partition is missed while only brokers with stale metadata answer | It is fixed with `Describe`. Without it, the known brokers answer alike whether or not the new broker exists. Waiting in both histories would stop `complete_through` of every such stored job. |
| 22 | A very old row of an unexpired window is deleted and repeated | While no node runs, `retention.ms` alone decides, and a job that will resume equals one that never will. A finite value loses the first job's row. An unlimited one keeps the second job's expired rows forever, which the manual promises to delete. [The proof](bugs/future-window-row-deleted.md#why-the-rest-has-no-fix) follows the second review. A third reader (a model) tried timestamps at the window's end, an extension at a clean stop and delayed trimming, and found each in its table. |
| 28 | A view that an earlier release added under `strict_types` counts too many records | Two job files with different correct results have the same stored plan. |
| 31 | Milliseconds of early 1970 are read as seconds | Seconds of 2001 and those milliseconds are the same bytes. |
| 37 | A copy of a store is not always told from its original | A clone has the state of a paused original, and an earlier release checks no claim. A stricter detector could only shorten the overlap. |
| 39 | A copy of a job without a sink can commit the original's group offsets | A running original is now detected (`CopiedConsumerGroupIT`). Beside a stopped one, the copy finds the same store, URI and Kafka as a cluster that has moved, which must commit. |

A later audit has narrowed four of these proofs: rows [6](bugs/truncation-below-rewrite-goes-unreported.md), [9](bugs/lost-state-write-issues-epoch-twice.md) and
[39](bugs/copy-commits-group-offsets.md#a-stopped-original), and that of [a deletion at an upgrade](bugs/deletion-at-upgrade-goes-unnoticed.md). Three of its proposals have been neither built nor refuted:

- Row 6: keep a window until its last row has been in the topic for some minutes. It would delay every expiry of a backlog, or of a short retention, by that time.
- Row 22: extend `retention.ms` at a cancellation, to the end of the latest live window. That helps windows in the future. Any other window stays live for as long as the job is stopped.
- Row 28: switch the rules once an update has supplied the SQL text.

### A restored Kafka

[Checksums](reused-leader-epochs.md#checksums-in-cursors-and-positions) reveal a reused leader epoch wherever a leader epoch reveals a truncation. Three cases remain. A second reader (a model) has confirmed that the first two have no fix, and has found one for the third.

- **No checksum exists.** Release 0.5.0 stored one only in the source's checkpoint, and earlier ones none. The job's state is then the same in both histories, until each task has applied a frame and checkpointed.
- **Kafka has deleted the batch.** The job's position is then at the log's start, or the source reports deleted records. The record that would differ exists nowhere.
- **A memory snapshot resumes without an election, and only a result topic covers the lost records.** The source and the owners get the same responses as in any restart, and only a sink can tell.
  It does, and stops, but reads and a transaction can precede that. To prevent them, every owner that recovers together with a source would have to wait for all sinks, and so for any sink or owner that is down.
  That breaks local recovery for the loss of one machine. But the case is a trade-off, not an impossibility: a restarted source could read the last positions of each result partition itself.
  Every recovery of a source would then wait for 250 partitions of each sink, and reads that no topic covers would stay unprotected. That was not built. `RestoredKafkaScheduleTest.noReadPrecedesTheSinksReportOfAMemorySnapshot` is the expected failure.
  [Sent positions](sent-positions.md) later closed this case, unless the coordinators have restarted too.

## No wrong answer

| | Issue | Reason |
| --- | --- | --- |
| 20 | A backup needs earlier records if its source has discarded their hot sets | Both listed cases are fixed (`BackupHotSetTest`). After over 4,096 changes beside a lagging or silent receiver, a restore can still need the block before its cursor. The retention margin includes that block, so its deletion [breaks the first assumption](bugs/backup-needs-earlier-records.md#the-second-reading), and the task stops with that cause. |
| 23 | `APPROX_COUNT_DISTINCT` can fall slightly in a view of an earlier release | The estimate stays within its stated error, no event is lost, and one version has one value. |
| 24 | `complete_through` lags if all nodes start while most coordinators' clocks are behind | P5 makes `complete_through` a lower bound, and one that lags is true. It is listed as a delay. |
| 25 | `complete_through` lags if clocks fall behind a second time | The same holds. |

## Found since

| Issue | Test | Note |
| --- | --- | --- |
| Kafka can delete input that a backup needs | `RestoreScheduleTest.taskRestoresItsPeriodicBackupAfterKafkaHasDeletedTheFirstRecords`, `completeStopLeavesBackupsThatNeedNoInput` | Both have a mutation. |
| A checkpoint that becomes readable again can remove a late event | `RestoreScheduleTest.skippedCheckpointThatBecomesReadableRemovesNoPublishedLateEvent` | It has a mutation. |
| A gap of an earlier release can lower reads once after an upgrade | `GapAtUpgradeTest.taskThatHasPublishedTheEventsOfAnUnsavedGapLowersNoRead`, `ownerThatHasNotSavedAResetLowersNoRead`, `StoredGapIT.tasksWhoseCheckpointsPrecedeAGapServeNoLowerRow` | The task stops, also if it has published nothing of the gap. |
| A stored view reads a compact date as a time in 1970 | `JobDefinitionTest.storedViewReadsACompactDateUnderEveryUnitFromItsSwitchOn` | Only unit tests cover this switch. Moving the events of earlier rows would lower published versions, and a date without quotes has the bytes of an epoch number. |

## Open problems without a row

These [open problems](open-problems.md) are no [known issues](../docs/known-issues.md), because the manual states them, or promises nothing about them.

| Entry | Reason |
| --- | --- |
| A coordinator that cannot reach Kafka exits with 1 at a stop. | It cannot confirm the rows, as [jobs](../docs/jobs.md#cancelling-a-job) says. |
| Rows of a partial task wait while their owner loads one split key's row. | [Hot keys](../docs/hot-keys.md#rows-and-slots) states that. A long wait needs faults of both the disk cache and the store. |
| A restarted owner waits for its partial tasks or the store, or has marked keys. | These are [exceptions](../docs/promises.md#exceptions). |
| Expired windows keep the events of an accepted gap in the topic. | Such an event counts [once or not at all](../docs/operations.md#accepted-gaps). |
| The repair of a reverted truncation leaves two needless gaps. | The failure advises a restart first, which is exact. |
| A Kafka outage prolongs a quarantine. A worker without Kafka loses all tasks. A new or starved worker is revoked later. | [Coordination](../docs/coordination.md#partial-failures) states each rule. |
| An earlier release's resident table loads after 30 s. Pages have free rows. | Both are listed [outside the memory areas](../docs/memory.md#outside-the-areas). |
| Rows that earlier input rules misread stay. | An [upgrade](../docs/operations.md#input-rules-after-an-upgrade) corrects no result. |
| Scans, metadata requests, placement and recoveries are slower than their goals. | The manual promises no such speed. |

Most single runs without a known cause have no row either, since no test shows them. Nor does the growth of open scan pages.
