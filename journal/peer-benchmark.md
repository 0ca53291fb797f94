# The benchmark against Flink and Kafka Streams

**The tuning is unfinished, and no figure here supports a ratio to Braid.** Each is one run, on 8 pinned cores of a
32-core VM that other builds kept busy, with the data in `/dev/shm`. Every run was exact.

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

## Not tried

Intervals below 500 ms, Flink's changelog backend, shorter failure timeouts, a paused worker, 10 s commits, 75 events/s
a task, Braid's compiler thresholds for the peers, any tuning of `flink-sql` and `streams`, and the workloads `keyed`,
`wide` and `one-partition`. `cold-uuid` ran only in `EnginesIT`. The `plot` command has not been run.
