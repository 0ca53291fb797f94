# A cancellation does not commit its final offsets to the consumer group

**Found by.** An independent tester (a model), as a lead.

**How it showed.** The group had offset 0 after a job that had read 12,288 records was cancelled.

**Cause.** `OffsetCommitter` polls the running sources every 10 s, and a source stops directly after its final checkpoint.

**Fix.** None was attempted. The offset is too low, so a deletion of the records below it stays safe.

**Test.** `reproductions/upgrade/cancel-leaves-old-group-offsets` is expected to fail.
