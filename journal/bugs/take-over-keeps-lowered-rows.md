# After a take-over, the result topic keeps the rows that the previous holder has lowered

**Found by:** An independent tester (a model).

**How it showed:** An incomplete copy of a store took the topics over with `--accept-loss`, and the intact original then took them back. HTTP was
exact, but 29 of 120 keys kept the copy's lowered rows or tombstones (`reproductions/operator/take-over-keeps-lowered-rows`).

**Cause:** A claim's acquisition only delays rows. The owners' confirmed rows stay confirmed, although another cluster has written the topic since.
This cluster has no gap, so the [fix for backups](backup-after-lossy-rebuild-skips-topic.md) does not apply.

**A fix that was undone:** In d91823de, `--take-over` raised the sink tasks' rebuild counts, so that they compared all rows with their topics. The script passed.
But the fix caused three regressions: [versions could fall without a failure](take-over-hides-input-loss.md), a job with an old gap
[read its topic once for each owner](take-over-scans-topic-per-owner.md), and each take-over was [logged as a loss](take-over-logs-a-loss.md).
It also had to skip views with a retention, since `WindowOffsets.truncateAt` discards the entries of earlier generations. The bug is open.

**Rejected by reasoning:** Owners could send all rows whenever a claim gets required offsets. But each replacement of most coordinators would then scan
all result topics, and the offsets are removed before the owners' marks are durable.

**Test:** The script is expected to fail. `reproductions/operator/take-over-repeats-no-rows` checks that ordinary take-overs repeat and lower no row.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. No holder writes lower rows or tombstones any more. Rows that a copy lowered under an earlier release stay until their next event.
