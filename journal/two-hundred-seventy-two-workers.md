# 272 workers on real machines

## The question

Release 0.4.1 was exact on this cluster, but events off the failed paths took up to 14.9 s, and 972 of 5,006 tasks restarted. Its small machines were 84 to 100% busy, partly with
the kernel's and the tunnel's work for each packet.

Do P1 to P5 hold there now? One machine cannot tell. Its loopback has no cost for packets that is comparable, its 32 cores cannot give 272 JVMs, six brokers and the load unsaturated cores,
and its stub workers apply no delta. The cluster keeps the earlier shape, so that the figures can be compared.

## The setup

There were 120 machines with one core and two workers, 32 source workers with two cores, and six brokers and three coordinators with four. The runs had TLS, JDK 25 with its class cache, and the black-box recorder on the verifier's machine. The machines are virtual.
Their traffic goes through tunnels that use their own cores, and their processors differ by up to a factor of 2. Each figure is from a single run.

The load was 230,000 events/s for 150 s. An owners' machine was killed at 35 s, another frozen at 60 s, and a source worker killed at 85 s. Each was replaced after 15 s. The hot key's owner was held from 110 s for 20 s.

## Run 1, on 628ccbbd

It had flushes of 250 ms, socket rounds, read relays, hashed checkpoint phases and grouped owners. **P1, P2 and P5 passed on 34.95M events, and P3 and P4 failed.** The recorder had not ended when the logs were collected.

| | Release 0.4.1 | Run 1 |
| --- | --- | --- |
| Worst event off the failed paths, HTTP / topic | 14.9 / 11.6 s | 54.8 / 25.6 s |
| Median off those paths, HTTP / topics | | 0.31 / 1.7 and 2.2 s |
| Tasks that restarted without a fault | about 870 | 73 |
| Healthy workers that were revoked | 1 | 2 |
| Cores of a worker's JVM, idle / loaded | 0.10 / 0.25 | 0.10 / 0.21 |
| Packets a second from a worker, idle / loaded | 800 to 1,300 loaded | 145 / 580 to 740 |

The first row is not comparable, because the earlier check excused every planned move and sampled another job.

The median small machine was 82% busy, of which 16 points were stolen, and 25 of the 120 were 98% busy or more. Its two JVMs took 0.10 cores for tasks, 0.10 for sockets, 0.095 for compilation and
0.024 for heartbeats. The six brokers were 52 to 68% busy, and each sent 36,000 segments a second. The slowest events went to machines that had received the tasks of lost workers.
A local measurement had predicted a p99 of 450 ms, but its owners had only four senders, and loopback has no tunnel.

Profiles and counts by connection were recorded too, but exceeded the size limit of the download, which I noticed only after the machines were gone.

## Run 2, on e7a5ac7c

49 of the 54 machines with a sink had been saturated, and 4 of the 66 others. Each owner had fed 17 sink tasks. Sinks now run on the source workers, each owner feeds one, and sources fetch and ping less often.
Writes of the cluster state had taken 5 to 25 s on two MinIO servers, so this run has one server with their 8 cores. The question is whether that frees the small machines enough for P3 and P4.

**P1 to P5 passed,** on the main job's own history of 34.95M events and in the black-box check of the second job. The job started in 21 s.

| | Run 1 | Run 2 |
| --- | --- | --- |
| Off the failed paths, median, HTTP / topics | 309 / 1,725 and 2,186 ms | 260 / 344 ms |
| The same, p99 | 6,170 / 13,780 ms | 423 / 732 ms |
| The same, worst event | 54.8 / 25.6 s | 1.34 / 1.42 s |
| Worst probe on the path of the owners' kill, the freeze and the source worker's kill, over HTTP | 8.3, 17.5, 21.3 s | 0.84, 1.46, 0.92 s |
| Tasks that moved without a fault, and healthy workers that were revoked | 73, 2 | 0, 0 |
| Cores of a small machine's two JVMs | 0.365 | 0.251 |
| A small machine's TCP segments a second, with the tunnel's | 7,314 | 3,230 |
| The median small machine's user and kernel time | 66% | 41% |
| Its stolen time | **16%** | **2%** |

**The hosts were much quieter in run 2,** so the changes alone do not explain the difference. The driver's reads changed too: in run 1 it polled only with a timeout of 100 ms, which a slow owner never met, and
that probably caused the delays of 25 to 55 s. No change was measured alone on these machines. The topic's figures come from two partitions of each topic.

66 tasks moved to replacements, which the check allows. The recoveries' "placed after" includes those moves, and so says little.

### What it means for 2,000 workers

These are counts from run 2, and the conclusions are extrapolated.

- An owner's worker gets 180 data segments a second from 32 source workers, and sends them 62. With 100 source workers that would triple, so their number must stay low.
- A source worker takes 0.37 cores for 7,200 events/s and 240 owners' workers, to which it sends 1,260 segments a second.
- A coordinator's network thread takes 0.165 cores for 1,800 heartbeats a second. At 2,000 workers it would saturate on these machines, unless heartbeats get rarer or more threads.
- A broker is 53% busy. It sends 6,000 segments a second to other brokers, and 1,500 to source workers, so replication dominates, probably that of transactions' markers and states.
- The store got 300 to 450 requests a second, but about 1,500 from 40 to 55 s after the load's start. That is above three times the mean, and would exceed one prefix at 40,000 tasks.
- Every owner's worker still holds 18 idle connections to the brokers.

## Run 3, on 4e24a3d3

Since run 2, the socket rounds have doubled to 50 ms. Run 2 also had almost no state, and lost only single machines. The question is whether the promises still hold with seeded state, and through the other faults of the
large run: a rack, a coordinator, a broker, a silent source worker and a hot key's partial task. Seeding has never run on separate machines, and the large run can be afforded only once.

### Seeding failed

Seeding first cancels the job. All 5,002 tasks then wrote their final checkpoints and backups at once. MinIO had 3,800 connections and over 70% of its 8 cores busy or stolen, and reads and writes of the cluster state timed out.
After 76 s, 2,140 tasks still waited for a checkpoint, and the command had given up with "the object store is unreachable". I did not wait to see whether it would end. A stop needs a budget for the job, as
periodic checkpoints have. The machines were then restarted, and the faults ran without state.

### The faults

A rack of 10 workers was frozen at 25 s, a coordinator killed at 60 s, a source worker frozen at 85 s, the hot key's partial task restarted at 110 s, and a broker killed at 125 s. Machines were replaced after 15 s.
**P1, P2 and P5 passed. P3 failed for 64 probes, and P4 for 76 tasks.** No healthy worker was revoked during the load.

| | Run 2 | Run 3 |
| --- | --- | --- |
| Off the failed paths, median, HTTP / topics | 260 / 344 ms | 389 / 522 and 603 ms |
| Steady p99 over HTTP | 450 ms | 631 ms |
| Worst event off those paths | 1.34 / 1.42 s | 8.4 / 4.8 s |
| Cores of a small machine's two JVMs | 0.251 | 0.221 |
| Small machines that were at least 80% busy, with stolen time | 1 | 4 |

- **With rounds of 50 ms, the CPU time was 12% lower and the median 130 ms higher,** and the p99 missed the target of 500 ms. The hosts and the faults differed too. The rounds are 25 ms again. The local measurement had predicted a p99 of 430 ms.
- The slowest events passed machines from which the host stole 24 to 50% of the time. Two workers on one of them were relieved, at 11 s and at 106 s, which moved about 40 tasks.
- Another such machine's worker was revoked during the job's start, and later got tasks back as an underloaded worker. Two of those took 4.6 and 8.7 s from their assignment to their first row, with 2 KB of state.
  A planned move should not stop its task before the destination is ready, and a saturated machine should be no destination.
- While the broker was down, rows took up to 11.9 s in the topic, which the check excuses.

So the pass of run 2 depended on quiet hosts. The three runs took 127 core-hours.
