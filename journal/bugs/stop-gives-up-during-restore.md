# A stop gives up while a task restores

**Found by:** An audit.

**How it showed:** A stop of the cluster exited with 1 if a task was `restoring` for 15 s, although its download advanced.

**Cause:** A task reported activity only once its checkpoint was loaded, and no report at all left the state `restoring`.

**Fix:** A restoring task reports activity whenever its restored bytes have risen. It still answers no stop request.

**Test:** `ShutdownScheduleTest.shutdownWaitsForARestoreThatKeepsDownloading`.
