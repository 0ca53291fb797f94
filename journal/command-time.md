# The time of commands

## Problem

I timed `braid run`, submission and start-up on 16 cores of a shared machine. The worst was `braid run` on 5 GB (28.5 million
events, 4.5 million rows): 12.5 s and 5.8 GB of memory, where `cat` reads the file in 0.8 s. Printing took 4.0 s of that, on one
thread. The code also used at most eight threads, had one lock for each view's totals, and needed heap for every row.

## `braid run`

These are single runs under changing load, so differences under about 20% mean little.

| Step | Wall | CPU | Memory |
| --- | --- | --- | --- |
| First release | 12.5 s | 73 s | 5.8 GB |
| All cores; 64 locked shards; small local tables; no `String` for each chunk; parallel formatting | 5.5 s | 65 s | 2.1 GB |
| The same with the parallel collector (kept) | 4.8 s | 57 s | 2.3 GB |
| The same with transparent huge pages (dropped) | 6.7 s | 55 s | 2.3 GB |
| The parallel collector with `-Xmx256m`, which spills | 20.3 s | 61 s | 0.35 GB |

I made the changes of the second row together, so I do not know what each gains alone, except that printing fell from 4.0 to
1.7 s. Two later changes were not timed alone either: rows are written as bytes, and each shard is sorted before the merge.
Sorting was 17% of a profile, but the CPU time did not visibly fall.

The final comparison, three runs each and alternately, gave 13.3 (10.7-13.7) s against 6.6 (5.9-7.5) s, with the same checksum
of the output. CPU time fell only from 72 to 61 s. So the gain is parallelism, and the run is still eight times the time of the read.
The profile is flat. Its largest part, about a fifth, is the key comparison and merge in the tables, which I take for cache misses.
Batched probes, as the aggregate tasks have, would be the next step.

A spill sorts all of a view's rows into one file, and the final merge uses one thread. That keeps the rare case simple.

## Short commands

| Option | Result |
| --- | --- |
| A class-data archive, recorded from a small `braid run` | That run took 0.62 to 0.68 s instead of 0.83 to 0.94 s. `--version` and `status` gained almost nothing. Recording cost 1.3 s, and needs a writable cache for each JVM. Dropped. |
| picocli reflects only on the named subcommand | `status` takes 0.89 CPU-seconds instead of 1.02. The wall time is within the noise. Kept, since it is ten lines. |

I had expected the archive to halve every command. `cluster up` takes 5 s, of which Braid's nodes need 1.1 s and Kafka's
formatting and start the rest. Submission takes 2.3 s on cold JVMs. Neither has improved.
