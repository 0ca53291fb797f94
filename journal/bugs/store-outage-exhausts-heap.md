# A store outage under overload exhausts a small heap

**Who found it.** The soak run, with `--seed 21` on eb99b82.

**How it showed.** A worker of 512 MiB ended with `OutOfMemoryError` after 5 and after 26 minutes, both times during a pause of the object store. The failing
allocations were in a checkpoint's capture and in a compaction. All rows were exact at the end.

It repeats within three minutes if the run's MinIO also gets `SIGSTOP` 10 s after the load starts. The run's own first pause then ends the outage after
about 185 s. In the heap dump at that error, 189 closed `ScanPage` objects held 262 of the 477 MiB.

**Cause.** A page of a sink's scan reads blocks of every run. If a compaction replaced a segment meanwhile, its file left the disk cache, and the read
fell back to a GET. The scan closed the obsolete pages, took their bytes off the memory account and started new ones. But the GET was retried for the
whole outage, and its callback kept the closed page with all its other blocks, which were 1.5 MiB with 200 runs.

**Fix.** A closed page releases its blocks and runs. No GET is sent or retried for a replaced segment or a closed page. The pages of exports and added
sinks had the same mistake, so a pending read of `PageLoader` no longer references the other runs' blocks.

**Test.** The four cases of `AbandonedReadTest` fail without the fix. With the fix, the run with the early pause kept its workers through the outage.
They had at most 224 MiB of live objects near its end, and no closed page.

**Cost.** None is known.

**Limits.** Open pages count toward the budget, but grow with the number of runs, and so do the uncounted intermediate results of their merge. Neither was large
in any heap dump. A dropped page of an export still retries its GETs of current segments until the store returns, but holds no block.
