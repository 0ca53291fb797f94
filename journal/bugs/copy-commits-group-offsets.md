# A copy commits offsets to the original's consumer group

**Found by:** An independent tester (a model).

**How it showed:** The copy of a job without a sink moved the group from 5,000 to 317,440. The original failed once the records
below that were deleted (`reproductions/upgrade/copy-commits-group-offsets`).

**Cause:** Only a result topic named the store that owns it.

**Fix:** The job stores the URI that owns its consumer group, and a cluster with another URI commits nothing. `braid repair
--take-over` moves it, also in a job without a failed task. A job of an earlier release gets the URI at which this release first
runs it.

**Test:** `CopiedConsumerGroupIT`.

**Cost:** After a store has moved, jobs without a sink need the take-over too.

**What remains:** For a job without a sink, a copy still commits if it has the same URI, or was made of an earlier release's
store. Such a job has no claim, because it needs no permission for transactional ids.

While the original is stopped, no fix is possible. This is an argument, and no code was tried. The copy finds the same store, URI and Kafka as a
restart or an upgrade of the original on new machines, which must commit. A running original commits every 10 s, so a copy could notice it by reading the
group's offsets before its own first commit. That was not built, for these reasons:

- It shows only that another cluster commits, and not which one is the original. An original that restarts beside a running copy would stop committing, and the group would
  have only the copy's offsets. Today a running original overwrites them within 10 s.
- Kafka returns no commit time, so an idle original of an earlier release looks like a stopped one.
- The first commit after every start or move of a source would wait for over 10 s, but an exiting worker has 3 s for its last commit.

Such a check could only narrow the case. Kafka has no conditional commit of group offsets, and an original that is paused or cut off for any time looks like a stopped one.
Braid never reads these offsets, so no row depends on them. If an operator deletes input by them, the original's sources stop and name the offsets. The promises
now state that assumption, and the script with `--earlier-release` shows what happens without it.
