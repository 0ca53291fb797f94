# A crash soon after a gap's tombstones failed the sink with a false report of lost input

**Found by:** An independent tester (a model).

**How it showed:** A worker crashed after an accepted gap had closed, and before the owner's next checkpoint. The sink failed with "Result topic has a
higher version", although no row had changed. It also happened after an upgrade of a job whose gap an earlier release had accepted.

**Cause:** The restarted owner's first frame repeated `RemovedKeySearch`, which judged each range of offsets alone. A key whose tombstone was in a later
range than its row counted as removed again, and a closed gap permits no tombstone.

**Fix:** If the sink may not lower versions, the search withholds the absent keys and scans all the job's records for them. Only a key whose last record
is a row still fails the sink.

**Test:** `RepeatedKeySearchTest`, and `reproductions/operator/repeated-tombstone-fails-sink` with and without `--upgrade`.

**Cost:** Such a repeated search reads the partitions once more for each frame's size of removed keys, and the owner's rows wait meanwhile. It holds
those keys outside the memory budget.
