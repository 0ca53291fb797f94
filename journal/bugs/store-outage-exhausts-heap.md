# A store outage under overload exhausts a small heap

**Who found it.** The soak run, with `--seed 21` on eb99b82.

**How it showed.** A worker of 512 MiB ended with `OutOfMemoryError` after 5 and after 26 minutes, both times during a pause of the object store. The failing
allocations were in a checkpoint's capture and in a compaction. All rows were exact at the end.

**Cause.** It is unknown. The same run passed on 9d2575d.

**Fix.** There is none yet.

**Test.** Only the soak run shows it.
