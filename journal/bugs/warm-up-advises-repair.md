# A worker's warm-up advises the repair of a healthy job

**Found by:** An independent test.

**How it showed:** Kafka trimmed the input while a warm-up read it. The log then had an error that advised `braid repair`.

**Cause:** The warm-up runs a copy of the job, whose source failed like a real one.

**Fix:** The warm-up ends at an unreadable record, and its source never sees the failure.

**Test:** `WarmUpJobTest.endsWhenItsRecordsAreDeleted`.
