# A 403 of the registry hid a reused schema id

**Found by.** An independent test.

**How it showed.** A replaced registry answered 403 for 8 s, while a producer used a reused id. The sum was 20,000 in place of 20, and the job stayed `running`.

**Cause.** A 403 counted as an answer, like the 404 of a registry that lacks the id. So the records passed, and none was kept for a later comparison.

**Fix.** Only a schema or a 404 is an answer. At 401 and 403 the records wait, and the job reports `schema_unavailable`. Treating them as an outage would have reported the misreading only after it was published.

**Test.** `SchemaIdChecksTest.denialWithholdsRecordsAndBacksOff` and `denialKeepsTheRecordOfAnOutageForTheNextAnswer`.

**Cost.** Expired credentials pause an Avro job and its recoveries, also if it has stored all its schemas.
