# complete_through was null just after a planned move

**Found by.** An independent tester (a model).

**How it showed.** During three drains, up to 13 of 38,000 rows had no `complete_through`.

**Cause.** An owner publishes once it has reached its sources' heads. Their times, and those of its partial tasks, can arrive a notice
later, and the owner cached the unknown time for 10 ms.

**Fix.** A read or an export waits while its time is unknown, for at most three notice intervals after the owner has begun to publish.

**Test.** `MovedCompleteThroughTest`.

**Cost.** Reads of a recovered owner can wait that long, unless a source is down. Result topics do not wait.

The time is still null if a source moves together with an owner while a producer's transaction stays open for longer than that.
`rowHasACompleteThroughAfterItsSourceAndOwnerMoveDuringAnOpenTransaction` is the expected failure.
