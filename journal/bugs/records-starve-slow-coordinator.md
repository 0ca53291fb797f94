# Checkpoint records made a slow coordinator lose every write

**Found by:** An independent tester (a model), as a regression of the [checkpoint records](../checkpoint-records.md).

**How it showed:** While windows expired, a cancellation through a coordinator with a round trip of 600 ms to the store got 503. In a simulation, the
replacement of such a coordinator did not register either.

**Cause:** Its peers stored records every 500 ms, so its compare-and-swap was outdated when it arrived.

**Fix:** A coordinator sends a `WriteNotice` when it starts to store an operation or its registration. Its peers then start no write for records alone
until the state changes, or for 3 s. Further notices do not extend that time, so a peer whose writes always fail cannot stop the records.

Recoveries were not affected. Every coordinator plans them, and a write of records includes each step that is due.

**Test:** `FrequentRecordsTest`, which also compares recoveries with and without records, and `reproductions/faults/records-starve-slow-coordinator`.

**Cost:** One new control message. Expiry can wait up to 3 s longer for a peer's write.
