# complete_through was null just after a planned move

**Found by.** An independent tester (a model).

**How it showed.** During three drains, up to 13 of 38,000 rows had no `complete_through`.

**Cause.** An owner publishes once it has reached its sources' heads. Their times, and those of its partial tasks, can arrive a notice
later, and the owner cached the unknown time for 10 ms.

**Fix.** A read or an export waits while its time is unknown, for at most three notice intervals after the owner has begun to publish.

**Test.** `MovedCompleteThroughTest`.

**Cost.** Reads of a recovered owner can wait that long, unless a source is down. Result topics do not wait.

## During an open transaction

The time stayed null if a source moved together with an owner while a producer's transaction was open, because the new source reached no end offset.
Owners and partial tasks now checkpoint their time, and use it if their sources have reported none two notices after the barrier. After a crash, that time
is as old as the checkpoint. `rowHasACompleteThroughAfterItsSourceAndOwnerMoveDuringAnOpenTransaction` tests it.

Storing the time in the source was rejected, because owners take the latest report, and those that kept running would have gone back.
