# A job stopped publishing when the object store returned

**Found by.** An independent tester (a model).

**How it showed.** A job with 10 MB/s of new keys published throughout an outage of 50 s, and then stopped for over 40 s.

**Cause.** The [limit on spills](lookups-starve-checkpoints.md) took the runs of the outage for a sign that input outpaces the uploads.

**Fix.** The limit is suspended for twice the outage's length.

**Failed attempt.** The first fix tripled the limit after a segment's PUT had taken 4 s. Four of 16 tasks still stopped, probably because only their
checkpoint object had waited. An overloaded task's checkpoint also waited for over 50 s again after an outage of 5 s.

**Test.** `MemoryBudgetTest.spillsContinueWhileTheRunsOfAnOutageAreUploaded`, and `reproductions/core/deferred-spills-stall-input`.

**Cost.** A task that is also overloaded uses more disk space before its input waits.
