# The cost of the changes since release 0.4.1

Each comparison ran on an otherwise idle virtual machine with 32 cores, with the two commits alternating three times. Times are in milliseconds.

## A small cluster

```sh
bin/braid-benchmark freshness --rate 500000 --warm-up 16s --steady 6s --window 3s --faults kill-worker --directory /dev/shm
bin/braid-benchmark throughput --events 20000000 --directory /dev/shm
```

| | d7ffb5e9 | 0602436a |
| --- | --- | --- |
| Cores in the steady phase | 4.48, 3.58, 3.25 | **5.43, 5.09, 5.87** |
| p99 over HTTP | 70, 38, 35 | 43, 38, 42 |
| p99 in the topic | 196, 145, 138 | 161, 153, 167 |
| A kill's worst event over HTTP | 221, 232, 240 | **242, 255, 262** |
| The same in the topic | 353, 339, 329 | **438, 406, 421** |
| Thousands of events for each CPU-second, warm | 332, 666, 502 | 476, 470, 461 |
| The same, cold | 239, 296, 228 | 263, 263, 226 |

All runs were exact. **Live input seemed to take 52% more CPU time, which [later runs](live-input-cost.md#the-reported-regression) did not reproduce.** The warm-up was short, so compilation and the first backups may be part of it. The compression of result topics
and the input positions are other candidates. None was measured alone. The backlog's figures are too noisy to show a change.

## 2,000 stub workers

```sh
bin/braid-benchmark stub-cluster --coordinators 3 --tls --window 5s --warm-up 10s
```

Each run was ended by a timeout that was too short, of 75 s for the older commit and 110 s for the newer. So **no run measured a coordinator's failover**. No phase was saturated. The stubs' own code differs between the commits.

| | 475af059 | 0602436a |
| --- | --- | --- |
| The job's start, in seconds | 17.3, 17.5, 18.7 | 16.0, 16.6, 15.8 |
| Lapsed leases | 0, 175, 0 | 0, 0, 0 |
| Peak load of the network thread, in percent | 68, 65, 67 | 41, 52, 47 |
| That of the control thread | 52, 61, 58 | 40, 46, 41 |
| That of the HTTP thread | 50, 52, 55 | 57, 59, 65 |
| The slowest status | Not reached | 184, 190, 142 |
| A lost rack is placed | Not reached | Not reached, 173, 133 |

So the thousands of lapses on four cores were mostly the benchmark's own saturation. The goal of at most 50% for each thread is missed.
