# A copy with an object above 16 MiB is written but cannot be restored

**Found by:** An audit.

**How it showed:** `braid backup --to` reported such a copy as complete, and replaced the earlier one.

**Cause:** A start uploads each object in one request, and the writer did not check that limit.

**Fix:** The writer refuses the copy before it replaces the index. Such a job still has no copy.

**Test:** `StartFromCopyTest.copyWithAnObjectThatNoStartCouldUploadIsRefused`.
