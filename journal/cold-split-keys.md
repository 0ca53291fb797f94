# Keys that were hot once

## Problem

A job with 20 keys, 1-minute windows and three distinct counts ran out of memory. Each key had 5%, so each window of each key was
split, and its rows stayed in the resident tables of the owner and of four partial tasks for good. Every new subscription also resent
all of them. This entry replaces two decisions of [splitting hot keys](hot-keys.md): the share of 2% alone, and the resident table.

## What is worth splitting

A rate alone would not have helped that job, since a backlog or a busy topic has any rate. A share that depends on the number of owners
would not have helped a large, slow job. So the new rules need both. The share is twice an owner's mean load, within 2% and 15%. A
sample has 512 records, so 15% is 77, which is five standard deviations below the 128 of a key with 25%. The rate is 10 events a second
in one partition: 1,000 sources then send 10,000 deltas a second, about what the busiest task got in the earlier measurements.

The rate comes from the quartiles of the sampled Kafka timestamps. The first and the last timestamp would be cheaper, but one producer
with a wrong clock would move them. They are sorted only if some key has the share.

## Where slots live

These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| Add the difference between two rows to the owner's own aggregate | A user-defined aggregate has no difference. |
| One lazy row for each slot, under a prefixed key | Every read of every key would look up `fanOut` more rows, and a page of an export would not have them at hand. |
| A second lazy table | It doubles the runs, compactions and restore requests. |
| One optional blob in the key's row | Chosen. Eviction, loading, pages and expiry apply unchanged. An entry without slots has the same bytes as before, so stored runs stay valid. |

A resent row must not count as a change (R10), so the owner loads the key's row before it compares. I first meant to apply each row
when its own load ends, and to confirm the frame at once. That would have needed special cases in sealing, in checkpoints and in the
sink's output. Holding the whole frame back needs none, because it equals a delay in the network. Its cost is that one slow load
delays the other split keys of that edge.

The count of expired events needs the versions of expiring slots, which may be on disk. So both tasks keep sums for each window. A
repair that resets a partial task no longer moves slots into the owner's aggregate, which would need a scan. A slot instead records the
reset count, and the old one stays beside the new one.

## Snapshots

A whole snapshot in pages would bound memory, but each restart of an owner would load every key that was ever split before it
published. Stamps make it incremental. The owner's copy of the partial task's cursors would also do, but has a number for each
partition. A stamp is one number, and is valid across restarts because R7 orders what epochs publish. `specs/snapshots.pml` checks that.

My first scan took only the rows up to the stamp at its start. That loses a key which changes again during the scan while the queue is
full, so a scan has no upper bound.

Markers for split keys can build on this: they would decide which edges subscribe and which keys wait, and would be empty slots.

## Measurements

Each line is one run of that job with a sink and one partition, on three cores of a busy machine that also ran the broker and the
producer. After the load, one worker was killed, and the other took all tasks. The counts in the export and the versions in the result
topic were then exact.

| Code | Input | Workers | Owners | Split keys | Outcome |
| --- | --- | --- | --- | --- | --- |
| f62751a | 30M events, 20 keys a window | 1 of 512 MiB | Default | Not read | Out of memory |
| New | The same | 2 of 256 MiB | Default | 0 | Exact after 61 s |
| New | The same | 2 of 256 MiB | 100 | 30,000 | Exact after 78 s |
| New | 41M events, 32 keys a window | 2 of 256 MiB | 100 | 306,318 | Exact after 99 s |

The third line shows the effect of lazy slots alone, since with 100 owners all keys are still split. Ten million hot keys were not
run. They would take 1.3 billion events.
