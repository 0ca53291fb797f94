# A lost rack with real state, and the full size

## The questions

1. A rack with 300 tasks of 750 MB was lost once among 60 workers, on b6ee4b15, and the topic was 58 s late. What remains of that now that a sink looks its rows up in batches,
   and what does a profile of that moment show? One machine cannot answer this, because it has neither the disk for 225 GB and their copies, nor a network. The shape is that run's: 119 machines with 250 cores.
2. What do the changes that follow from the profile gain, in the same shape?
3. Do P1 to P5 hold with 2,000 workers and 40,000 tasks at 3M events/s, when the lost rack has 750 MB a task? No smaller cluster has 2,000 peers for each source worker.

Each answer is **one run**. Traffic went through tunnels on the machines' own cores, and processors differ by up to a factor of 2 between machines and runs.

## The method for 60 workers

There are 15 workers in the rack `heavy`, 45 other workers, 50 MinIO servers and 3 coordinators with 2 cores each, and 3 brokers, a driver, a producer and a verifier with 4.
The rack goes silent 5 s into a burst of 3.3 times the load, and its machines return empty 15 s later.

```sh
BRAID_DISK_CACHE_MIB=18000 scripts/scale-run all "${options[@]}" --partitions 16 --parallelism 600 --state-mb 5 --rack-state-mb heavy=750 \
  --seeded-rate 2000 --load 0:160:90000,55:15:210000 --faults 60:freeze:heavy --replace-after 15 --timeout 12m --end-timeout 120s --readers 8 \
  --clock-error 170ms --measure-option=--status-interval=10s --measure-option=--timed-partitions=8 --measure-option=--sample-interval=2s
```

Around the fault, each worker also recorded its metrics and each thread's `schedstat`, which has its running time and its wait for a core. Five ran `perf record -a`.

## The first run, on ceb0a38e

It cost 48 core-hours. **All 18.0M events were exact, and P1, P2 and P5 passed. P3 and P4 failed.** Hosts stole 11% of the survivors' time and 32% of the brokers'.

**My profiler spoiled a part of it.** `JFR.start` on 15 workers and the coordinators, 10 s into the load, made events up to 7.5 s late, and raised the suspicion timeouts for half a minute. Start a recording with the JVM instead.

- **The sink no longer stalls.** Healthy owners behind a lost sink were at most 8.2 s late, where b6ee4b15 took 58 s.
- **All 285 lost tasks waited for one source's backfill, not for its restore.** That source read again after 2.7 s. From 3.6 to over 6.2 s it read no new record, while it read 280,000 old ones for the lost owners, whose checkpoints
  were up to 45 s old. That is 110,000 a second, in a JVM that had never run a source, beside a restored sink and five restoring owners. The compilers took 0.45 of its two cores. A source whose new worker already had one ran 2.3 s earlier.
- **Metadata takes up to 2.1 s because its threads wait for a core.** The profiles have no single slow call. Downloads begin at once, and that worker had fetched 140 MB after 2.8 s. The table below has the waits.
- **Most of a download's cost is in the kernel.** On four of the five workers, 23 to 32% of all samples allocated pages, which I attribute to the disk cache's writes. The tunnel, kernel workers and the router took 0.7 cores.
- **New keys of a restored owner reached the topic up to 21 s after it published,** while HTTP had them within 0.6 s.
- **Nine of 15 workers were revoked after 1.8 s** in place of 1.05, which is the timeout of a contended worker. They had all four lost sources. The profiler may have contributed.
- **Relief moved 41 tasks that were on time,** because hosts stole 50 to 55% of two workers' time. Their rows were then up to 18.6 s late in the topic. That broke P4 and P3.
- No source was slow by itself. The two readers that lagged waited 60 and 191 ms for Kafka, and 2.0 and 3.8 s for their own tasks.

| Cores of a survivor: running / waiting for a core | Before the fault | 1 to 2 s after it | 2 to 4 s | 8 to 30 s |
| --- | --- | --- | --- | --- |
| Event loops | 0.09 / 0.11 | 0.20 / 1.29 | 0.18 / 1.01 | 0.11 / 0.60 |
| Store threads | 0.01 / 0.06 | 0.30 / 2.67 | 0.24 / 1.93 | 0.18 / 0.89 |
| Disk threads | 0.02 / 0.07 | 0.06 / 0.45 | 0.08 / 0.37 | 0.28 / 0.91 |
| Compilers | 0.02 / 0.02 | 0.34 / 1.17 | 0.26 / 0.88 | 0.09 / 0.28 |
| The machine is idle | 67% | 5% | 8% | 13% |

## The second run, on 11af7f26

It has [paced downloads](download-pacing.md), cold rows ahead of the download, a source that reads new records beside its backfill, [one timeout for a silent rack](silent-racks.md), and no relief for stolen time alone.
It cost 45 core-hours. **All 18.0M events were exact, and P1, P2, P4 and P5 passed. P3 held over HTTP, and failed in the topic,** for 53 of 311,000 rows and by at most 0.54 s.

The runs measure all changes together, on different hosts. Here hosts stole 7 to 11% of the survivors' time after the fault, and 9% of the brokers' over the whole run. No JFR recording ran. The rack had 310 tasks, and in the first run 285.

| Seconds | b6ee4b15 | ceb0a38e | 11af7f26 |
| --- | --- | --- | --- |
| The tasks are placed: half, and the last | 1.15 and 3.70 | 1.78 and 1.86 | 1.13 and 1.22 |
| They have restored their metadata | 3.17 and 4.06 | 2.65 and 3.51 | 1.78 and 2.58 |
| They publish | 6.47 and 6.82 | 6.90 and 7.06 | 2.68 and 3.17 |
| Their downloads end | 56 and at least 76 | 42 and 89 | **61 and 96** |
| Worst probe on the rack's path, over HTTP | 6.8 | 7.1 | 4.2 |
| The same in the topic | 58.6 | 28.5 | 9.4 |
| Worst off that path in the next 45 s, over HTTP and in the topic | 1.7 and 3.4 | 1.5 and 2.2 | 1.0 and 2.8 |
| Tasks that moved without a fault | 63 | 41 | 0 |

The column of b6ee4b15 is from an earlier, longer run of the same shape with four more faults.

- The four lost sources ran after 1.1 to 1.8 s, where they had taken 4.8 to 7.1. Each still backfilled 226,000 to 253,000 records.
- From 8 to 30 s the survivors were 33% idle, and their event loops waited 0.29 s a second for a core, half as long as before. That makes the median download 19 s longer.
- **From 1 to 4 s the survivors are still saturated.** They were 5 to 17% idle, the event loops waited 0.9 to 1.4 s a second, and the store threads 3 to 4.
  34 of the 53 late rows passed one healthy sink in that time. Its worker restored eight owners, and was 4% idle.
- 13 other late rows passed one sink while its host stole up to 41% of its time, the worst in the first second of the load.
- The worst row's owner published after 2.5 s, and its row took 9.4 s. Its host stole 21 to 37% meanwhile. That lookup was not profiled.
- The hottest seller's worst delay was between 1.7 and 2.4 s.

## The full size, on 11af7f26

[The manual](../docs/scale-runs.md#the-large-run) has the machines and the command, [performance](../docs/performance.md#scale) has the figures, and [where the time goes](where-the-time-goes.md) has the phases and the causes. It cost 686 core-hours.
**All 1.37 billion events were exact, and P1, P2 and P5 passed. P3 and P4 failed.**

The rack's state needs 39 store servers and 15 machines of its own. With at most 256 machines, that leaves 15 workers on each owners' machine in place of 13, 26 brokers in place of 32, and 34 source workers in place of 40.
The other owners kept 1 MB, because the fullest server had to hold its share of the rack and of the backups. It ended with 7 GB free. No broker was killed, since that would excuse every probe.

| Off the faults' paths | c90fb625 | 11af7f26 |
| --- | --- | --- |
| Timed rows that broke P3 | 753 of 630,000 | 621 of 452,000, of which 405 met one stall of the driver |
| Median and p99 over HTTP | 324 and 776 ms | 327 and 882 ms |
| p99 in the topics | 1,680 and 2,033 ms | 2,219 and 2,041 ms |
| Late events of the recorder's job, over HTTP and in the topic | 2,969 and 11,864 of 2.4M | 55,561 and 29,907 of 1.7M |
| Stolen time of the owners' machines, and of the brokers | 11 and 16% | 18 and 21% |

So **this run shows no gain for P3 at this size.** The two runs differ in their shape and their hosts too, so they do not show a loss either.

- At 167 s the driver's host stole 65 to 74% of its time, and its traffic nearly stopped. Reads took 4.6 s, and probes of 196 sources were late. They count as violations all the same.
- 156 tasks, or 0.39%, moved without a fault. The planned moves were of sinks 141 times, of sources 54 times, and of owners 25 times. Hosts stole 28 to 64% of the workers that lost their sources for being slow.
- **Recoveries after a source's move were slow,** and I attribute that to its backfill for the lost owners. A killed machine's tasks published after 12.4 s, just after 24 slow sources had moved. The rack's took 6.5 s, after one source had moved to a replacement. The run with 60 workers did not show this, because no source moved before its fault.
- The recorder's job was late over HTTP mostly in its first 90 s, by up to 5.2 s. The cause is unknown.
- One silent machine was revoked only after 4.1 s, and a silent source worker after 3.9 s. The others took at most 1.7 s.
- Five workers of a replacement were revoked while they started on a machine that lost 26 to 57% to its host. The report names no healthy worker as revoked, because it sees only recoveries of tasks.
- Coordinators refused four exit reports of two killed machines as "not signed with the cluster secret". Those workers were revoked anyway. The cause is unknown.

### What the measurement lacks

- The probes kept their rate: Kafka acknowledged half within 98 ms of their schedule, 99% within 2.0 s, and all within 5.8 s.
- Only 10 of the 250 partitions of each topic were timed, so **only nine timed rows were on the rack's path.** The run with 60 workers is the better figure for cold keys in the topic.
- The slow driver missed up to two thirds of the workers' metrics in many intervals. The downloads' end is therefore inferred from the stores' traffic.
- Loading the rack's state before the load took 340 s, because one of its machines lost 57% to its host and fetched about 45 MB/s. The others needed at most half of that time.
