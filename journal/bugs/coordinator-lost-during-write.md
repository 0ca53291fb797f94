# A coordinator that goes silent during its write delays recoveries by 30 s on MinIO

**Found by:** An independent tester (a model).

**How it showed:** A coordinator was paused after half of the body of a conditional PUT. A killed worker's keys were fresh again
after 31.6 s, instead of 2 s (`reproductions/faults/coordinator-lost-during-write`).

**Cause:** MinIO's `putObject` locks the object before it reads the body of a conditional PUT. The other coordinators' writes wait
until that read times out.

**Fix:** None. The stall acts like a store outage of 30 s, so no result is wrong. These options were reasoned through, and not built:

| Option | Problem |
| --- | --- |
| A small conditional object that points to the state | Every failover takes two writes in turn, and the headers can still arrive without the body. |
| One object for each version, created with `If-None-Match` | All writers want the same next name, and so the same lock. |
| A multipart upload with a conditional completion | It should remove the stall. But each write takes three requests, and every store would have to check that condition atomically, which was not verified. |

**Test:** The script, which is expected to fail.

In a later experiment on MinIO 2025-01-20, exactly one of four concurrent conditional completions succeeded in each of 30 rounds. So the multipart upload probably works on that release.
It is still not built, because other releases and MinIO clusters were not available, and a race there would issue an epoch twice.
