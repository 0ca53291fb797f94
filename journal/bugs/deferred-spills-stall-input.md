# A job stopped publishing when the object store returned

**Found by.** An independent tester (a model).

**How it showed.** A job with 10 MB/s of new keys published throughout an outage of 50 s, and then stopped for over 40 s.

**Cause.** The [limit on spills](lookups-starve-checkpoints.md) took the runs of the outage for a sign that input outpaces the uploads.

**Fix.** An outage raises the limit to three times its runs, until compactions have merged them.

**Test.** `MemoryBudgetTest.spillsContinueWhileTheRunsOfAnOutageAreUploaded`, and `reproductions/core/deferred-spills-stall-input`.

**Cost.** A task that is also overloaded uses more disk space before its input waits.
