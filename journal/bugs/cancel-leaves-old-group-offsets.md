# A cancellation does not commit its final offsets to the consumer group

**Found by.** An independent tester (a model), as a lead.

**How it showed.** The group had offset 0 after a job that had read 12,288 records was cancelled.

**Cause.** `OffsetCommitter` polls the running sources every 10 s, and a source stops directly after its final checkpoint.

**Fix.** A worker keeps the offset that a source reports with its complete final checkpoint (`FinalOffsets`). It commits that offset at once, and
again for 30 s, because a commit can fail or precede that of an added view.

**Test.** `FinalCheckpointIT.cancellationCommitsItsFinalOffsetsToTheConsumerGroup`, and `reproductions/upgrade/cancel-leaves-old-group-offsets`.

**Cost.** Each cancellation takes a few more commits. A forced one still leaves the offsets of its last periodic commit.
