# Checks of schema ids exhausted a registry's quota

**Found by.** An independent test.

**How it showed.** With 20 ids on two event loops, a registry with a quota of 25 requests a second got 160. Another client got 429 for 50 of 50 requests, and a reused id was misread.

**Cause.** The interval between checks applied to each id, so the load grew with their number. A 429 counted as an outage, during which records pass unchecked.

**Fix.** `RegistryRateLimiter` bounds the checks of all ids together. A 429 keeps the records waiting and doubles the interval, up to 4 s. [The design](../reused-schema-ids.md#the-load-of-many-ids) has the options.

**Test.** `SchemaIdChecksTest.readerKeepsUpWithItsInput`, `backlogWithManyIdsNeedsOneCheckForEach` and `denialWithholdsRecordsAndBacksOff`. The first one expected a lag below 1 s for 100 and for 5,000 ids, which takes 100 requests a second. It now bounds the requests, and permits two rounds of checks as lag.

**Cost.** With more than two ids in constant use, records wait 125 to 250 ms for each id. A backlog with 5,000 ids takes 625 s.
