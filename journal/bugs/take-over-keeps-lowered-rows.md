# After a take-over, the result topic keeps the rows that the previous holder has lowered

**Found by:** An independent tester (a model).

**How it showed:** An incomplete copy of a store took the topics over with `--accept-loss`, and the intact original then took them back. HTTP was
exact, but 29 of 120 keys kept the copy's lowered rows or tombstones (`reproductions/operator/take-over-keeps-lowered-rows`).

**Cause:** A claim's acquisition only delays rows. The owners' confirmed rows stay confirmed, although another cluster has written the topic since.
This cluster has no gap, so the [fix for backups](backup-after-lossy-rebuild-skips-topic.md) does not apply.

**A fix that was undone:** In d91823de, `--take-over` raised the sink tasks' rebuild counts, so that they compared all rows with their topics. The script passed.
But the fix caused three regressions: [versions could fall without a failure](take-over-hides-input-loss.md), a job with an old gap
[read its topic once for each owner](take-over-scans-topic-per-owner.md), and each take-over was [logged as a loss](take-over-logs-a-loss.md).
It also had to skip views with a retention, since `WindowOffsets.truncateAt` discards the entries of earlier generations.

**Rejected by reasoning:** Owners could send all rows whenever a claim gets required offsets. But each replacement of most coordinators would then scan
all result topics, and the offsets are removed before the owners' marks are durable.

**Test:** `reproductions/operator/take-over-repeats-no-rows` checks that ordinary take-overs repeat and lower no row.

**Later:** [Skips](../skips.md) replaced the gaps that lowered rows. No holder writes lower rows or tombstones any more.

## The fix

A take-over stores each partition's end offset (`ResultTopic.takeoverOffsets`). A sink asks an owner for all its rows if that owner's confirmed position
precedes those offsets, as after a lost tail. The owner checkpoints the new position together with its unconfirmed rows, so a crash cannot lose the comparison.
The sinks keep their generation. So the offsets of expired windows stay valid, no loss is logged, and nothing is compared if the other cluster wrote nothing.

**Test:** `StoredGapIT.takeoverRestoresTheRowsThatACopyHasLowered`, on a topic that release 0.4.1 has lowered.

**Cost:** Each sink reads its whole partitions once after such a take-over.

## A take-over of an earlier release

Such a take-over stored no offsets. An owner that restores a checkpoint and has no backup yet therefore sends all rows, as it does after a stored gap, but only where a take-over can have happened.

| View | Evidence | Comparison |
| --- | --- | --- |
| From before 0.4.0 | None, because a take-over only replaced the URI of the owning store | Always |
| From 0.4.0 or 0.4.1 | Every take-over has raised the claim's generation. So has a replacement of most coordinators, which the stored claim does not distinguish. | If the generation is above 0 |
| From this release | The take-over's offsets | Never at an upgrade |

**Test:** `TakeoverAtUpgradeTest`, in the simulation. The lowered row is constructed, because a recorded sample opens in another directory and so needs a take-over of this release.

**Cost:** These sinks read their whole partitions once, and again if an owner restarts before its first backup. It was not measured anew. The same comparison took [about 20 s for 3 million rows](topic-comparison-blocks-exports.md).
