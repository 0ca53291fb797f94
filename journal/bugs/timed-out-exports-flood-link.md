# An export whose requests time out floods a slow link

**Open.** An independent tester (a model) found it, in the fix for [repeated queries](export-floods-worker-link.md). No fix was tried.

**How it showed:** At 20 Mbit/s between two workers, an export with `timeout_ms=200` stopped advancing, and another job's `complete_through` was 8 s old. With the default timeout, both were fine.

**Cause:** A probe protects only one read. After its timeout, the client's next request starts a new read, whose page is queued behind the discarded one.

**Test:** `reproductions/core/timed-out-exports-flood-link` is expected to fail.
