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

**Second fix:** A source that had lost its own state had no trim offset until all its receivers had checkpointed again, so a backup could
still cross its gaps. A [record in the cluster state](source-and-owner-backups-skip-gap.md) now decides without the source.
`backupFromBeforeASourcesGapNeedsAnAcceptedLossWhileAnotherOwnerIsHeld` tests that.
