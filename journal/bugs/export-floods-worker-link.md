# An export floods a slow link between workers

**Found by:** An independent tester (a model).

**How it showed:** With 20 Mbit/s between two workers, one export put 101 MB on the link in 40 s and stopped after 1 MB. Another
job's `complete_through` was up to 12 s old. Batch reads did the same (`reproductions/core/export-floods-worker-link`, `--batch`).

**Cause:** The asking side repeated a query every 100 ms, and the owner sent the whole reply for each. If a reply took longer than
that on the link, its copies delayed the next one, which was then copied more often.

**Fix:** After 100 ms the asking side sends only a `READ_PROBE` of 16 bytes, which the owner's event loop returns. It passes through
the same queues as the query and the reply, so the query is repeated only if a probe returns first (`PendingQueries`). An owner at a
new endpoint gets the query without a probe. A back-off would have delayed the retry of a lost reply, and still have sent copies.

A page is answered later than a probe if it has to load, or if both arrive in one step. The repetition can then cross the page,
which is sent twice. Further copies each need another round trip of a probe, so they do not accumulate.

**Test:** `ReadRetryTest` covers a slow link, a lost query and a moved owner, for reads and for exports.

**Cost:** Two new message types in version 6. A lost query or reply is repeated one round trip later than before.
