# A rescale by a large factor exhausted the workers' heaps

**Found by** an independent test.

**Symptom.** 690 MB of imported rows were rescaled from 2 to 256 tasks on two heaps of 512 MiB. Both workers ended about 10 s after the splits, and again after their restart. So did 60 MB in 1,024 tasks.

**Cause.** Every child reads all objects of its parent. Four kinds of buffer were limited for each store, but not for the worker.

| Buffer | Fix |
| --- | --- |
| A whole segment from the disk cache | The read first reserves its size in the worker's `BufferBudget` of 32 segments, and waits for room. |
| The checkpoint object | It has a budget of its own, so that a slow object store and a busy disk do not delay each other. |
| The checkpoint object's own segment, until the download reaches it | A store drops it while the state's area is full, and reads it again. A preload now reports it to that area. |
| A downloaded segment that waits for the disk | It keeps its slot in the `FetchWindow` until it is written. |

A reservation ends after 10 s, as a slot does, so that a request that hangs cannot stop other stores. While any store waits, all poll, so that none reuses its bytes for ever.

One budget from the start of `readData` to its callback was rejected. A segment that misses the cache would hold it while it waits for the restore budget, ahead of other tasks' recent runs.

**Test.** `RestoreBufferTest` opens 200 children of one parent, and checks the first three kinds.

**Cost.** A read that finds no room starts up to 20 ms late. A restore on a full worker reads one segment twice. The time of a rescale still grows with its factor,
because each child verifies and filters its whole parent. Each child also holds 640 bytes for each of its parent's segments until it has rewritten them.
