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
