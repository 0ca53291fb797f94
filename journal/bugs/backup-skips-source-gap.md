# A backup was replayed across a source's gap without notice

**Found by:** An independent tester (a model).

**How it showed:** A source was rebuilt after Kafka had deleted records that all checkpoints covered. An owner was later restored
from an older backup. `braid repair` exited with 0, and the job counted 101,059 of 112,000 events.

**Cause:** A source omits its gaps from every replay. The planner treated each outdated checkpoint as exact, and its permission to
rewind was permanent.

**Fix:** A source serves a cursor below its trim offset only if each gap after that cursor was accepted for that very receiver.
Otherwise the receiver fails with `STATE_PRECEDES_GAP`, and the repair names those gaps again for it.

**Test:** `BackupScheduleTest.backupFromBeforeASourcesGapNeedsAnAcceptedLoss`.

**Cost:** None.

**What remains:** A source that has lost its own state has no trim offset until all its receivers have checkpointed again. A
backup that is restored meanwhile loses the events of the source's gaps without a second acceptance.
`BackupScheduleTest` has an expected failure for that case.
