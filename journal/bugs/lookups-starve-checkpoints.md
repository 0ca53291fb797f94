# Lookups starved compactions and checkpoints

**Found by.** An independent tester (a model).

**How it showed.** A worker of 256 MiB read a backlog into a hopping distinct count with a sink. An owner reached hundreds of runs, a checkpoint waited 100 s for a
healthy store, and the worker ran out of memory.

**Cause.** Reads of the disk cache had strict priorities, so lookups could keep compactions and uploads from reading at all. A checkpoint that took over 1 s also let
the task spill without a limit, and the next checkpoint had to upload all those runs.

**Fix.** Background reads have two batches of their own. That alone still let a checkpoint wait for over 50 s. So a store with over 32 runs also spills nothing while its
uploads complete, which pauses its input once it is full.

**Test.** `SegmentCacheTest`, `MemoryBudgetTest.spillsWaitForLaggingCompactionsOnlyWhileUploadsComplete`, and `reproductions/connectors/lookups-starve-checkpoints`.

**Cost.** Such a task takes input at the pace of its compactions and uploads. At the start of an outage it waits up to 1 s longer before it spills.
