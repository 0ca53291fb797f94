# 272 workers on 166 machines

## The question

Release 0.4.1 was exact on this cluster, but events off the failed paths took up to 14.9 s, and 972 of 5,006 tasks restarted. Its small machines were 84 to 100% busy, partly with
the kernel's and the tunnel's work for each packet.

Do P1 to P5 hold there now? One machine cannot tell. Its loopback has no cost for packets that is comparable, its 32 cores cannot give 272 JVMs, six brokers and the load unsaturated cores,
and its stub workers apply no delta. The cluster keeps the earlier shape, so that the figures can be compared.

## The setup

The shape is the first in [the manual](../docs/scale-runs.md#two-large-runs), with TLS, on JDK 25 with its class cache, and with the black-box recorder on the verifier's machine. The machines are virtual.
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
