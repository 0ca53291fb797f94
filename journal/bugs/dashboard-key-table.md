# The dashboard overstated a key's rate, and ignored a ninth watched key

**Found by.** An independent tester (a model).

**How it showed.** After failed reads, a key's rate was 7 to 10 times too high. A hot key could not be watched beside eight others.

**Cause.** The rate's next interval started from the version before the outage. Watched keys were evicted in the order of their
entries, and a hot key's entry is older than the request to watch it.

**Fix.** An interval starts only from a successful read, and watching a key makes its entry the newest.

**Cost.** The rate stays unknown for 4 s longer after an outage.

**Test.** `DashboardKeysIT` has a case for each, and both fail without the fix.
