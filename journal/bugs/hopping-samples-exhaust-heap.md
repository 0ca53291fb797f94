# The hot-key samples of hopping views ended workers

**Found by.** An independent tester (a model).

**How it showed.** Eight views with 48 windows for each event, on 200 partitions, exhausted a heap of 512 MiB after every start.

**Cause.** A block's sample had a hash for each window of each sampled record. That took 196 KB for each view and partition, in memory and in checkpoints.

**Fix.** The hot sets of stored jobs must not change (R1, R8), so the sample omits only keys that cannot become hot. With `n` sampled records in `w` windows
each, and a required share `p`, a hot key is in more than `n w p` records. So it first occurs among the first `n (1 - w p)` of them. After those,
`KeySample` only counts the keys that it has. Checkpoint metadata stores the counts from version 4 on.

**Test.** `HoppingSampleTest`, `HotKeyDetectorTest.limitOfAHoppingSampleChangesNoHotSet`, and `reproductions/core/hot-key-sample-memory`.

**Cost.** Samples are still outside the memory areas. One has at most `n / 4p` keys, of 16 bytes each: 14 KB with a parallelism of up to 13, and 102 KB with
25 windows and a parallelism from 67 on. A fixed-size summary was rejected, because one pass with it cannot give the same hot sets.
`HoppingSampleTest.sampleDoesNotGrowWithTheParallelism` is the expected failure.
