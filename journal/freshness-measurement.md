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
structure: a short run of recent probes in any order, and older ones that are either all stuck or all released. So the
low 20 bits of an amount hold a tag that names members of a run directly, and 32 random bits above them confirm the
candidate. Tags alone would not do, since nearly every number is a sum of distinct powers of two. A wrong candidate
passes with a probability of about 2^-32, and would make every later row undecodable, which fails the run.

The cost is that the celebrity's own amounts are zero in this benchmark. At 3,750 payments a second they would have
taken over 30 of the 63 bits. A row in the middle of a catch-up, with some stuck probes and not others, fits no
candidate. Its probes count as stale until a later row fits, so the error is an overstatement of at most the catch-up's
length.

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
