# The benchmark against Flink and Kafka Streams

[Performance](../docs/performance.md#throughput) has the current figures. Up to "Tuning on an idle VM", each figure here is
one exact run, on 8 pinned cores of a 32-core VM that other builds kept busy, with the data in `/dev/shm`.

## The problem

The throughput benchmark ran only Braid, on cold JVMs and one input. The peers' figures came from a separate harness
with numeric identifiers and other result records: 319,000 events per CPU-second for Flink on the heap, and 200,000 on
RocksDB, with 100 million events and checkpoints every second. A ratio needs the same input, broker and checks.

## Design

- **One module for each peer.** Flink's connector was built for kafka-clients 4.2.0, and the two peers have different
  RocksDB builds with the same package name. Their decoding and pre-aggregation are shared in `braid-peer-common`.
- **Batches across the shuffle,** of up to 8 KiB, so that the engine's cost for a record applies to many rows. The gain
  was not measured alone.
- **Commits are counted in the result topic,** as the offsets that are not rows, so no engine reports its own number.
- **Tasks report their starts in their logs.** That gives placement and restarts for both peers without their APIs.
- **Spare slots, not a spare TaskManager,** so that Flink recovers on warm JVMs as Braid does. The two were not compared.

## Throughput

`celebrity`, 40 million events, a checkpoint interval of 1 s, and a profiler attached.

| Engine | Job | Events per CPU-second | Commits | Seconds | Rows |
| --- | --- | --- | --- | --- | --- |
| `flink-heap` | first | 271,000 | 10 | 20.1 | 11.9 million |
| `flink-heap` | second | 364,000 | 11 | 15.4 | 12.0 million |
| `flink-rocksdb` | first | 196,000 | 14 | 28.7 | 12.9 million |
| `flink-rocksdb` | second | 259,000 | 15 | 20.8 | 12.9 million |

Neither kept the interval. The input is smaller than the harness's, so these figures do not show that the jobs are as
fast as the harness's. `flink-sql` and `streams` ran only on 300,000 events or fewer, as a check of their results.

I had assumed that one job warms a JVM. In a sample of the second heap job, the compiler still took 21% of the
TaskManagers' CPU time. Scanning took 13%, fetching 12%, garbage collection 9%, the partial sums 8%, the producer's `send`
7%, snapshots 7% and state access 6%. On RocksDB, state access took 34% and the compiler 18%.

### Settings

Ten jobs in a row on the same `flink-heap` JVMs, with `-XX:ActiveProcessorCount=2`, and at most one change each:

| Job | Change | Events per CPU-second | Commits | Seconds |
| --- | --- | --- | --- | --- |
| 1 | none | 258,000 | 11 | 21.0 |
| 2 | none | 345,000 | 11 | 16.2 |
| 3 | none | 398,000 | 11 | 14.7 |
| 4 | `job.partial-rows=20000` | 401,000 | 13 | 17.2 |
| 5 | `job.partial-rows=500000` | 507,000 | 6 | 14.1 |
| 6 | `job.final-rows=50000` | 393,000 | 13 | 14.9 |
| 7 | `job.sort-keys=true` | 458,000 | 10 | 12.2 |
| 8 | `job.consumer.max.poll.records=1000` | 419,000 | 11 | 13.2 |
| 9 | `job.consumer.max.partition.fetch.bytes=4194304` | 655,000 | 8 | 8.6 |
| 10 | none | **643,000** | 9 | 9.2 |

The experiment failed: jobs 3 and 10 have the same settings and differ by 62%, more than any change explains. The broker's
CPU time also fell, from 9.2 to 7.4 s, which suggests that the machine's other load did, but further compilation may
contribute. No setting was adopted. Job 5 committed less than half as often as asked.

**Flink can reach 643,000 at one commit a second,** twice the harness's figure. A comparison therefore needs an idle
machine, and `--warm-runs` high enough that both engines' figures have stopped rising.

## Freshness

```
bin/braid-benchmark freshness --engines flink-heap,flink-rocksdb,streams --warm-up 18s --steady 5s --window 12s \
  --faults kill-worker --peer-setting job.log-level=info
```

500,000 events/s, commits every 500 ms, and failure timeouts of 2 s. Times are milliseconds, of cold keys in the topic.

| Engine | Steady p50 | Steady p99 | Cores used | Kill, worst on the path | Off the path | Other tasks restarted |
| --- | --- | --- | --- | --- | --- | --- |
| `flink-heap` | 521 | 838 | 4.7 | 5,295 | 5,271 | 12 of 12 |
| `flink-rocksdb` | 476 | 816 | 6.8 | 3,581 | 3,579 | 12 of 12 |
| `streams` | 1,040 | 1,678 | 5.1 | 9,195 | 8,941 | 11 of 12 |

The harness's best Flink, with 1 s checkpoints, had a worst event of 7.0 s after a kill. Three flaws of these figures:

- The steady window ends 1 s before the fault. Kafka Streams is slower than that, so its steady maximum was the fault's
  9,195, and its steady p99 may be too high.
- Its hottest key's rows could not be decoded for 8.5 s, so that key's 14.7 s is an overstatement.
- The driver's reader was up to 224,000 rows behind `flink-heap`, and 115,000 behind `flink-rocksdb`.

The fixes: a fault waits until the previous window's probes have rows. A further search decodes rows while all sources lag,
which cut the longest undecoded run to 1.8 s, though not to zero. And a peer's rows are timed when the reader learns of their commit.

## Tuning on an idle VM

All throughput figures are thousands of events per CPU-second on `celebrity`. Before the tuning, on 94b6e23 with 50 million events,
three runs each (Braid's workers [may have been uneven](cost-per-event.md#an-uneven-benchmark)):

| Commits | Braid, first job | Second | `flink-heap`, first job | Second |
| --- | --- | --- | --- | --- |
| 1 s | 268, 428, 430 | 489, 580, 586 | 308, 315, 341 | 434, 500, 493 |
| 10 s | 353, 412, 382 | 611, 695, 730 | 367, 410, 428 | 605, 618, 518 |

Four jobs in a row of `flink-heap`, one run each:

| JVM options | Jobs 1 to 4 |
| --- | --- |
| The TaskManagers' earlier options | 310, 462, 503, 543 |
| Braid's compiler thresholds and processor count (**adopted**) | 377, 485, 663, 646 |
| Also `MaxTenuringThreshold=0` (**adopted**), and no buffer debloating (not adopted) | 369, 546, 652, 668 |

Flink stops rising at its third job. Later jobs of the second row gave 653 with fetches of 4 MiB, 615 with sorted keys, 426 with
30,000 partial rows, 471 without debloating and with polls of 1,000, **483 with no change**, and 633 with commits every 10 s. The
control fell by 27%, so an idle VM drifts too, and no job setting was adopted. My time limit ended that run before 10 s with
2 million partial rows, so Flink is not tuned for 10 s.

The other peers, one run each. The time limit ended the first two after the jobs listed.

| Engine | Jobs in turn |
| --- | --- |
| `flink-rocksdb`, 20 million events | 229, 275 |
| `streams`, 20 million | 178, 266, 224. In memory (**adopted**): 332, 327. Without transactional stores: 230. Larger fetches: 209. It committed only every 2 s. |
| `flink-sql`, 15 million, **busy machine** | 55, 72. Smaller mini-batches: 79. No debloating and 500 ms mini-batches: 85. No sink shuffle and larger fetches: 91. No change: 93, so nothing was adopted. |

### The shortest interval

With 100 ms at 500,000 events/s, the steady p99 was 392 and 442 ms for `flink-heap`, on 7.4 and 7.2 cores, and 807 for
`flink-rocksdb` on 7.8, which gains nothing over 500 ms. Flink's changelog backend had 313 and 196, and `streams` 631 and 501. The
worst event after a kill took 4,745 and 4,102 with the changelog, and 9,020 and 8,714 in `streams`. None beats the 3,581 above, of
RocksDB at 500 ms. 100 ms is adopted.

One run of the changelog backend **with local recovery was wrong**: 22,953 violations after a kill and a pause, with versions that
fell. Its logs have failed restores and commits. I did not find whether the job or Flink is at fault. Both runs without local recovery
were exact. The changelog is off by default.

## Not tried

Intervals below 100 ms, shorter failure timeouts, equal real commit rates, `flink-rocksdb`, `flink-sql` and `streams` on other
workloads than `celebrity`, and alternating runs of the current Braid with the tuned Flink and with `v0.1.0`.
