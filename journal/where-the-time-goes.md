# Where the time goes at full size

This is [one run](rack-loss-with-real-state.md#the-full-size-on-11af7f26) of the main job, on 11af7f26: 2,000 workers and 40,308 tasks on 256 machines, at 3M events/s for seven minutes, with a machine lost every 30 s.
A rack with 297 owners of 750 MB went silent during a burst. The other owners had 1 MB, so the state was 263 GB, not 30 TB.
[An earlier run](two-thousand-workers.md#where-its-time-went), [a backlog](scaling-a-backlog.md), [one machine's CPU time](../docs/performance.md#where-the-cpu-time-goes) and [state beyond memory](state-beyond-memory.md) have their own tables.

## The table

The shares are of the named machines' CPU time, in percent, from `scripts/scale-report`: computing / sending / disk wait / stolen by the host / idle. Sending is the kernel's time plus that of the network tunnel and the store's router.
They cover the time until 90% for the job's start and the rack's recovery, 10 to 70 s after the fault for the downloads, and otherwise the whole load. **The driver, which times every probe, lost 45% of its time to its host.**

| Phase | Half | 90% | The last | The limit | The machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| An event until HTTP shows it, off the faults' paths | 327 ms | 480 ms | p99 882 ms, worst 5.5 s | 40 ms (1) | Source workers and the rack 8 / 13 / 0 / 15 / 64. Owners 13 / 12 / 0 / 18 / 58. They wait for the next batch. | A slower machine: 365 of the 423 late probes met one stall of the driver. Without those 15 s the p99 is 737 ms, and the worst 3.5 s. |
| The same in the two topics | 515 and 605 ms | 956 and 1,114 ms | p99 2,219 and 2,041 ms, worst 8.4 s | 50 ms (2) | Brokers 11 / 21 / 0 / 21 / 47. Sinks wait for their transactions. | 128 of the 198 late rows passed the sinks of two workers. One of those lost 23 to 30% to its host during the burst, and the other was late in the first seconds of the load. |
| The job's tasks run, with 39 GB to restore | 10.9 s | 15.9 s | 21.7 s | 5 s (3) | Owners 54 / 15 / 0 / 8 / 23. | Not known. The busiest owners' machine was 6% idle. |
| The rack's 317 tasks are placed | 1.5 s | 1.7 s | 1.7 s | 1.1 s (4) | Coordinators 6 / 19 / 0 / 21 / 54. They wait for the timeout. | There is no tail. |
| They have restored their metadata | 2.0 s | 2.9 s | 3.1 s | 1.3 s (4) | Stores 7 / 26 / 4 / 16 / 48. | Not profiled. |
| They publish | 6.3 s | 6.4 s | 6.5 s | 1.5 s (4) | Owners 17 / 15 / 0 / 17 / 51. Source workers 14 / 17 / 0 / 21 / 48. **They wait for the last source.** | Waiting for others: one source had moved in the second of the fault, and backfilled 1.1M records. Another waited 3 s for its brokers. The logs do not tell which was last. |
| Their 224 GB are downloaded, by the stores' traffic | 20 s | 39 s | About 70 s | 29 s (5) | Stores 4 / 17 / 3 / 16 / 61. Owners 12 / 14 / 0 / 18 / 56. | The busiest store was 9% idle. Two more machines were lost meanwhile. |
| A lost machine's 300 tasks publish, if no source backfills (6 times) | 1.1 to 2.5 s | 1.4 to 2.6 s | 1.4 to 2.7 s | 0.4 s if killed, 1.5 s if silent (4) | As in the first row. | There is no tail. |
| The same if a source backfills (5 times) | 3.2 to 12.2 s | 3.3 to 12.4 s | 3.3 to 12.4 s | The same | As in the first row. | Waiting for others: a source that had moved read 0.3 to 1.8M records again. Once the machine was also revoked only after 4.1 s. |
| The six producers have written the burst | 19.2 s | 19.5 s | 19.5 s | 15 s | Producers 38 / 24 / 0 / 10 / 28, and brokers 11 / 25 / 0 / 23 / 41, in 6 s of it. | There is no tail. The sources read 9.3M events/s in the best 10 s. |

1. This is an estimate. The network's round trip is 3 ms, and a fetch, the shuffle and a read take about 10 ms. But each batch is a packet to each of 2,000 workers, so a source worker could send one every 60 ms at most. An event waits half of that on average.
2. Two rounds of replication come on top, on idle brokers.
3. That is 39 GB at the rate of note 5. Compiling in 2,000 new JVMs is not counted.
4. The timeout of 1.05 s for a silent worker is a choice, not hardware: it must outlast these machines' stalls. One write, a few requests to the store and a replay with one flush follow, which are estimates.
5. That is 224 GB at 7.8 GB/s, the highest rate of the 39 servers in 10 s of this run.

**A typical event takes 8 times the limit, and mostly waits.** The read that shows it takes 181 of its 327 ms, and the rest is mostly the wait for the source's next batch.
**The rack's recovery takes 4 times its limit,** and over half of it passes after the tasks have restored.

**The CPU time is over 50 times its limit.** The workers' JVMs took about 0.1 cores each, so 200 in all, where 3M events/s need 3.8 on one machine. Idle, they take 125. So most of the cost is for each worker and each pair of workers, not for events.

## What stands in the way

- **A source that moves leaves its buffer behind.** An owner's checkpoint is about 65 s old at this size. If it is lost within about that time after a move, the source must read its partition again, and all lost tasks wait for it.
  Every recovery of owners that took over 3 s had such a backfill, and none of the faster ones did. That is a correlation in samples of 10 s, not a profile.
  [Moving slow sources](../docs/coordination.md#slow-sources) makes this common: 54 source moves were recorded, and the worst recovery, of 12.4 s, followed 24 of them.
  The refill began too late and at the wrong end. [That has changed since](bugs/recovery-after-source-move.md), as has [the threshold for such moves](bugs/sources-move-while-events-are-on-time.md), without another run.
  The moves stay all the same: they delay keys on a fault's path, whereas a slow source delays all keys.
- **Slow machines remain.** The moves came after the first late events. In the 5 s after a source's move, its worst probe took 1.1 s at the median of 48 moves, and 2.1 s at the 90th percentile. The moves also break P4, since no injected fault explains them.
- **The batch interval and the read.** Halving the interval would take about 60 ms off the median, and double the packets of the machines that already suffer from stolen time. Fewer packets need fewer, larger workers, or relays.
- **A transaction waits for the slowest of up to six brokers,** which lost 21% of their time on average. [The sinks' journal](early-transactions.md) has the options.
- **One driver times everything.** Its stall alone fails P3. A second driver would tell its stalls from Braid's.
