# A restart of all nodes cleared a reported loss of input

**Found by.** An independent test of the sent positions.

**How it showed.** A source had failed for a restored Kafka. After a restart of the cluster and new records, the job ran again, and a row had lost published events.

**Cause.** A stored truncation counts as reverted once its leader epoch reaches the lost offset again. In a reused epoch any new records achieve that. The checksum that would have shown them was only in the nodes' memory.

**Fix.** A loss that was found within one leader epoch is stored like a mismatch of checksums, which is never reverted. Any other needs a later election.

**Cost.** If an operator brings the original Kafka back, the job no longer continues by itself. Storing the checksum with the loss would restore that.

**Test.** `SentPositionScheduleTest.restartOfAllNodesClearsNoLossWithinALeaderEpoch`.
