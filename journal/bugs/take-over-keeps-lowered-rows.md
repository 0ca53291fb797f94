# After a take-over, the result topic keeps the rows that the previous holder has lowered

**Found by:** An independent tester (a model).

**How it showed:** An incomplete copy of a store took the topics over with `--accept-loss`, and the intact original then took them back. HTTP was
exact, but 29 of 120 keys kept the copy's lowered rows or tombstones (`reproductions/operator/take-over-keeps-lowered-rows`).

**Cause:** A claim's acquisition only delays rows. The owners' confirmed rows stay confirmed, although another cluster has written the topic since.
This cluster has no gap, so the [fix for backups](backup-after-lossy-rebuild-skips-topic.md) does not apply.

**Fix:** `--take-over` raises the rebuild count of the tasks of each sink whose claim it takes, as a rewrite after deleted records does. The owners
then send all rows once they have passed the `ClaimBarrier`, and the sink writes those that differ from the topic. The topic's checked offsets are stored
as `rewrittenOffsets`, because it would otherwise count as recreated. No format or message changes.

**Test:** `ResultTopicTakeoverTest` and the script. `reproductions/operator/take-over-repeats-no-rows` checks that ordinary take-overs repeat and lower no row.

**Cost:** Each take-over reads those topics once, and the repair reports their sink tasks as `rebuild`. A sink cannot tell why its generation has
risen, so it also logs that Kafka has lost rows and raises `braid_task_result_losses_total`, which can fire `BraidResultRecordsLost`.

## What remains

Both cases follow from the code, and neither was reproduced on a cluster.

- **Views with expiring windows are skipped.** `WindowOffsets.truncateAt` discards the entries of earlier generations. After a take-over, an owner would
  therefore miss a real truncation that has removed expired rows, which trades this bug for a silent loss. Keeping the entries needs a stored reason for
  each generation, which is a change of format. `ResultTopicTakeoverTest.takeoverComparesTheRowsOfExpiringWindows` is expected to fail.
- **A claim that is acquired without `--take-over` compares nothing.** Owners could send all rows whenever a claim gets required offsets. But each
  replacement of most coordinators would then scan all result topics, and the offsets are removed before the owners' marks are durable.
