# A schema that the job has stored waits for an outage of the store

**Found by:** An independent test.

**How it showed:** During an outage of the store, a partition stopped at a schema id that another worker had long been using.

**Cause:** A worker loaded a schema only at its first record.

**Fix:** `SchemaPrefetcher` lists the job's schemas every 30 s and loads the missing ones, without evicting any.

**What remains:** An id that is new to the job must be stored before its first use, or a replay could decode its records otherwise. An id that was stored within the last 30 s waits too.

**Test:** `AvroScheduleTest.schemaThatAnotherWorkerHasStoredEarlierIsUsedDuringAnOutageOfTheStore`.

**Cost:** One listing every 30 s for each event loop and topic with an Avro source.
