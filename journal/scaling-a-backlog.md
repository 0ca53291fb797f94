# Scaling a backlog from 8 to 64 machines

## The question

Does a backlog drain 8 times as fast on 64 machines as on 8, and if not, are the machines busy, waiting, or held up by a few slow ones?
[The only figure](many-machines.md#64-workers-again-with-tls), 57% of linear, was timed over 3.4 s. One machine with 32 cores has neither 128 cores for the workers nor machines of different speeds.
The smallest cluster that answers this has the 64 workers, and enough brokers to hold a minute of their input three times.

## The runs, on e3acd4e5

The workers had 2 cores each, and Kafka 20 brokers with 4. The job had 128 partitions and TLS. Each figure is one run, and every key was exact. The cluster cost 68 core-hours.

```sh
scripts/scale-run drain ... --partitions 128 --load 0:135:10000000    # 0:35:10000000 for 8 workers
```

| | 8 workers, new JVMs | 64, of which 56 are new JVMs | The same 64 again |
| --- | --- | --- | --- |
| Events | 350M | 1,350M | 1,350M |
| Time from the submission | 98.0 s | 87.4 s | 77.1 s |
| The limit: Braid alone on all cores, at 1.27 µs an event | 27.8 s | 13.4 s | 13.4 s |
| The same at the estimated roofline of 0.34 µs | 7.4 s | 3.6 s | 3.6 s |
| Half, 90% and all of the tasks run after | 4.3, 6.7, 20.1 s | 5.3, 6.8, 12.4 s | 2.3, 2.7, 4.5 s |
| Half, 90% and all of the workers have read their partitions after | 76.8, 98.0, 98.0 s | 63.7, 76.5, 87.4 s | 48.7, 66.2, 77.1 s |
| Events/s from 10% to 80% of the input, and that period's length | 4.99M, 49 s | 25.4M, 37 s | 31.2M, 30 s |
| Of 8 times the first column | | **64%** | 78%, but the first column is not warm |

The limits divide the [CPU time of an event on one machine](cost-per-event.md) by the workers' cores. Neither the network nor the disks come near theirs.
**The goal of 85% is missed,** and the timed periods were again shorter than 60 s, because the brokers' disks held no more input.

The workers' CPU time until 90% of them had finished, from `scripts/scale-report`:

| | Computing | In the kernel | The tunnel and the samplers | Disk wait | Stolen | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 8 workers | 48% | 13% | 15% | 0 | 12% | 12% |
| 64, new | 39% | 10% | 19% | 0 | 12% | 21% |
| 64, warm | 31% | 7% | 19% | 0 | 14% | 30% |
| The same, only while all still had input | 41% | 9% | 24% | 0 | 16% | 11% |

**While they have input, the workers are busy.** Braid gets only half of their cores, and needs 2.0 µs an event there. The tunnel's share rises from 17 to 24% with the number of peers.
A worker sends about 30 MB/s, or 60 bytes an event, which is as much as it fetches: with 256 owners, a source's batch has few equal keys. The brokers were 56% idle.

**Then a long tail follows.** The fastest worker had finished after 32 s, and the last after 77. A partition is read by one thread, and each worker has two.

- Of the last eight workers, two lost 31 to 71% of their time to other guests.
- Four were 31 to 57% idle near the end, so they had one partition left, or waited for a broker. The brokers' hosts stole 21% on average. The run did not record which it was.
- The last one had been given two more sources. `OverloadPlanner` moves a task only after 30 s of overload, and gave that worker both.
- In the first run on 64, the workers that had run the job before were the fastest four, and finished in 34 to 39 s. So compilation on two busy cores costs a new JVM up to half of its first minute.

I had expected the brokers or the store to limit 64 workers. The store's machine was the nearest, at 25% idle.

## What stands in the way

Even without the tail, the warm run would take 43 s, which is 3.2 times the limit. The tunnel, the kernel and the stolen time explain a factor of 2.4 of that, and only fewer bytes for each event reduce the first two.
Removing the tail needs sources that move within seconds, by their remaining lag. Braid moves them slowly on purpose, because [quick moves cascaded](move-budget.md) under live input.
