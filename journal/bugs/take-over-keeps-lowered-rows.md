# After a take-over, the result topic keeps the rows that the previous holder has lowered

**Found by:** An independent tester (a model).

**How it showed:** An incomplete copy of a store took the topics over with `--accept-loss`, and the intact original then took them back. HTTP was
exact, but 29 of 120 keys kept the copy's lowered rows or tombstones (`reproductions/operator/take-over-keeps-lowered-rows`).

**Cause:** A claim's acquisition only delays rows. The owners' confirmed rows stay confirmed, although another cluster has written the topic since.
This cluster has no gap, so the [fix for backups](backup-after-lossy-rebuild-skips-topic.md) does not apply.

**Fix:** None. The bug is open, and no fix was implemented, because there was no time to verify one.

| Candidate | Risk |
| --- | --- |
| Owners send all rows when a claim gets required offsets | Each replacement of most coordinators would scan all result topics. The offsets are also removed before the owners' marks are durable. |
| `--take-over` raises the sink tasks' rebuild count | This is the more promising one. It changes every take-over, and misses a claim that is acquired without an operator. |

**Test:** The script is expected to fail.
