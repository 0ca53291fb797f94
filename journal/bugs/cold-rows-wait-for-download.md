# Changed cold keys reached the topic only with the download

**Found by.** An audit of the benchmarks, and a rack loss with 750 MB a task.

**How it showed.** HTTP had a restored owner's new events within 0.6 s, and the topic up to 21 s later.

**Cause.** Their lookups ran about one at a time, behind those of all replayed keys, most of which were in the topic already.

**Fix.** The rows that changed since about the failure have their own priority and lane. [cold-keys-after-restore.md](../cold-keys-after-restore.md) has the options, the figures and what remains.

**Test.** `ColdKeyScheduleTest` requires the rows of an outage in the topic within a simulated second. `LazyRestoreTest` checks the order, the budget and the backlog.
