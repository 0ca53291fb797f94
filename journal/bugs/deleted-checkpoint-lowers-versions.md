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

**What remains:** If both retained checkpoints are deleted while an older one of the same epoch is still there, its limit is
trusted.
`BackupScheduleTest` has an expected failure for that case.
