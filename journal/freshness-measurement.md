# Measuring freshness when only some tasks fail

## The problem

The usual method times every event: the `n`-th event of a key is fresh once the key's count reaches `n`. That is right
for an engine in which all partitions stop together. In Braid they do not. While one of 8 sources is down, a busy key's
version keeps rising at 7/8 of the rate, so later events of healthy partitions pass for the missing ones. By arithmetic,
an outage of 1.6 s then shows as a worst case of 0.2 s, spread over all events. The method would report the path as 8
times better than it is, and the healthy partitions as delayed. It hides exactly what the benchmark is for.

## Options

These were reasoned through, and only the last two were built.

| Option | Why not |
| --- | --- |
| Time every event by its ordinal | Wrong as above, and wrong in Braid's favor. |
| Use `complete_through` | The engine would grade itself, and no other engine has the field. |
| Add a view or columns for probes | Another view has other tasks, so its keys do not share the path. More columns change the job that is measured. |
| One counter for each partition, in bit fields of the hot key's sum | A split key is no prefix even of one partition: with one of 4 partial tasks down, 3 of 4 blocks still arrive. The same error returns, as a factor of 4. |
| One bit for each outstanding probe, reused once it is seen | 62 bits at 100 probes/s cover 0.6 s. Waiting for a free bit is a closed loop, and one stalled reader would stall the probes of the other. |
| Cold probe keys, each in one partition | Chosen for all keys but the hottest. The version is then the length of a prefix. |
| Amounts that identify each probe | Chosen for the hottest key. |

## The hottest key's amounts

Decoding a sum is a subset-sum problem, and a 20 s outage leaves 2,000 probes outstanding. But the sets that occur have a
structure. So the low bits of an amount hold a tag that guides a search, and random bits above them confirm the
candidate. Tags alone would not do, since nearly every number is a sum of distinct powers of two. A wrong candidate
passes with a probability of at most 2^-29 (so at most 10^-4 for a search that uses its whole budget), and would make every later row undecodable, which fails the run.

The first version knew one structure: any subset of 20 consecutive probes, with the older ones all stuck or all released.
I expected it to fail only briefly, in the middle of a catch-up. In the first run, on a machine with a load average of
110, a worker kill gave 9.7 s for the hottest key over HTTP, against 2.5 s for cold keys on the same path. The likely
cause is that sources lagged by different times for seconds, which fits no single window. That run did not record
undecoded rows, so this is not proven. Two changes followed:

- A second search takes a prefix of each partition's probes. Each partition has three adjacent tag bits, so about one
  prefix length in 8 survives at each level.
- The summary prints `undecoded`, the longest run of rows that fit neither search, which bounds the overstatement.

In the next run (load average 40) the hottest key had 1.5 s and cold keys 1.6 s, with `undecoded` at 563 ms. The lower
load confounds that comparison. A paused worker then gave 11.0 s against 5.2 s, with `undecoded` at 6.1 s. A 5 s outage
leaves about 8^8 candidates, and the search began with the shortest prefixes, although most sources are up to date. It now
tries candidates with few lagging partitions first, and the same faults gave 6.4 s for both groups, with `undecoded` at
307 ms. A stuck partial task together with unevenly lagging sources still fits neither search.

The code's cost is that the celebrity's own amounts are zero in this benchmark. At 3,750 payments a second they would
have taken over 30 of the 63 bits.

## The driver can be the slow part

That first run also showed 29 s in the topics with 45 ms over HTTP, and a generator 27 s behind its schedule. Nothing in
the output could tell a slow sink from a slow reader, so the summary now has the readers' lag too. The driver then ran G1
with a pause goal of 10 ms. It now uses the parallel collector with 4 threads and a fixed young generation, and the next
run had a generator lag of 47 ms and 104 ms in the topics. The collector and the machine's load changed together, so
their shares are unknown. At 500,000 events/s the busier reader takes about 0.4 cores, and generating and producing
about 0.9. That was too little headroom on a busy machine: in a later run one reader was 1.1 million rows behind, and the
steady topic p99 read 5.2 s, against about 0.15 s in the next windows. Each topic now has up to 4 readers. Alone, the generator wrote 10 million events at 2.6 million a second with 4 producers.

## Smaller decisions

- **A window includes probes acknowledged before the fault** if they were still waiting. They are the oldest ones on the
  failed path, so leaving them out would lower the maximum.
- **Two read timeouts.** A batch waits for its slowest key, so a long timeout would charge a recovering key's delay to
  healthy keys. With only a short one, a slow cluster would look unavailable. Six batches in seven wait 20 ms, and the
  seventh 500 ms.
- **The share on the path comes from the load, not from the probes.** Cold probes are spread evenly over the tasks, but a
  third of the real events belong to two sellers.
- **The end of a drain comes from committed offsets.** One consumer parses rows more slowly than 8 cores can write them,
  so the time of its last row would measure the driver.
- **No retention on the input topic.** It would bound the disk, but an idle partial task may checkpoint only every five
  minutes, which is about the length of the run.
