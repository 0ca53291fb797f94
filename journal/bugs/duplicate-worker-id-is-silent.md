# A worker with a duplicate id never joins, and no log says why

**Found by:** An independent test.

**How it showed:** A second worker with the id of a live one stayed unready. No node logged a cause.

**Cause:** The coordinators treat it like a restarted worker that waits for its predecessor's revocation.

**Fix:** After 10 s, the coordinators log both addresses and the id. The worker has no cluster state yet, so it logs that it is not admitted, with the possible causes.

**Test:** `DuplicateIdDetectorTest`.
