# Versions fell after a source's newest checkpoint was deleted

**Found by:** An independent tester (a model).

**How it showed:** The checkpoint that lifted an emit limit was deleted. After a restart, a key fell from version 20,000 to
14,787.

**Cause:** Nothing in the store shows that the newest checkpoint was deleted, so the successor took the older one's limit as its
head.

**Fix:** A higher limit takes effect only once two confirmed checkpoints hold it, so the limit of either retained checkpoint is a
valid head. The limit of an added sink's fill had the same fault, and follows the same rule.

**Test:** `BackupScheduleTest.versionsDoNotFallAfterTheCheckpointThatRaisedTheEmitLimitWasDeleted` and
`fillRepeatsNoRowAfterItsNewestCheckpointWasDeleted`. `specs/barrier.pml` fails without the rule.

**Cost:** A source with a backlog and an owner with a fill write two checkpoints for each step of their limit instead of one. The
effect on throughput was not measured.

**Second fix:** An older checkpoint's limit was still trusted after both retained ones were deleted, and so was a backup's. A source now passes
a stored limit only once the cluster state has [released](../checkpoint-records.md) it, and no successor trusts a released limit. That write
replaces the source's second checkpoint. `versionsDoNotFallAfterBothRetainedCheckpointsOfASourceWereDeleted` tests it.

**Third fix:** An added sink repeated rows if both retained checkpoints of its owner were deleted during a fill. The limit now only bounds the sink's scan. A successor
treats all remaining rows as possibly written, and the sink compares them with the records since the restored checkpoint. Its memory for those
is [bounded by other means](../sink-memory.md) now. `fillRepeatsNoRowAfterBothRetainedCheckpointsWereDeleted` tests it. The cost is one lookup in the
sink for each remaining row of a resumed fill.
