# A coordinator with a copied state ended the majority without final checkpoints

**Found by.** An independent tester (a model).

**How it showed.** c2 had restarted while it alone missed the store. After SIGTERM to c0, c2, c1 and the worker, no task had stored a checkpoint, and two nodes exited with 1
(`reproductions/known/copied-coordinator-skips-final-checkpoints`).

**Cause.** c0 counted on c2, which exited at once because it had never been ready. A copy also counted when it lacked later sessions, to which it grants nothing.

**Fix.** A coordinator whose copy is current exits like a ready one. A peer that misses both the store and a state version does not count toward the remaining majority.

**Test.** `PausedCoordinatorTest.copiedStateCountsTowardTheRemainingMajorityOnlyWhileItIsCurrent`. Only the script covers `CoordinatorNode`.

**Cost.** Beside an outdated copy, a coordinator that gets SIGTERM makes the jobs write final checkpoints.

**What remains, from reading.** A copy that becomes outdated after the first coordinator's exit still exits at once, since it would declare jobs stopped that it does not know.
The last coordinator then exits with 1.
