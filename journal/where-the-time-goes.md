# Where the time goes at full size

This is [the second run](two-thousand-workers.md#the-second-run) of the main job, on c90fb625: 2,001 workers and 40,308 tasks on 256 machines, at 3M events/s for ten minutes, with a machine lost every 30 s.
It is one run, and its state was 51 GB, not 30 TB. [A backlog](scaling-a-backlog.md), [one machine's CPU time](../docs/performance.md#where-the-cpu-time-goes) and [state beyond memory](state-beyond-memory.md) have their own tables.

## The table

The shares are of the named machines' CPU time, in percent, from `scripts/scale-report`: computing / sending / disk wait / stolen by the host / idle. Sending is the kernel's time plus the network tunnel's.
For the job's start they cover the time until 90%, and otherwise the whole phase.

| Phase | Half | 90% | The last | The limit | The machines' time | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| An event until HTTP shows it, off the faults' paths | 324 ms | 459 ms † | p99 776 ms, worst 23.5 s | 40 ms (1) | Source workers 8 / 15 / 0 / 11 / 66. Owners 10 / 10 / 0 / 11 / 69. They wait for the next batch. | Slower machines: four source workers had 550 of the 612 probes above 2.3 s. The worst probe waited for the store. |
| The same in the two topics | 421 and 440 ms | 720 and 811 ms † | p99 1,680 and 2,033 ms, worst 9.2 s | 50 ms (2) | Brokers 10 / 20 / 0 / 16 / 54. Sinks wait for their transactions. | The same machines, which also run sinks, and probably slow brokers. |
| The p99 over HTTP, by the 40 source workers † | 543 ms | 937 ms | 2,609 ms | 70 ms (1) | The last one lost 59% to its host, for the whole run. | A slower machine. Without the worst four, the p99 of all probes is 558 ms. |
| All workers of a machine have joined, of 207 machines | 12.7 s | 15.9 s | 28.2 s | About 3 s (3) | Not measured apart. | Not known. |
| The job's tasks run, with 39 GB to restore | 15.9 s | 19.1 s | 31.2 s | 13.6 s (4) | Owners 39 / 13 / 0 / 10 / 39. They compile, and wait for the store. | Not known. One owner's machine was only 8% idle. |
| The 15 workers of a silent rack are replaced, with 40 MB a task | 2.3 s | 2.6 s | 2.7 s | 1.3 s (5) | Owners 14 / 12 / 0 / 11 / 63. They wait 1.4 s for the revocation, then for the store. | There is no tail. |
| Each lost worker is replaced, in the first 400 s (59) | 2.2 s | 5.8 s | 6.0 s | 1.3 s (5) | As in the first row. | Waiting for others: one machine was lost while a source worker was slow, and a recovery needs every source. |
| The same after 400 s (31) | 22 s | 46 s | 48 s | 1.3 s (5) | One of the 11 stores for tasks: 34 / - / 3 / 55 / 11, with its producer. | A fault of the store, which throttled. Nearly every worker has a task whose objects are on that server. |
| The producers have written the burst, of 6 | 15.2 s | 38.3 s | 38.3 s | 15 s | Source workers 10 / 16 / 0 / 9 / 66, at up to 8.8M events/s. | A slower machine: that same store's. Braid's lag stayed below 9,000 offsets. |

† These include the faults' paths.

1. This is an estimate. The network's round trip is 2 to 3 ms, and a fetch, the shuffle and a read take about 10 ms. But each batch is a packet to each of 2,000 workers. At one every 250 ms, a source worker's machine is 23% busy,
   so it could send one every 60 ms at most. An event waits half of that on average.
2. Two rounds of replication come on top, on idle brokers. Here one plain replicated write took 30 ms at the median, and 1,090 ms at the p99.
3. A restarted worker of a local cluster is ready after 2.1 s, and 13 share 8 cores.
4. That is 39 GB at 260 MB/s from each of 11 servers, the highest rate that they reached in this run. Without stored state it would be a few round trips.
5. The timeout for a silent worker is a choice, not hardware: it must outlast these machines' stalls. A restore's first round trips add some milliseconds.

**A typical event takes 8 times the limit, and mostly waits.** Of its 324 ms, 168 pass before the read that shows it begins, nearly all of them until the source's next batch. The read takes 146 ms, because it has about 300 keys,
passes [four rounds](thin-worker.md), and waits for its slowest owner.

**The CPU time is 47 times its limit.** The workers' JVMs took 180 cores, where 3M events/s need 3.8 on one machine. Idle, the same JVMs take 96 to 128. So most of the cost is for each worker and each pair of workers, not for events.

## What stands in the way

- **A slow source worker keeps its sources.** Its host took 56 to 68% of its time, and its round trips rose from 30 ms to 150 to 420. Braid [relieves a worker](stolen-time.md#decisions) of a large cluster only after 10 s of delays above 1 s,
  and never for stolen time alone. That rule was made for owners. One source worker was slow from before the load until its end, and had 220 late probes. Moving its five sources at the start would have removed those.
  The three others were slow for 10 to 20 s at a time, which a move would only shorten. Those need a second worker that reads the same partition. Neither is built: no budget was left to try one at this size, and a move without a fault counts against P4.
- **The batch interval.** Halving it would take about 60 ms off the median and 125 off the p99, and double the packets of the machines that already fail under stolen time. Fewer packets need fewer, larger workers, or relays.
- **A transaction waits for the slowest of up to six brokers.** The topic follows the owner by 242 ms at the median, and by 1,311 at the p99. [The sinks' journal](early-transactions.md) has the options.
- **A recovery needs the store.** With one server of eleven throttling, recoveries took ten times as long. The status called one such task `running` for 31 s before its new keys were readable.
