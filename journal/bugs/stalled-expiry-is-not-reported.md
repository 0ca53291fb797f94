# Nothing reports that one partition stops all expiry

**Found by:** An audit.

**How it showed:** While one partition had only old or invalid times, no window expired and the state grew, but the job was `running` without a problem.

**Cause:** The wait is by design, and no problem described it.

**Fix:** A task reports `expiry_stalled` with the source once the slowest active partition has not advanced for 5 minutes, in which the leading one has advanced by as much.
A limit on the horizon's age was rejected: silent input and a constant skew also exceed it, and neither makes the state grow. The problem hides no other.

**Test:** `InputProgressTest.stallIsReportedOnlyWhileOneActivePartitionStandsStill`.
