# A move to a mirror applied an appended column to the older backlog

**Found by.** An independent test of appended aggregates.

**How it showed.** A lagging job gained a `NOT NULL` column, and moved to a mirror before it had reached the start offset. It rejected the rest of its backlog, and counted 138,372 of 2,000,000 events.

**Cause.** The offsets of a new topic follow all those of the old one, so every stored start counted as reached.

**Fix.** A start that lies behind the gap of a replaced topic becomes pending again, in a start from another job's state and in a repair. A refusal would leave no way on once the old Kafka is gone.

**Cost.** The appended column begins at the mirror's end, so it omits the events between the update and the move. `appended_aggregates` has the new offsets.

**Test.** `AppendScheduleTest.startThatTheSourceHadNotReachedIsChosenAgainInAMirror`.
