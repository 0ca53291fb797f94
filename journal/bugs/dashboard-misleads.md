# The dashboard omits or misreports some faults

**This bug is open.**

**Found by.** An independent tester (a model), and the developers (models).

**How it shows.** A restarted coordinator shows "2 of 2 workers" with one of three dead, and showed 29.5 s for a recovery of 45 s. A null
key has no owner, and an absent key looks current while a source is down. A healthy worker was once blamed while the coordinators were
paused.

**Cause.** The cluster stores neither its expected worker count nor its recoveries. A URL cannot name a null key, and an absent key has no
`complete_through`. The blamed worker was not analysed.

**State.** An absent key is now marked as stale while any source is not `running`, which costs no request. The others need new stored or API fields, and were not attempted. Two [errors in the table of keys](dashboard-key-table.md) are fixed.

**Test.** `DashboardKeysIT.absentKeyIsMarkedAsStaleWhileASourceIsDown` shows the fix.
`reproductions/http/overview-misses-lost-worker` and `DashboardKeysIT.nullKeyShowsItsOwner` are expected to fail. So is a test of the
[short recovery](recovery-duration-is-wrong.md). The blamed worker has no test.
