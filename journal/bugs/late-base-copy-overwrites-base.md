# A paused worker's copy overwrote a base checkpoint with an empty one

**Found by** an independent test, as a lead from reading the code. A unit test confirmed it. It was not shown on real processes.

**Symptom.** A worker pauses during its copy, another epoch completes the base, the job starts, and the original is deleted. The worker then finds no checkpoint, and stores an empty base.
Its compare-and-swap of the manifest fails, but the checkpoint object comes first. An imported base that was never replaced has the same name, so the backup lost its rows.

**Cause.** `BaseCopy` assumed that all epochs derive equal contents, which holds only while the original exists.

**Fix.** The copy reads its own manifest again after its last read of the original. If that is still missing, the job had not started, so the original was whole, and a later pause changes nothing.

**Test.** `BaseCopyTest.copyThatResumesAfterTheDeletionOfTheOriginalKeepsTheBase`.

**Cost.** Each task sends one more GET at the start.
