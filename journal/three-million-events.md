# Three million events a second on large machines

## The question

The run with 2,000 workers can be afforded once. A cluster's start takes a minute for each 100 machines, and is paid, so that run should have about 250 machines of up to 8 cores, and not 836 small ones.
Nothing has run in that shape. Does one tunnel carry the packets of 12 workers, a source worker or a broker? How many cores and how much disk do Kafka, the producers, the verifiers and the source workers need at 3M events/s
and in a burst of 10M? Does a MinIO cluster work on separate machines? One machine with 32 cores cannot even write that load.

The smallest cluster that answers this has the full load, and the 272 workers from which on sources and rounds behave as they do among 2,000. It has 93 machines and 548 cores.

## The first run, on 96a3ac46

| Role | Machines and cores | Median and highest use at 3M events/s, in cores | Median and highest stolen time |
| --- | --- | --- | --- |
| Owners, 12 workers each | 20 with 8 | 2.3 and 3.1 for the JVMs, and 0.7 for the tunnel | 9 and 34% |
| Source workers | 32 with 4 | 0.69 and 0.93 | 5 and 63% |
| Brokers | 20 with 6 | 1.2 and 2.0, and 0.9 for the tunnel | 18 and 59% |
| MinIO | 4 with 4 | 1.4 for 350 requests a second | 12 and 34% |
| Producers, verifiers | 9 and 4 with 8 | 0.9 and 2.2 | 2 and 5% |

The job had 200 partitions and 5,174 tasks, and started in 10 s. The load was 3M events/s for 120 s. A machine with 12 workers was frozen at 35 s, and a source worker killed at 100 s.
**All 465M events were exact. P2 and P5 passed, and P3 and P4 failed.** The driver also reported P1, for seven tasks that were moving during its last listing ([changed checks](changed-checks.md#the-last-listing-of-scale-run)). It cost 59 core-hours.

- **The shape works.** No tunnel process took over 0.6 cores. Until the store failed, HTTP had a p99 of 420 to 530 ms off the faults' paths, also in the burst.
- **The burst reached only 7.5M events/s,** and lasted 25 s, because Kafka took no more. The input takes 56 bytes an event. The producers wrote 9,000 small batches a second, and now write 1,800.
- **The store was overloaded,** with 1,500 requests a second, and 5,500 at 91 s. Reads and writes of the cluster state timed out on all coordinators, so the frozen machine's tasks were placed after 4 s, and the source worker's after 12 s.
- **Then healthy workers were revoked,** because they "cannot reach the object store". They all used the slowest MinIO server. A fifth of all tasks restarted, and events were up to 30 s late.
- **The topic's p99 was 1.4 to 2 s,** and 5.5 s in the burst, with a median of 0.6 s. The hosts stole over half of the time of some brokers, for minutes.

I had expected the source workers to be the limit. They were nearly idle.

## The second run: 40,000 tasks and seeded state

Since the first run, the store has a budget, the cluster state one writer at a time, and the sinks append without transactions. Do those remove its failures? Can 16 MinIO servers take the seeding, the start and the
checkpoints of 39,000 owners, and how many minutes does the seeding take? Can one coordinator's tunnel carry the heartbeats of 2,000 workers? None of that has run on separate machines, and each could end the large run before its load.
The cluster has the full load, tasks and store, but 358 workers, on 111 machines with 588 cores.

It ran on 1c1f2767, and cost 136 core-hours. **It ended without a report, because the store collapsed.** The delays below were read from a heap dump of the driver, and include the faults' paths.

| Seconds | HTTP, p50 / p99 / max in ms | Seller topic |
| --- | --- | --- |
| 0 to 10, on cold JVMs | 342 / 1,503 / 2,527 | 577 / 2,979 / 3,728 |
| 10 to 20 | 312 / 545 / 1,067 | 463 / 1,159 / 1,529 |
| 50 to 60, in a burst of 9.3M events/s | 337 / 633 / 1,539 | 432 / 1,038 / 1,776 |
| 80 to 90, after the loss of 360 tasks with 20 MB each | 389 / 858 / 22,238 | 471 / 6,103 / 12,549 |

- No healthy worker was revoked. With larger input batches, 24 brokers with 4 cores took the burst. With appends, the topic followed HTTP by about 100 ms at the median, where it had been 300.
- An echo of 2,000 heartbeats every 250 ms had a p99 of 9 to 57 ms. At twice that rate it had 300 to 460 ms, so one tunnel has less than a factor of 2 to spare.
- **A MinIO cluster is as slow as its slowest server.** The host of one stole 60% of its time. Each listing asks all servers, and locks span several. Seeding 20 GB took 172 s, the start 107 s, and revocations 3 to 6 s.
  From about 90 s, 18,621 tasks could not checkpoint, and the requests rose from 750 to 6,400 a second. The cluster state could not be written for the last 150 s, so a killed source worker was never replaced.

I had taken more servers for more capacity. S3 partitions by prefix, and a request touches one partition. So `scale-run` now starts independent servers, and a router on each machine hashes the task's directory.
The cluster state has a server of its own. That is kinder to Braid than one S3 prefix would be, and the request rate must be compared with S3's limits separately.

## The third run: the store alone

Do independent servers carry the seeding, the start, several rounds of checkpoints and the recoveries of 40,000 tasks, and does the driver's report work at that size? The event rate does not matter for that.
So this run has 300,000 events/s, 262 workers and the full store, on 59 machines with 284 cores.

It ran on b5bef20d, and cost 41 core-hours. **The store was no limit any more.** Seeding took 40 s, the start 33 s, and a server used 0.3 cores. The requests stayed below 2,000 a second.
A lost machine's 490 tasks were placed 1.2 s after its last heartbeat, and a killed source worker's after 0.2 s. The worst events on their paths took 2.2 to 2.6 s. One healthy worker was revoked during the job's start.

P2 and P5 passed in the driver. The verifier did not finish, because one producer finds only 3,000 seeded keys a second, and I had asked it for 20,000.
**P3 failed, with up to 8.2 s.** 686 of its 720 probes above 2 s went to owners on one machine, whose host stole 60 to 69% of its time while it needed 36%. P4 failed for one planned move.

So a machine must need under a third of its cores to be safe on these hosts. The large run gets 13 workers for 8 cores in place of 16, and source workers get 8 cores.

## The fourth run: a slow broker

The run with 2,000 workers failed P3 for one source, most likely on its path to one broker. Sources now also fetch from a follower while the leader is overdue, which has run only against a proxy on one machine.
Does that keep P3 at the full load, through a burst, and while one real broker's packets are late or lost? Do the probes keep their rate? A failure here is ten times cheaper than in the large run. The cluster has the first run's shape.

It ran on 58830442 with 296 workers, on 97 machines with 524 cores, and cost 64 core-hours. The load had a burst of 9.5M events/s, a frozen machine and a killed source worker. **All 646M events were exact, and P2, P4 and P5 passed.**

| Off the faults' paths, in ms | Median | p99 | Worst |
| --- | --- | --- | --- |
| Over HTTP | 251 | 478 | 1,139 |
| Of that, the batch read that showed the probe | 100 | 260 | |
| The two topics | 288 and 316 | 1,223 and 1,527, and 564 to 871 in each 10 s outside the two periods below | 3,720 |

- **P3 held over HTTP,** also while one broker's packets were 150 ms late and 5% of them lost, for 25 s. Only eight times was a reader more than 1 s from its partition's end, and never by more than 1.1 s.
- **P3 failed in the topics, twice.** In the load's first second, three new sinks took up to 2.4 s. And two of the 20 timed partitions took up to 3.7 s during the slow broker, which probably led them. A transaction has no follower to turn to.
- The probes kept their rate, except that those for the slow broker were acknowledged up to 12 s late. `complete_through` was then 4 s old.
- A recorder ran, but its history was lost. It asked for each key's path in turn, and had not finished when the cluster was given back. It now asks for 16 at a time.

## The fifth run: transactions again

[Appends could not be fenced](idempotent-appends.md), so the sinks use transactions again, with fewer replication rounds than in the first run. That is about 4,000 transactions a second.
Can 24 brokers commit those within P3, in a burst too? The large run needs the answer to size Kafka. The cluster and the faults are those of the fourth run, without the slow broker.

It ran on 70aa5d25, and cost 54 core-hours. **All 495M events were exact, P2, P4 and P5 passed, and P3 failed in the topics,** 154 times among 51,686 timed rows.

| Off the faults' paths, in ms | Median | p99 | Worst |
| --- | --- | --- | --- |
| Over HTTP | 274 | 500 | 1,374 |
| The two topics | 376 | 1,827 and 1,545 | 5,575 |
| Kafka's acknowledgement of a probe, from its scheduled time | 80 | 2,357 | 4,142 |

**So 24 brokers with 4 cores are too few.** They were 39% idle on average, where they had been 49%, and the busiest 14%. A plain replicated write was as slow as a sink's transaction.
The hosts also stole more than in the fourth run, 13% against 9%, so the two runs do not isolate the cost of transactions. Five of the 20 timed sinks had nearly all late rows, and one of them for two minutes.
The recorder's job also failed only P3: 4,449 times in the topic, 15 times over HTTP, and 215 times for a `complete_through` of up to 2.4 s. The large run gets 32 brokers with 8 cores.
