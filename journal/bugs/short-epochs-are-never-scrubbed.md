# A task that restarted often never verified its runs

**Found by.** The developers (models), from a lead.

**How it showed.** In a unit test, a task restarted every ten minutes with its disk cache. A corrupt stored run went unnoticed until the cache was lost.

**Cause.** The first pass began 30 to 60 minutes into an epoch, and always with the same segment.

**Fix.** It begins after one to two minutes, at a segment that depends on the epoch.

**Test.** `CorruptionTest.aTaskThatRestartsEveryTenMinutesRewritesACorruptRun`.

**Cost.** A short epoch also reads one segment a minute.
