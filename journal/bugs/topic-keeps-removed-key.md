# A result topic kept the row of a key that an accepted loss had removed

**Found by:** The developers (models).

**How it showed:** After a rebuild with `--accept-loss`, the topic had rows of 5,036 keys that HTTP reported as absent.

**Cause:** The owner sent all its rows again, but no longer knew those keys. Sinks wrote no tombstones.

**Fix:** In a job with a gap, a sink holds back a first frame that asks for a comparison with the whole topic. `RemovedKeySearch` reads the job's
records, and asks the owner for their keys with the messages of ordinary reads. The sink commits a tombstone for each absent key, and only then takes
the frame. So no new row precedes a tombstone, and a restart of either task repeats the search. No format has changed.

**Test:** `AcceptedLossTest.resultTopicHasNoRowOfAKeyThatHasLostAllItsEvents` and `searchForRemovedKeysIsRepeatedAfterARestart`, and
`reproductions/operator/topic-keeps-removed-key`. The simulation refuses a tombstone that removes an event that Kafka has not lost.

**Cost:** After such a repair, a sink reads its partitions once more for each affected owner, and that owner's rows wait. They also wait for a partial
task that is down and may hold an otherwise absent key. A search holds about one frame's size of keys outside the memory budget. Consumers must
accept null values.

**Readers:** The verifier of the Pollenfeed example threw on a null value. It now reports a tombstone as a version that has fallen to 0
(`ViewVerifierTest.aTombstoneIsAViolation`). By a reading of the code, the black-box check and the benchmarks, which accept no loss, already fail their run on one.
