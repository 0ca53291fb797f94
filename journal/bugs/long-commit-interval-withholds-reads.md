# A long commit interval withheld reads for 10 s after a leader change

**Found by.** An independent tester (a model), as a lead.

**How it showed.** In the simulation, with `commit_interval_ms = 60000`, a key was still unavailable 5 s after all tasks had restarted during a leader change of the input.

**Cause.** Such an owner [waits for its sinks](input-truncation-lowers-versions.md) to confirm its snapshot. A sink confirmed the last frame only after its interval,
and waited for a tenth of the interval before each transaction that lacked an owner.

**Fix.** During that wait, the frames of the snapshot ask for an immediate confirmation. A sink waits at most 100 ms for other owners before it writes a frame
that it confirms immediately.

**Test.** `SlowSinkScheduleTest.readsAfterALeaderChangeDoNotWaitForTheCommitInterval`.

**Cost.** During that wait, which takes at most 10 s, a key can get rows more often than `commit_interval_ms`. With an interval above 1 s, a fill or a spilled backlog can take more transactions.
