# An audit of the known issues

A developer (a model) compared the [open problems](open-problems.md) and the remainders in [`bugs/`](bugs) with the manual. Seven broken promises had no row of their own in the README,
and no test. Each now has both. None of the seven was run on separate Braid processes in this audit.

The entries below have no row, because the manual states them, or promises nothing about them.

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

Single runs without a known cause, and the growth of open scan pages, are unconfirmed. They have no row, since no test shows them.

Two rows have no test: P3 on 64 or more workers needs many machines, and late reads through a new worker [did not show in a script](bugs/isolation-needs-idle-cpu.md).

## The losses and wrong answers of release 0.4.1

A developer (a model) who wrote none of the fixes judged the 42 issues: 13 are fixed, 8 have no possible fix, 3 are no wrong answer, and 18 are open.
It read the proofs in [`bugs/`](bugs), the remaining expected failures and some of the changed tests, and ran nothing. A fix without a test counts as open.

### Fixed

| Issue | Test |
| --- | --- |
| An accepted gap hides another loss of input that precedes its repair | `TruncationScheduleTest.gapPermitsNoLowerVersionAfterAnotherLossBeforeItsRepair` |
| An accepted gap without leader epochs hides a later loss of input | `GapAtUpgradeTest.storedGapHidesNoLaterLoss`, a new schedule with a stored gap |
| A deposed Kafka leader's end offset can be accepted | `MisleadingBrokerTest.newClientRejectsALeaderThatIsIsolatedWithMostBrokers` |
| Replaced coordinators that miss the store but not Kafka keep granting leases | `ReplacedCoordinatorTest.replacedMajorityThatIsCutOffFromTheStoreAloneBlocksTheRecovery` |
| A worker that was paused during a takeover can get a lease from the replaced coordinators | `ReplacedCoordinatorTest.workerThatWasPausedDuringTheTakeoverIsNotFencedByATimeout` |
| An accepted gap can omit up to 4,095 records that Kafka still has | `AcceptedLossTest.gapOmitsNoRecordThatKafkaHas` |
| A partial task whose replay goes unrecognized can lower hot keys | `AcceptedLossTest.ownerKeepsTheEventsOfAPartialTaskWhoseBackupIsRestoredWhileItsSourceHasNoState`. The repair is refused. |
| A partial task that Kafka cannot rebuild loses the events of its outage | `AcceptedLossTest.partialTaskThatKafkaCannotRebuildSkipsNoEventOfItsOutage`. The repair is refused. |
| A view that is added before a truncation is noticed counts less than older views | `RepairIT.viewIsNotAddedBeforeASourceHasCheckedItsPartition`, a new test |
| Nodes that get SIGTERM while their JVMs start exit with 143 | `upgrade/starting-cluster-reports-complete-stop --jvm-start`. A complete stop now exits with 0. The script was not run after the fix. |
| A coordinator's stop reuses the outcome of the last worker's stop | `ShutdownScheduleTest.delayedNoticeOfAPeerDoesNotCoverALaterResumption` and `shutdownAfterTheWorkersExitChecksATopicWithExpiringWindows`. A completed cancellation keeps its own outcome. |
| A copy of an earlier release's store seals windows before its take-over | `ClaimScheduleTest.windowIsNotSealedWhileTheClaimOfAnEarlierReleasesTopicIsUnverified`, fixed after the audit |
| A second cluster can take the store of a running earlier release | `TakeoverTest.replacementsOfAnEarlierReleaseWaitForTheFence`, fixed after the audit |
| A second cluster can miss the reservation of an empty result topic | `TopicReservationIT.earlierReleaseFindsTheLockAndItsHolder` and `markerYieldsToALockThatAnEarlierReleaseHasCreatedMeanwhile`, fixed after the audit. [One case](topic-reservations.md#earlier-releases) is a fault in the code of release 0.4. |
| A copy with an earlier id of a result topic does not fence the original's sinks | `ClaimHolderIT.copyWithAnEarlierTopicIdFencesThePreviousHolder` |
| A cluster that is down for 7 days loses its empty result topics | `TopicReservationIT`, a new test that deletes the marker in place of waiting for an expiry |
| Records that a second unclean election restores can count twice | `GapAtUpgradeTest.recordsThatASecondUncleanElectionRestoresAreNotCountedAgain`. Its author added this row and the next two after the audit. |
| A backup that follows a job's last gap does not correct the result topic | `StoredGapIT.sinkStopsIfAnEarlierRestoreHasLeftHigherRowsInItsTopic` |
| A take-over keeps the rows that the previous holder has lowered | `StoredGapIT.takeoverRestoresTheRowsThatACopyHasLowered`. An upgrade does not repeat the comparison for a take-over that an earlier release has completed. |

### No possible fix

| Issue | Why the proof holds |
| --- | --- |
| Rows can cover less after Kafka loses input while the tasks fail too | Added after the audit. The running partial task that the proof omitted is fixed (`TopicChangeTest.ownerPublishesNothingAfterPartialTasksOutliveATruncationAndThenFail`, on a default topic). In [the other cases](bugs/input-truncation-lowers-versions.md#why-the-rest-has-no-fix), a clean election gives all tasks that answer the same responses. One case with evidence is listed as open. |
| Kafka 4.3 and 4.4.0 can change the outcome of input transactions | Kafka's log holds the wrong outcome, and no other copy exists. New local clusters use 4.2.2. |
| Lost rows of expired windows are reported, but not restored | The row exists nowhere, and the input does not determine it. |
| A deleted cluster state can return on MinIO | A returning state is the deleted version's successor. A lost write that no reachable node knows looks like one that was never sent. |
| An added partition is missed while only brokers with stale metadata answer | It is fixed with `Describe`. Without it, the known brokers answer alike whether or not the new broker exists. |
| A very old row of an unexpired window is deleted and repeated | The limit of 25 days is gone. In the remaining cases, no process can change `retention.ms`. |
| A view that an earlier release added under `strict_types` counts too many records | Two job files with different correct results have the same stored plan. |
| Milliseconds of early 1970 are read as seconds | Seconds of 2001 and those milliseconds are the same bytes. |
| A copy of a job without a sink can commit the original's group offsets | Added after the audit. A running original is now detected (`CopiedConsumerGroupIT`). Beside a stopped one, the copy finds the same store, URI and Kafka as a cluster that has moved, which must commit. |
| A copy of a store is not always told from its original | A clone has the state of a paused original, and an earlier release checks no claim. A stricter detector could only shorten the overlap. |

### No wrong answer

| Issue | Reason |
| --- | --- |
| `APPROX_COUNT_DISTINCT` can fall slightly in a view of an earlier release | The estimate stays within its stated error, no event is lost, and one version has one value. |
| `complete_through` lags if all nodes start while most coordinators' clocks are behind | P5 makes `complete_through` a lower bound, and one that lags is true. The row moves to the other issues. |
| `complete_through` lags if clocks fall behind a second time | The same holds. |

### Closed later: expiry, clocks, rejections and dates

The author of these fixes wrote this table, so a second reader has yet to confirm it.

| Issue | Outcome |
| --- | --- |
| A rebuild loses the `expired_count` of a task with many live windows | Fixed. `ExpiryScheduleTest.ownerThatHasTooManyWindowsIsRestoredExactly` |
| `complete_through` stays ahead until the worker's clock is corrected too | Fixed. `CoordinatorClockTest.correctedCoordinatorLowersTheTimeAfterAllNodesStartedAhead` |
| `rejected_count` can be wrong after an upgrade of a job with added views | Fixed: an unknown count is null. `RejectionLedgerTest.uncertainRecordsLeaveOnlyALowerBound`, `EarlierGroupsTest.recordThatAPendingSwitchDecidesIsUncertain` |
| A stored view reads a compact date as a time in 1970 | Fixed from a stored offset on. `JobDefinitionTest.storedViewReadsACompactDateUnderEveryUnitFromItsSwitchOn`. Earlier rows have no fix, because moving their events would lower published versions. A date without quotes has the same bytes as an epoch number of the stated unit. |
| A deletion of all objects of a windowed view can go unnoticed at an upgrade | No possible fix. A job whose checkpoints were deleted, and one that was killed before its first checkpoint, leave the same store and topics, since the earlier release recorded neither checkpoints nor expiries elsewhere. Only stopping is right for the first, and only replaying for the second ([proof](bugs/deletion-at-upgrade-goes-unnoticed.md)). |

### Open

| Issue | Reason |
| --- | --- |
| A loss of input that only the result topic shows can go unnoticed | Split from "Rows can cover less" after the audit. The topic has the evidence, so [a fix is possible](bugs/input-truncation-lowers-versions.md#evidence-in-the-result-topic-alone). Its test is expected to fail. |
| A task restores another task's backup if an earlier release wrote it | Its test is still expected to fail. |
| A deletion of a task's objects together with its source's can go unnoticed | The repair is now refused, but the test was deleted without a replacement. |
| An owner that crashes together with an unreadable partial task loses earlier split events | The repair is now refused, but the test was deleted without a replacement. |
| A source's backup can restore an emit limit whose release no coordinator has recorded | Its test is still expected to fail. |
| A run that is corrupted shortly before its task loses its disk cache stops that task | It is narrowed. The test passes only because it now requests a backup first. |
| A backup needs earlier records if its source has discarded their hot sets | The cause is unchanged, and the test was deleted. |

## After the automatic backups

The developer (a model) who finished the [backups](backups.md) wrote this section, and nobody else has confirmed it yet.

| Issue | Outcome | Test |
| --- | --- | --- |
| A task restores another task's backup if an earlier release wrote it | Fixed for views of release 0.4.0 or later, and for any task with a backup. See proof 1. | `BackupScheduleTest.taskIgnoresAnotherTasksCheckpointOfAnEarlierRelease` |
| A deletion of a task's objects together with its source's can go unnoticed | Fixed. The task publishes nothing, and the source's skip is refused. | `LostStateScheduleTest.deletionWithItsSourceStopsATaskWhoseCheckpointIsUnrecorded` |
| An owner that crashes together with an unreadable partial task loses earlier split events | Fixed. It is exact with a backup, and otherwise withholds the key. | `LostStateScheduleTest.ownerThatRestartsWithAnUnreadablePartialTaskLosesNoSplitEvent` |
| A source's backup can restore an emit limit whose release no coordinator has recorded | Fixed. See proof 2. | `BackupScheduleTest.versionsDoNotFallAfterABackupHasRestoredAnUnrecordedEmitLimit` |
| A run that is corrupted shortly before its task loses its disk cache stops that task | Fixed, with and without a backup. See proof 3. | `RestoreScheduleTest.ownerSurvivesACorruptSharedRunAndTheLossOfItsDiskCache` |
| A backup needs earlier records if its source has discarded their hot sets | The retention margin and the group offsets include those records. See proof 4. | `RestoreScheduleTest.retentionMarginKeepsTheRecordsOfDiscardedHotSets`, `LostStateScheduleTest.taskStopsIfKafkaDeletesTheSampleOfADiscardedHotSet` |
| Kafka can delete input that a backup needs | Fixed. | `RestoreScheduleTest.taskRestoresItsPeriodicBackupAfterKafkaHasDeletedTheFirstRecords`, `completeStopLeavesBackupsThatNeedNoInput` |
| A checkpoint that becomes readable again can remove a late event | Fixed. | `RestoreScheduleTest.skippedCheckpointThatBecomesReadableRemovesNoPublishedLateEvent` |

Each remaining case breaks an [assumption](../docs/promises.md#what-they-assume) about the store or about Kafka's retention.

1. Two jobs of release 0.3.0 have the same SQL, and inputs with the same offsets and keys but other values. Kafka has deleted both inputs. Before the first
   backup after the upgrade, someone puts one job's checkpoint under the other's prefix. That store equals the intact store of a history in which both jobs had the same input.
2. The store returns both of a source's prefixes to an earlier state, and the cluster state has no record of the release. All stored bytes then equal those of
   a source that crashed before it passed the limit.
3. A run is corrupt in the store and gone from the disk, the task has no intact backup, and Kafka has deleted one of the run's events. That event exists nowhere. The task stops.
4. Kafka deletes the block before a backup's cursor, below the offset that the job has committed, and the source has discarded the hot set that derives from that block.
   The set then exists nowhere, and it decides which task has counted each event of the next block. The task stops. Keeping all hot sets would let a source's checkpoints
   grow without a bound, since the set can change in every block. Keeping those at the backups' cursors would make this rarer, and was not built.
