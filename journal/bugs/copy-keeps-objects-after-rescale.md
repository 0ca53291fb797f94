# A copy kept the parents' objects after a rescale

**Found by** an independent test.

**Symptom.** After `backup --to`, a rescale and another `backup --to`, the target held 1,556,557 bytes for a copy of 783,736.

**Cause.** `CopyWriter` listed only the present prefix of each task. A rescale, a rebuild and a drop retire prefixes.

**Fix.** The command lists the job's whole prefix if the earlier copy has a retired one, if there is no earlier copy, and with `--verify`. It deletes what lies under no present prefix once the index is replaced.

**Test.** `StartFromCopyTest.copyAfterARescaleKeepsNoObjectOfTheParents`.

**Cost.** Those runs list the target twice. What a killed command or an earlier release has left needs `--verify`.
