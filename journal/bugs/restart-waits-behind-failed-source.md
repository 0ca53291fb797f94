# `braid restart` waited for its timeout behind a failed source

**Found by** an independent test.

**How it showed.** The restarted task stayed `catching_up`. The command failed after two minutes, and did not name the source.

**Cause.** It watched only the restarted task.

**Fix.** Once the task has been `catching_up` for 10 s while a source is `failed`, the command fails and names the failed sources.
It cannot fail at once, because such a source may still serve the replay. Nor can it wait for the task's deltas to stop, because the other partitions go on.

**Test.** `BraidTest.restartReportsAFailedSourceWithoutWaitingForItsTimeout`.

**Cost.** The command also gives up on a replay of over 10 s that would have ended, or beside a failed source of another view. The task recovers all the same.
