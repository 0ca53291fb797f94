# Plans for unbuilt features

These plans come from reading the code at 0602436a. None of their steps has been tried.

## Dropping a sink
Stage indexes are stored everywhere, so keep a tombstone: `SinkPlan.isDropped`. Refuse the reuse of its name.
1. `PlanChange.comparePlans`: a missing sink is a drop with `allow_drop` (a new field of `Routes.UPDATE_JOB`), and tombstones are skipped. `DerivedSubmission.matchPlan` keeps them.
2. `JobTopology.listTasks` and `countTasks` omit its tasks. `JobState.listPlacements` must still return those that are assigned, or a revocation leaves them assigned for good.
   `JobState.needsPlacement` compares the assigned count with `countTasks`, so it must subtract them. `SessionTasks.assignTasks` withdraws them, and `TaskPlanner.replaceEndedEpochs` unassigns them.
3. Owners keep the mark word (`OwnedRowLayout`). `AggregateTask` builds no `SinkOutput` or `ClaimBarrier` for a tombstone, and `captureMetadata` writes an empty `StoredSink` in its position.
   Restart owners in place through `LoadedTask.isOutdated` and `AddedSinkPlanner`. Do that *before* the sink tasks stop, or expiry, `LostInputBarrier` and final checkpoints wait for them. So there are two writes.
4. Add one `JobTopology.listLiveSinks()`, and use it in `ResultTopicMonitor`, `TopicClaimKeeper`, `RetentionKeeper`, `ResultTopicTakeover`, `ClusterReplacement`, `JobRepairer`, `RepairPlanner`, `SinkLag`, `DeliveryTracker`,
   `StoredJobChecks`, `OffsetCommitter`, `StopOutcome`, `DeletionChecks`, `StopOffset`, `ExternalService`, `Membership`, `KafkaConnectors`, `HorizonRecovery`, `BaseMetadata` and `RowRoutes`. `git grep 'results()\|sinks()'` has about 150 uses.

## Dropping a view
Drop its sinks first. The view must stay in the sources' evaluation for good (`JobPlan.checkedViews` is that mechanism), or `strict_types` and `rejected_count` change on a replay.
`ReceiverIndex` and `Receivers` must stop counting its tasks for trimming, emit limits, stop alignment and truncation evidence. Source metadata is indexed by view, so keep the entries.
A group whose views are all dropped loses its sources. `JobCleaner` deletes the tasks' prefixes. Reads get 404.

## Appending an aggregate
`RowLayout` groups words by kind, so a new counter shifts every sum. Make the layout a list of generations, with each one's words after the earlier ones'.
In an owner's row the sinks' marks follow the view's words, and in a partial task's the stamp does. Stored entries therefore need the position map that `getOriginalWidth` gives for added marks, as do `SlotList` blobs and `EntryCodec` frames.
Order: (1) store the layout, and restart receivers and sinks in place, so that they accept both widths; (2) each source proposes a start offset at or above its emit limit, as `RuleSwitch` and `RuleSwitchPlanner` do; (3) the evaluator
emits neutral values before it. `ValueHash` already keeps sinks from repeating a version. Report the offsets as `RuleSwitchReport` does. `OutputChanges.appendsColumns` is where the update is recognized.

## What rankings and prefixes lack
- Seeds with rankings or distributed views in `SeedRun`. Only `RankingScheduleTest` and `PrefixScheduleTest` (14 seeds with random faults) cover them.
- Mutations for `RankingMerger.checkReport` and for `KeyCodec.restoreHeader` in `TopicScan`.
- Tests of 410 for an expired window by prefix, of a ranking on a hopping view, and of rankings after a resume or `--from`.
- An alternating benchmark of the main job with and without the header branch in `KeyHash` and `KeyRouter`, and of ingest with a ranking.
- A run with state beyond memory on real processes, and one with many owners.
- An import into a distributed view was checked once by a script (100,000 rows), and has no test. `braid run` sorts distributed keys by their prefix length first.
