# Splitting hot keys

## The problem

One seller can have 25% of 3M events/s, possibly in one partition. Its owner would get 750,000
events/s, where the mean task gets 75.

## Options

Read: the abstracts of both papers by Nasir and others, and FLIP-44.

| Option | Effect | Verdict |
| --- | --- | --- |
| Local-global aggregation (Flink's FLIP-44) | The sender combines, so a key costs one delta for each sender and flush. | Kept, for all keys. With 1,000 sources and 100 flushes a second the owner can still get 100,000 deltas/s. |
| Partial key grouping (Nasir et al.) | Every key has two tasks, and the sender picks the one that it has loaded less. | Rejected. The choice depends on the sender's history, so a restarted source would choose differently (R1). It doubles the state of cold keys, and two tasks are too few for 25%. |
| More choices for heavy hitters ("When Two Choices Are not Enough") | A heavy-hitter sketch finds the keys that get more tasks. | The idea is kept. A sketch over the whole stream would have to be checkpointed at every offset from which a replay can start. |
| Coordinators announce hot keys | Sees the global share. | Rejected. Routing would depend on when the announcement arrived. |
| Hot set from a sample of the previous block of offsets | A pure function of the partition. | Chosen (R8). |

## What each measure gains

`bin/braid-benchmark combining` runs the sources' own routing and combining over 6 million standard
events, and counts the entries a second that each task would get at 3M events/s. The counts are
deterministic. The large job is `--sources 1000 --parallelism 19000 --flush-ms 80`. The small one has
8 sources, 8 owners for each view and a flush every 10 ms.

| Measures | Busiest task, 8 sources | Busiest task, 1,000 sources | All tasks, 1,000 sources | Keys split |
| --- | --- | --- | --- | --- |
| Neither | 1,004,782 | 749,720 | 6,000,000 | 0 |
| Combining | 219,795 | 12,926 | 4,024,427 | 0 |
| Split | 472,501 | 95,440 | 6,022,144 | 33 |
| Both (threshold 2%; fan-out 4, and 8 in the large job) | 220,258 | 12,879 | 4,049,650 | 33 |
| Both, threshold 5% | 219,795 | 12,926 | 4,028,495 | 3 |
| Both, threshold 1% | 220,457 | 9,116 | 4,069,888 | 114 |
| Both, 4 samples and no threshold | 220,814 | 7,752 | 4,089,135 | 217 |
| Both, fan-out 2 | 220,247 | 12,339 | 4,034,582 | 33 |
| Both, fan-out 16 | | 12,976 | 4,056,044 | 33 |

I had expected the split to divide the busiest task's load by the fan-out, and it gains nothing on top
of combining. With 8 sources the busiest task is an ordinary owner of cold items. With 1,000, every key
that occurs in most flushes costs one delta for each source and flush, whether it has 25% or 1%. The
celebrity's 20 items have 1.25% each, stay below the threshold, and are as costly as the celebrity was.

The defaults stay. A threshold of 1% would take 30% off a load of 13,000 entries a second, which is
already small beside the 220,000 of the small job. It would split 3.5 times as many keys, each of which
keeps its slots for good and has a partial task on its path. At 5% the split would miss keys that matter
where deltas combine poorly, as sketches and text values do. The row "Split" is the limit of that case,
and there the load falls with the fan-out: 7.9 times with 8. More than 8 only adds rows for the owner.

## Details

- The hot set holds 64-bit hashes, not keys. A collision splits one more key, which is harmless,
  and the checkpoint stays small whatever the key length.
- One offset in four is sampled: 512 in a block, and a key needs 11 of them. With one in eight it
  would need 6 of 256, which a key with a 1% share reaches in about 4% of the blocks (Poisson), and
  each such key leaves a slot behind for good.
- The candidates of an owner are an arithmetic progression with a coprime step, so they need no
  table. A table for 19,000 owners would take 600 KB in each source.
- A batch may span blocks in which a key has different candidates. The combiner adds the candidate
  to the key's hash, which gives it one row for each. Cutting batches at every block would cap the
  combining at 2,048 events.
- Slots live in a table that is restored whole. Restoring them lazily gains nothing, because the
  barrier waits for snapshots of the same size. It also removes the case of a resent slot that looks
  changed because the stored one is not loaded yet. The cost is memory for every key that was ever
  hot: `fanOut` rows in its owner.
