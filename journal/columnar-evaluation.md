# Evaluating records in columns

## Problem

On a backlog, decoding, evaluating and combining took 25% of all CPU time, more than any other stage. A source alone took 280 to 630 ns for each event, depending on the
load of the machine, against an estimated floor of 160. No method had over 6% of that. The time was spread over calls, short loops and bounds checks, which ran once for each field, filter and word.

## Method

The machine's speed varied by a factor of 2 within seconds, so alternating runs showed nothing below 30%. Each pair below therefore ran **at the same time on one core**, and reports
its thread's CPU time. Both processes then meet the same disturbances. The figures are nanoseconds for each event, from `bin/braid-benchmark source-cost` with the seeds 41 to 43, unless noted.
Only the figures of one pair compare.

## Options

| Option | Result |
| --- | --- |
| Bytecode that is generated for each job | Not built. A successor's JVM would interpret the new class during a recovery, and each job would pay for its own compilation. |
| A template for the bytes between the values, filters over groups of 256 records, and merging only the changed words (**adopted**) | See the next table. Its three parts were not timed apart. |
| The JVM's default inlining limits | No difference on the main job in one run, and 5 to 10% less on `wide` |
| A shortcut for compact member names in the general scanner | `wide`: 1,877 to 1,856, and 1,789 to 1,660 with the default inlining. Dropped. The random field order probably costs more in mispredicted branches. |

| Input | General path | Columnar path | Change |
| --- | --- | --- | --- |
| `celebrity`, full batches | 633, 636, 580 | 446, 469, 353 | 26 to 39% less |
| `celebrity`, batches of 2,500 records as for live input | 485, 482, 616 | 324, 312, 375 | 33 to 39% less |
| `cold-uuid` | 546, 611, 423 | 417, 399, 321 | 24 to 35% less |
| `wide`, where no record matches, at first | 2,005, 1,710, 1,526 | 2,116, 1,835, 1,606 | **5 to 7% more** |
| `wide`, with rarer learning (seeds 612 to 615) | 2,174, 2,302, 1,955, 2,177 | 2,281, 2,265, 1,936, 2,216 | From 2% less to 5% more |

I first blamed the loss on `wide` on one more level of inlining, and removing that level changed nothing. The cause was learning a template after every 1,024 misses, in code that ran too rarely to be compiled.

In a cluster, the stage fell from 24.9% to 18.4% of a backlog's CPU time, and from 14.2% to 7.3% of live input's.
[The whole engine](../docs/performance.md#throughput) reached 582, 635 and 675 thousand events per CPU-second, where release 0.4.1 reached 423, 520 and 569. That includes every other change since then.

## Why the results cannot differ

The columnar path only accepts. A record that deviates in any way goes to `RecordEvaluator`, which alone rejects. A plan with anything outside a short list has no columnar path, so a new SQL feature cannot bypass it by mistake.
That list is one text column as the key, `COUNT`, `SUM` and `AVG` of columns, and conjunctions of comparisons with literals, on JSON without nested columns.

`ColumnarEvaluatorTest` generates jobs and mutated records, and requires that the general path accepts each record that the columnar path took, with the same deltas. A run of 3,000 seeds found no difference.
`BatchBuilderTest` compares the entries and markers of both paths. With `celebrity`, the batches have the same checksum as those of release 0.5.0. With `cold-uuid` they differ, as expected where the size limit ends a batch at another record.

**The simulation does not run this path.** A template reads up to 48 bytes beyond a record, and simulated records have arrays of their own. Every test with a real broker runs it.

## Other changes, each timed alone

| Change | Before | After |
| --- | --- | --- |
| Integers and varints with fewer instructions: decoding a row and writing its JSON, for each row | 218, 137, 238 | 154, 94, 165 |
| The same, for a source with 5 windows for each event | 1,305, 1,595, 925 | 1,105, 1,423, 786 |
| The same, with 60 windows | 3,311, 3,937, 4,260 | 2,638, 3,271, 4,087 |
| One zstd context for each thread: finding the records of batches of 90 | 351, 637, 518 | 174, 341, 278 |
| The same, with batches of 5, in one pair | 3,117 | 687 |
| The same, with batches of 2,000, in one pair | 147 | 144 |

With batches of 90 records, uncompressed input takes about 45 ns in that step, LZ4 135, Snappy 290 and gzip 700. Small compressed batches now share one array, because the columnar path ends a group where the array changes.

`braid export` of 2.27 million rows took 18.7 and 22.0 s, most of it in the command, which built a tree of each row in code from the first compiler. It now copies rows that need no escapes, and fetches the
next page meanwhile: 6.2 and 6.4 s, with the same bytes. A client that only fetches the pages takes 5.1 to 6.2 s, so the rest of the gap to a million rows a second is the one owner that serves at a time.
Reading owners in parallel needs a cursor for each.

## Tried or examined, and not built

- **Prefetching an owner's rows in two loops, or 128 at a time.** Applying a delta to 2.4 million rows took 117 to 164 ns in all four variants, without an order among them.
- **Keeping a backlog's batch open for longer.** Batches of 2,048, 4,096 and 8,192 records have 16.0, 14.8 and 13.7 bytes for each event, and full ones 12.1. A step already reads up to 16,384 records, so little is left. [Larger tables](cost-per-event.md#tried-and-dropped) lose it again in cache misses.
- **Commits aligned with the fetches.** A prototype gained 10%, together with a longer fetch interval. It aligned workers by `System.nanoTime`, which agrees only among the processes of one machine, as in the benchmark.
- **Reused fetch buffers.** Allocating and copying responses is about 1% of the CPU time. Records point into those arrays from several threads, so an early reuse would give wrong counts silently.
- **Distinct counts.** A source takes 430 to 730 ns, as before. Of that, 28% is the copying of immutable sketches. Merging a group's coupons before the row's sketch would remove most of it.
- **Hopping windows.** With 60 windows, a source takes 3 to 4 µs of the 37 µs that an event has cost in a cluster. The rest is one row for each window in the owner, the checkpoint and the topic. Only storing panes would change that.
- **Nested JSON.** Scanning is 80% of a source's time on `wide`, and a third of that is in containers that no column reads. They must be validated, because that decides rejections.
