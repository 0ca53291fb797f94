# Acceptance on real processes

## Problem

The simulation and the system tests share code with the product: its load generator, its Kafka client library, its HTTP
client. A mistake that both sides share would pass. The first version needed one check that shares as little as possible,
at a size where state is no longer small.

`scripts/acceptance EVENT_COUNT` is that check. `braid load` only prints JSON lines. Python counts them on their way into
`kcat -P`, two `kcat -C` processes follow the result topics with `read_committed`, and Python's own HTTP client reads
every key.

## Results

`scripts/acceptance 20000000`, with `--input unkeyed` and `--input keyed` at the same time, on the product code of commit
52c34a6. Each had the default cluster: 4 workers with 8 event loops each, 3 coordinators, 8 partitions, 88 tasks. Each
ran once. The machine (32 cores of a Xeon, 125 GB) ran other builds and clusters too, with a load average of 45 to 110, so
the times are rough and are no benchmark. **Both passed.**

| | Unkeyed | Keyed by seller |
| --- | --- | --- |
| Keys, all exact over HTTP and in the topics after each of the three parts | 772,849 sellers, 2,828,018 items | the same |
| Events after parts 1, 2 and 3 | 20,000,000, 21,391,103, 21,739,403 | 20,000,000, 22,297,523, 22,768,523 |
| Result records, none with a repeated or lower version | 19,635,613 | 20,474,013 |
| Invalid records sent, and `rejected_count` | 218, 218 | 228, 228 |
| Partial tasks of the celebrity (25.0% of the events) | 4 | 4 |
| Tasks with a new epoch after the restart of an aggregate, a partial, a sink and a source task | 1 each | 1 each |
| Probe keys (of 40) off the path in those four restarts. All published, over HTTP and in the topic, while the task was held for 4 s | 38, 37, 28, 40 | 38, 22, 28, 33 |
| The aggregate's replay: bytes from the sources' buffers, records from Kafka | 58,530, 0 | 77,604, 0 |
| Objects read under `jobs/` by any process during its recovery | 1, under its own prefix | 1, under its own prefix |
| `kill -9` of a worker: tasks with a new epoch | its 22 | its 22 |
| ... until all tasks ran | 1.1 s | 1.2 s |
| ... longest pause over HTTP of a probe key off the path | 0.66 s (27 keys) | 0.53 s (11 keys) |
| All 7 nodes killed under load, disks deleted: from `cluster up` until all tasks ran | 6.4 s | 7.8 s |
| Duration | 565 s | 612 s |

As a control, one extra click was sent to the input topic without being counted, in a run with 300,000 events. The
check failed and named that seller, with a version of 75,378 against the expected 75,377.

## What it does not show

- **Peak load.** The Python counter limits the input to about 55,000 events/s, and the faults ran at 50,000/s or less.
- **New keys during faults.** The later loads repeat the first one's seed, so that the celebrity and the probe keys stay
  the same. They update keys whose state must be restored, but add none. The system tests use a new seed for each fault.
- **Freshness.** The probe keys go down to the 196th busiest seller, so their pauses include the wait for an
  event, and the polling of a busy Python process.
- **A cold restore of one task.** The restarted aggregate stayed on its worker, whose disk cache may have supplied runs.

## Options

**Observing reads.** `strace -p` names the thread that opens a file, but it stops the process at every system call, and a
worker that slows down may lose its lease: the check would cause the restarts that it must exclude. I did not try it.
inotify on the storage directory costs the nodes nothing. It cannot name the reader, so the check is stricter instead: no
process may read another task's prefix during the recovery. A compaction that missed its disk cache would fail that
falsely. None did in these runs.

**"The others keep publishing".** A plain restart ends so soon that a stall of all tasks could hide in it. The check
holds the task down for 4 s and requires a new row for every off-path probe key within the middle 3 s.

**Probe keys.** I first took the 40 busiest sellers. With keyed input a seller needs only 2% of one partition to be hot,
so nearly all of them were split, and only 2 were off a partial task's path. Every fifth of the busiest 200 leaves 22.

**Counting.** Parsing line by line in three threads reached 16,000 events/s. Parsing whatever the pipe holds as one JSON
array reached about 30,000 at a similar load average, and 55,000 over the whole run.
