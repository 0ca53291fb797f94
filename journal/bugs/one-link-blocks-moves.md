# One cut link to the first coordinator blocks all planned moves

**Found by:** An independent tester (a model).

**How it showed:** Drains, added sinks and expiry stopped while the first coordinator missed one worker, although every lease held
(`reproductions/history/one-link-blocks-moves`).

**Cause:** The first coordinator that reached the store planned all moves, and a move needs the reports of the task's senders.

**Fix:** Each coordinator tells its peers how many workers it has not heard for 5 s. The one that misses the fewest writes first
and plans the moves.

**Test:** `CoordinatorLinkTest`.

**Cost:** Moves pause for the first 5 s of such a cut.

**A later fix:** If every coordinator missed a different worker, some moves still waited. Peers now [relay the reports](one-link-blocks-update.md)
(`drainFinishesWhileEachCoordinatorMissesADifferentWorker`).
