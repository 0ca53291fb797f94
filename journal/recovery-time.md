# Recovery time

Times are in milliseconds. A figure is a window's worst event unless it says otherwise. "Idle" is the machine of
[v0.1.0.md](v0.1.0.md). "Busy" is one of the same size that also ran builds and other clusters, so its figures only
compare runs that were made at the same time. Every run on this page was exact.

## The first misses came from the machine

On the busy machine, at 500,000 events/s, a paused worker took 5.2 s against a goal of 3 s, a source's restart 0.7 s
against 0.5 s, and the steady p99 in the topic was 300 against 250. The plan was to find a cause for each. On the idle
machine `v0.1.0` gave 2.4 to 2.6 s, 0.11 to 0.14 s and 135 to 149, so there was none to find. (The 5.2 s also had an
unbalanced cluster, where a third of the tasks moved to a cold JVM. That case was not repeated on the idle machine.)

A kill takes 1.0 s there, of which the lease is 0.9 s. A pause cannot take less than the 1.8 s until suspicion. No
timeout was shortened.

## Peak load

The real misses are at 1.6 million events/s, 70% of the 2.35 million that the throughput benchmark reached. That
benchmark commits every second and this one at the default interval, so the share is approximate. The engine used 5.2 to
6.0 of its 8 cores. Commit `307d25d`, idle machine, with the commands in [the manual](../docs/performance.md):

| Fault | Figure | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- | --- |
| `hold-aggregate`, 20 s | catch-up | 8,780 † | 892 | 1,181 |
| | off path, HTTP / topic | 824 / 3,409 † | 442 / 922 | 658 / 861 |
| `hold-partial` | catch-up | 450 † | 113 | 111 |
| | off path | 1,844 / 2,196 † | 108 / 987 | 165 / 310 |
| `hold-sink` | catch-up | 151 | 250 | 292 |
| | off path | 112 / 313 | 122 / 228 | 163 / 275 |
| `slow-worker` | catch-up | 1,339 | 1,320 | 2,140 |
| | on path | 8,739 / 9,044 | 9,650 / 9,938 | 12,849 / 13,138 |
| | off path | 190 / 362 | 185 / 551 | 186 / 286 |
| `kill-worker` | on path | 6,490 / 7,769 | 2,461 / 3,103 | 2,563 / 3,219 |
| | off path | 2,780 / 2,877 | 1,228 / 1,337 | 1,160 / 1,267 |
| | placed, fenced, running | 1,895, 2,786, 6,597 | 324, 926, 2,419 | 430, 922, 2,608 |

† The load generator fell 6.7 s behind, and the steady HTTP p99 was already 338. It was the first run on a new VM, and
the first run of the next series was as bad. The guess is that the host maps the VM's memory at first use. Start with a
run that does not count.

### Where a kill's time goes

The ranges cover runs 2 and 3 above, and the five valid idle runs of guess 2.

| Phase | Ends at | Evidence |
| --- | --- | --- |
| Detection and placement | 218 to 430 | The coordinators' record. It counts from the last heartbeat, up to 150 before the kill. |
| Lease expiry | 906 to 926 | The lease is 900. |
| Manifest, and the check that it is the newest | 18 to 55 later | The load overlaps with the lease. |
| Replay and barrier | 350 to 1,630 later | The sources' positions, sampled during the recovery. |
| First row in the topic | 310 to 660 after HTTP | The difference of the two maxima. |

Only the last two phases are far from their floor. After the kill, 8 sources share 6 event loops. Two loops each have a
healthy source and a recovering one, which must decode everything since its checkpoint, up to 1.25 s before the kill, in
what is left of that loop. Every recovering owner waits for those two.

### Guess 1: the store's writes wait for the broker's. Likely, for the outliers

One run was placed only after 1,895. A busy run with the same symptom restored sources whose checkpoints were about 4 s
old, although they write one a second. The broker writes about 400 MB/s to the file system on which the store calls
`fsync`. With `--directory /dev/shm`, none of 16 kills, idle or busy, was placed later than 413. The latency of `fsync`
itself was not measured. The usual case stayed above the goal: see the first column of the next table.

### Guess 2: deoptimization. Real, but the flags cost too much

During a recovery the compiler threads went from about 0.3 to 1.6 cores. The flight recorder counted 281 deoptimizations
of C2 code in the 5 s around a kill, at 93 sites. 227 were branches that had never been taken, such as
`MemoryTable.isWhole` and `DeltaReceiver.hasPassedBarrier`. Healthy tasks run the same methods, so they slow down too.
With `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`, C2 compiles all branches, and 30 were left.

One busy pair of runs gave 5,205 without the flags and 2,048 with them, at equal CPU use, which looked decisive. The
next pair gave 4,055 and 3,361, with a worse off-path figure under the flags. (Both pairs had the change of guess 3.)
The idle machine, alternately, on commit
`c07d81c` with `--rate 1600000 --steady 5s --window 5s --faults kill-worker --directory /dev/shm`:

| | Default | With the flags |
| --- | --- | --- |
| On path, HTTP | 8,407 †, 2,070, 1,574 | 1,256, 1,975, 1,887 |
| On path, topic | 8,527 †, 2,691, 2,046 | 1,638, 2,285, 2,298 |
| Off path, HTTP | 8,033 †, 952, 322 | 221, 254, 396 |
| Steady cores | 6.85 †, 5.18, 5.16 | 6.01, 5.66, 5.70 |

† The generator fell 5.9 s behind.

The ranges overlap, and the flags cost a tenth more CPU all the time. They are not the default. `--jvm-option` repeats
the experiment.

### Guess 3: a replay starves the healthy source on its loop. Kept

A loop runs its inbox for up to 10 ms, then steps each task, and a source read one block of 2,048 offsets in a step.
While a replay keeps the inbox full, that is under 200,000 offsets a second, which is what a partition delivers at peak
load. The source falls behind, and with it every key. Now a source that has caught up reads up to 8 blocks in a step. A
recovering one still reads one.

This was compared only on the busy machine (load average 40 to 53), old and new at the same time on separate cores,
which were swapped for the second pair. The options were
`--rate 1000000 --steady 4s --window 5s --faults hold-aggregate,kill-worker --directory /dev/shm`. In all six runs the
generator fell 15 to 33 s behind, so the real rate was lower, and unequal within a pair.

| | One block | Eight blocks |
| --- | --- | --- |
| Hold, off path, HTTP | 1,182, 652, 651 | 477, 327, 478 |
| Hold, off path, topic | 1,712, 1,261, 1,548 | 1,481, 1,012, 1,505 |
| Hold, catch-up | 1,620, 1,215, 1,183 | 2,399, 1,511, 1,992 |
| Kill, off path, HTTP | 2,568, 4,712, 1,983 | 675, 1,023, 929 |
| Kill, off path, topic | 2,827, 4,882, 2,225 | 1,363, 1,590, 1,592 |
| Kill, on path, HTTP | 2,999, 5,689, 2,816 | 2,628, 4,940, 2,857 |

Off the path the ranges are apart, except in the topic during a hold. The price is a catch-up that takes about half as
long again. Isolation is a promise (P3) and the catch-up a goal, so the change stays. It was then compared on the idle machine, `0be1e93` against `6aab69c`, alternately, with
`--rate 1600000 --steady 5s --window 6s --faults kill-worker --directory /dev/shm`:

| | One block | Eight blocks |
| --- | --- | --- |
| Off path, HTTP | 886, 1,036, 726 | 350, 420, 653 |
| Off path, topic | 980, 1,154, 823 | 449, 565, 1,176 |
| On path, HTTP | 2,257, 2,087, 1,920 | 1,680, 1,526, 3,415 |
| On path, topic | 2,751, 2,730, 2,328 | 2,125, 1,976, 4,168 |

In the third pair the VM waited 26 and 44 CPU-seconds for its host, against under 1 in the others. A first pair did not
count: it gave 6,052 and 344 off the path over HTTP, and the generator fell 4 s behind in the former.

### Not tried at that time

- Decoding a recovering source's backlog off the loop, as a backfill does. This addresses the largest phase.
- More frequent checkpoints of busy sources, which would move that work to the backfill.
- Exercising the recovery branches at start-up, in place of the flags.

## A hold of 10 minutes

At peak load the topics would need 250 GB, so the rate was lowered. The heap was lowered too, to 1,500 MiB, so that the
buffers overflow: their budget is then 375 MiB, and eviction starts at 328. One run each, on the busy machine:

```
bin/braid-benchmark freshness --rate 150000 --faults hold-aggregate --hold 600s --jvm-option=-Xmx1500m
```

| Rate | Commit | Fullest buffers | Read from Kafka again | Source slowdown | Catch-up | Off path, HTTP / topic |
| --- | --- | --- | --- | --- | --- | --- |
| 100,000 | `307d25d` | 328 MiB | 0 | 0.0% | 1,979 | 269 / 616 |
| 150,000 | `c07d81c` | 328 MiB | 27.3 million of 90 million | 0.0% | 12,979 | 221 / 334 |

The first run was meant to overflow and only just filled the buffers, hence the second.

## A held partial task

The hottest key's worst event waits for the whole hold, because R1 fixes its route. The key keeps advancing on the other
events: in one busy run at 500,000 events/s its median over HTTP was 33 during a 20 s hold, and 34 before it.

## The second round

By `5c04bac`, recovering tasks yielded to running ones, a lagging source decoded on several cores, and workers warmed up. On the
idle machine at 500,000 events/s, alternately with the first release, with the command in [the manual](../docs/performance.md):

| | `v0.1.0` | `5c04bac` |
| --- | --- | --- |
| Steady p99, HTTP | 47, 42, 44 | 35, 36, 38 |
| Steady p99, topic | 142, 135, 138 | 131, 130, 131 |
| A source restarts, HTTP | 215, 187, 86 | 64, 87, 111 |
| An owner restarts, HTTP | 94, 122, 136 | 49, 40, 55 |
| Kill, HTTP | 994, 989, 1,016 | 888, 890, 989 |
| Kill, topic | 1,216, 1,216, 1,186 | 1,014, 1,065, 1,185 |
| Kill, off the path, HTTP | 215, 224, 149 | 109, 115, 107 |
| Pause, with a new JVM as the successor, HTTP | 4,217, 3,777, 4,061 | 2,778, 2,469, 2,812 |
| The same, topic | 4,693, 4,192, 4,421 | 3,005, 2,633, 2,900 |
| Steady cores | 3.14, 3.41, 3.51 | 3.45, 3.73, 3.33 |

### What peak load is

The throughput benchmark drained about 4 million events/s, which suggested 2.8 million. But it commits every second. At the
default interval of 100 ms, and while answering the probes, Braid used 6.2 cores at 2.0 million, 6.9 at 2.4 million and 7.5 at
2.8 million. So peak load is 2.0 million. One kill at each rate, on `5c04bac`:

| Million events/s | Steady worst, HTTP / topic | On the path | Off the path |
| --- | --- | --- | --- |
| 2.0 | 97 / 219 | 1,146 / 1,405 | 193 / 321 |
| 2.4 | 339 / 667 | 1,072 / 1,750 | 222 / 405 |
| 2.8 | 1,150 / 1,797 | 1,778 / 2,044 | 441 / 642 |

In the last run the driver could not decode the hottest key's rows for 18 s after the start. The driver needed two changes: a
producer for each 250,000 events/s, with which it was at most 33 ms behind at 2.8 million, and concurrent requests for the keys'
paths. Sent one by one, those had once extended a warm-up by two minutes.

### Where the time goes now

At 2.0 million events/s, with the hottest key's owner on the lost worker. Times count from its last heartbeat, and come from
the coordinators' record and the workers' logs.

| Phase ends | Kill, one run | Pause, three runs on `9ffe5f7` | Floor |
| --- | --- | --- | --- |
| Detection and placement | 83 | 1,835, 1,878, 1,845 | Up to 150; for a pause the suspicion timeout of 1,800 |
| Lease expiry | 905 | 1,845, 1,892, 1,856 | 900 |
| Manifests loaded and checked | 949 | 1,884, 1,966, 1,953 | One LIST |
| Replay and barrier: all tasks publish | 1,116 | 2,647, 2,835, 2,912 | See below |
| The worst event in the topic, after that over HTTP | +259 | +325, +508, +328 | A commit interval |

A kill hides most of its replay behind the lease. A pause cannot, because successors exist only after the revocation. Two sources
then decode about 3 s of input, 1.5 million records, on the 1.3 to 1.8 cores that the background threads got. Collections paused a
worker for 16 to 41 ms at a time. The compilers went from 0.2 to 0.7 cores after the kill.

| Option | Outcome |
| --- | --- |
| A shorter suspicion timeout | Not done. By the table, each 100 ms would save about 130. A pause is at its goal, and a false revocation costs more. |
| Successors that replay before the revocation | Not built. It would bring a pause to about 2.1 s, and needs a new kind of assignment. |
| A lower priority (nice 8) for the background, store and compiler threads | Dropped, after one run each with every worker pinned to one core at 500,000 events/s. Off the path a kill took 141 against 161. But the steady p99 was still 1,741 against 76 after the warm-up, and a pause onto a new JVM took 11.1 s against 5.0 s. |

That 5.0 s is the remaining weak case: a JVM that has just started, has one core, and gets three of eight sources. Events off the
path took 155.

### A backlog: the backfill was serial

In the black-box scenario `backlog`, an owner that failed together with a source took 9 to 12 s to become readable. The first
guess was an emit limit far ahead. A trace showed it 1.06 million offsets ahead, and reached after 1.7 s. The rest was a backfill of
1.56 million offsets at 260,000 a second: one piece at a time, against three chunks of the same source's live reading. Now up to
three pieces run at once, and take their permits from the chunks' budget. On 6 cores of the busy machine:

| | One piece | Three pieces |
| --- | --- | --- |
| Readable after | 6,133, 4,451, 3,671 | 4,462, 2,501 |
| The share of the backlog that passed meanwhile | 31%, 27%, 21% | 13%, 14% |
| The whole backlog, in s | 18.2, 16.6, 17.6 | 28.1, 15.2 |

The share is the better measure, since the machine's speed varied. The right column also has the changes below.

### Changes whose gain alone is not timed

- **Owners that fail together share a scan.** By default a sink's two owners run on the sink's worker. Their announcements arrive apart,
  so the sink could read its partition twice. On real machines a sink ran up to 2.8 s after its owners. It now waits up
  to 160 ms for owners that have not answered. `RecoveryWorkTest` counts the scanned records. A scan also fetches one range ahead.
- **The warm-up pauses while a loop is saturated.** One black-box run broke P3 by 0.2 s while an overloaded worker warmed up. I did
  not reproduce that. The price is a later end: at peak load on `9ffe5f7` it still ran 15 to 20 s after the start, with a steady
  p99 of 162 to 190, where the one run on `5c04bac` had 58. The warm-up also gained work in between.

### Small jobs checkpoint sooner

On real machines with 3,300 events/s in a partition, sources ran 2 to 4 s after their placement. The budget of 100,000 offsets let a
checkpoint become 30 s old, and a worker has several sources. The budget is now halved for a job with at most 64 receivers, and again
for at most 32. That costs up to four times the PUTs, still at most one a second for each task, and nothing in an idle job.

This change alone, alternately on the busy machine, with each worker pinned to one core, and
`--engine-cores 4 --partitions 16 --rate 60000 --sellers 20000 --warm-up 36s --steady 2s --window 5s --faults pause-worker`:

| Budget | 100,000 | 50,000 |
| --- | --- | --- |
| On the path, HTTP | 3,263, 3,024 | 2,382, 2,370 |
| Off the path, HTTP | 556, 517 | 236, 210 |
| Off the path, topic | 1,029, 950 | 353, 351 |

The fault came at the same time after the job's start in each run, so they sample one checkpoint age, not the mean.

### Runs without a result

Two runs at peak load on `9ffe5f7`, with five faults and a million sellers, hit my script's limit of 190 s and printed nothing. A run
with three faults and 200,000 sellers takes 137 s, and the five faults passed at 100,000 events/s, so the limit was probably too
short. A cold successor therefore has no figure at peak load.

### The soak

The shorter timeout for a broken link had to show that it revokes no healthy worker. On `56d324f`, built before a rebase, 3 workers, 3
coordinators, the broker and `braid load --rate 300000 --sellers 50000` shared 4 cores of the busy machine for 31 minutes and 558
million events. The input had a retention of 2 minutes, and all data took at most 8 GB.

The cores were 76% busy by `/proc/stat`: Braid used 27%, the broker and the load 34%, and unrelated work the rest. The load was once
19 s behind its schedule. No worker was revoked, all 32 tasks kept epoch 1, no node logged a warning, and the lag was 0 at the end.
The counts were not checked.

## The third round

With the [proof of exit](proof-of-exit.md) and the changes for [silent workers](silent-workers.md), among all other work since the last release. The runs alternated on the
idle machine, at 500,000 events/s and with windows of 30 s, with the command in [the manual](../docs/performance.md). In the second pair the VM waited 296 and 71 CPU-seconds for its host.

| | `f62751a` | `c0b32fb` |
| --- | --- | --- |
| Steady p99, HTTP | 67, 80, 31 | 33, 36, 34 |
| Steady p99, topic | 140, 246, 126 | 130, 132, 130 |
| A source restarts, HTTP | 103, 163, 87 | 67, 73, 82 |
| Pause, HTTP | 2,345, 2,171, 2,107 | 1,094, 1,134, 1,128 |
| Pause, topic | 2,625, 2,374, 2,248 | 1,306, 1,278, 1,350 |
| Pause, fenced after the last heartbeat | 1,850, 1,864, 1,869 | 1,067, 1,067, 1,068 |
| Kill, HTTP | 931, 1,018, 916 | 244, 232, 293 |
| Kill, topic | 1,092, 1,212, 1,198 | 331, 386, 409 |
| Kill, fenced after the last heartbeat | 904, 906, 905 | 48, 205, 92 |
| Kill, off the path, topic | 215, 165, 156 | 189, 200, 201 |
| Steady cores | 3.18, 3.69, 2.40 | 2.84, 3.08, 2.80 |

### Superseded figures

These are from before that round, and were not repeated. With a changing hot key on `9ffe5f7`, a kill took 852 (848–921) over HTTP and 1,076 (1,057–1,081) in the topic
at a share of 25%. At 90%, two runs took 963 and 980 over HTTP, and 1,019 and 1,029 in the topic. At peak load:

```
bin/braid-benchmark freshness --rate 2000000 --steady 2s --window 6s --faults pause-worker --directory /dev/shm
bin/braid-benchmark freshness --rate 2800000 --warm-up 20s --steady 3s --window 5s --faults kill-worker --directory /dev/shm
```

| The hottest key's worker | Commit | HTTP | Topic | Off the path, HTTP | Off the path, topic |
| --- | --- | --- | --- | --- | --- |
| Runs, one run | `5c04bac` | | | 97 | 219 |
| Is killed, one run | `5c04bac` | 1,146 | 1,405 | 193 | 321 |
| Is killed at 2.8 million, two runs | `9ffe5f7` | 1,365, 1,413 | 1,957, 1,944 | 267, 285 | 564, 500 |
| Is paused | `9ffe5f7` | 2,922 (2,587–2,976) | **3,250** (2,912–**3,484**) | 185 (180–222) | 318 (292–428) |
