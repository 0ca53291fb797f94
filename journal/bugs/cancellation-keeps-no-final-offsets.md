# A move to a mirror counted events twice if Kafka was down during the cancellation

**Found by** an independent test.

**Symptom.** `braid cancel` was complete, but the consumer group kept its periodic offsets. The manual took `--resume-from` from that group, and the new job counted 35,904 of 20,000 events.

**Cause.** The final offsets existed only in the memory of the sources' workers, for 30 s, and their commit was best effort.

**Fix.** The write that ends a complete cancellation stores them in `JobDefinition.finalOffsets`. `braid cancel` and `braid status` print them, and the manual uses those.
The worker with the oldest session also commits them until the group has them, for scripts that follow the earlier manual. It lowers no offset, since its state may precede a resumption.

Making the cancellation wait for the commit was rejected: an outage of the input's Kafka is the usual occasion for a move.

**Tests.** `CancelScheduleTest.finalOffsetsOutlastAllNodesAndEditsUntilTheJobResumes` and `GroupOffsetCommitIT.newWorkersCommitTheStoredOffsetsOfACancellation`.

**Cost.** The cluster state has up to 8 more bytes for each partition of a cancelled job. A job that an earlier release has cancelled has no stored offsets until it is resumed and cancelled again.
