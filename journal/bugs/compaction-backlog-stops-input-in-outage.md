# A job with many new keys stopped publishing during an outage of the store

**Found by:** A run of all scripts in `reproductions/`. `core/deferred-spills-stall-input` failed three times, and passed on release 0.5.0.

**How it showed:** With 10 MB/s of new keys, `complete_through` stood still from 5 to 12 s into the outage on, and was 66 s old half a minute after the store's return.

**Cause:** A store with over 48 runs stops its input while any compaction of the worker makes progress. That limit is newer than [the one on spills](deferred-spills-stall-input.md), and repeated its mistake.
An outage makes every store spill many runs, and local compactions go on, so the limit held. Why the stores did not get below 48 runs was not traced.

**Wrong guess:** The first failure was put down to saturated cores.

**Fix:** Both limits are suspended during an outage, and for twice its length afterwards. The script's worst age is now 8.7 s, and 5.3 s on release 0.5.0, in one run each on busy cores.

**Test:** `CompactionBacklogTest.inputContinuesDuringAnOutageWhileOtherStoresCompact`, and that script.

**Cost:** In that period the number of runs has no limit, as in release 0.5.0.
