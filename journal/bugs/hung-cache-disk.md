# A hung cache disk stopped a worker's sinks and checkpoints

**Found by.** An independent tester (a model).

**How it showed.** While reads of one worker's cache files blocked, the sinks of all its jobs stood still, and the worker stayed `live`.

**Cause.** The cache was called on the worker's background threads without a timeout. Sinks and checkpoints need the same threads.

**Fix.** `TimeoutDiskCache` runs each call on another thread, and waits for 10 s. While a call is overdue, all others fail at once, so tasks
read the object store.

**Test.** `TimeoutDiskCacheTest`, and `reproductions/core/hung-cache-disk`.

**Cost.** Two thread switches for each read or write of the cache. A hang still delays the worker's sinks once, for 10 s.

**Other attempts.** Ending the worker would have cost no thread switch, but it would hang again at its next start. A shorter timeout would
restart tasks whose spilled rows are on a disk that is only slow.
