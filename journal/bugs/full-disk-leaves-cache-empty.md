# A disk cache that was once full never filled again

**Found by.** An independent tester (a model).

**How it showed.** After another file had filled the disk for a while, each read of a cold key cost a GET for good. The task reported its state as local.

**Cause.** Only a restore and a compaction wrote to the cache.

**Fix.** `CacheRefiller` downloads the segments that the cache has refused or lost, one at a time and behind all restores. It does so only below nine tenths
of the cache's limit, because a cache that is smaller than the state would otherwise download without end. `uncached_bytes` counts the missing segments,
`is_state_local` requires it to be 0, and the first refused write is logged.

**Test.** `CacheRefillerTest`. The simulation's disks refill too.

**Limit.** A segment that the cache has evicted counts as missing only from its next read on.
