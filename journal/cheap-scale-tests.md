# Testing scale cheaply

## The problem

A run of 272 workers on 166 machines was exact, and passed P1, P2, P4 and P5. Yet 972 of its 5,006 tasks restarted, where the faults had hit under 100. The check had
looked at a second job with 8 owners, and it excused every planned move. The run had almost no state, read through four workers, and left no profile of threads.
Anything that 2,000 workers cost the coordinators could be seen only with hundreds of machines.

All figures below are single runs on 4 cores of a shared machine, with JDK 17.

## A stub cluster

| Option | Result |
| --- | --- |
| 2,000 real workers | Not tried: an idle one has about 230 MB resident, so 460 GB. |
| The simulator | It counts messages, but has no sockets, TLS or threads, which are the cost. |
| Stubs that write heartbeats themselves | Not tried. They would be cheapest, but each change of a control message would break them. |
| The real `WorkerAgent`, `Transport` and `WorkerRoutes`, with stub tasks | Chosen. Only two handshake scopes, the subscription id and the status interval repeat the product. `ScaleRunIT` runs the benchmark. |

What went wrong:

- **Stubs first probed their links as real workers do.** With 272 workers, the job's start saturated the cores. A shared loop was 12.7 s late, 184 sessions were revoked, the source workers were
  relieved, and the job did not run within three minutes. A second attempt started in 11.7 s, and stayed saturated. Stubs now answer their own probes, step once for a batch of messages, and use only the first compiler. These three changes were not measured alone.
- **A lapsed lease need not be the coordinator's fault.** With only 40 workers, 15 leases lapsed during a saturated start. So each phase reports the longest delay of the stubs' own loops, and is marked if
  the cores or such a loop were saturated.
- In thread dumps during the start, the stubs' loops were in `ClusterState.applyChange`, `LinkMonitor` and socket writes. Every agent applies every change, which is tasks times workers. Sharing one state would need a change of the product.
- **The real workers were the only slow ones.** On one core, four of four runs with 32 workers failed: the source worker was relieved for its threads, and its source went to a stub. Stubs now report a lag of 110 ms, at which the coordinators relieve nobody for that. Four of four runs then passed.

| Size | Phase | Result |
| --- | --- | --- |
| 100 workers, 1,976 tasks, 2 source workers, MinIO | `idle`, not saturated | A real worker with 24 tasks took 0.052 cores, and a coordinator's network thread 10%. |
| | `rack-loss`, not saturated | 296 tasks were placed 220 ms after the kill, and fenced after 939 ms. |
| | `start`, `load`, `status`: **saturated** | The job ran after 5.3 s. All 3,662 checked keys were exact. |
| 272 workers, with link probes | `no-job`, not saturated | A coordinator's network thread took 22%. |
| 2,000 workers, with link probes | `no-job`: **saturated** | All became live, the stubs took 2.5 cores, and leases lapsed continually. The submission failed, because the coordinator was not ready. |

## Checking the main job's history

| Option | Result |
| --- | --- |
| Record the main job as the black box does | 70 MB a minute at 4,000 events/s would be about 500 GB for ten minutes at 3 million. |
| Add the black box's 48 columns to the main job | It would no longer be the main job. |
| Tracked keys in the main job, with one bit of `revenue_cents` for each event, checked on arrival | Chosen. It needs two words for each key, and one time for each tracked event. |

2,000 keys are active in each view. A lost machine with 40 of 39,000 owners so has about four of them, and a lost source has 40 in each view. The unique probes, which time P3, sample all pairs of a source and an owner.

The first version had one set of published events for each key. It reported 756 false violations of P2, because the topic may be behind HTTP. The topic now has its own set.

P4 needs to know where a task was when a fault hit. The black box lists the tasks four times a second, but one listing of 40,000 tasks costs a coordinator seconds. So the driver compares the epochs of two
listings, and lets only the status's recoveries explain them. A recovery that it misses makes the check fail, never pass.

## Seeding state

780 GB through Kafka would be 18 billion events. The large-state benchmark already wrote checkpoints directly, but it groups one population by owner in memory, and holds each task with a request of its own.
`seed` cancels the job once instead, and computes each owner's keys alone. Drawing keys until one hashes to the owner would take 19,500 hashes for each. MurmurHash2 is invertible, so the last four bytes
are solved for a hash that selects the owner, and about one solution in 50 is ASCII text. Two seeders wrote 5.1 million rows and 220 MB to MinIO in 5.1 s.

The first version took the sum's word from the stored row's width, which has one more word than the view's layout. The driver's read of a seeded row found that at once.

## Threads

Linux keeps 15 characters of a thread's name, and a node's threads start with its id, so `127.251.7.3-0-t` named two different threads. One `jcmd Thread.print` after the run gives the full
names without a safepoint during it. The samples stay in the data directory, so that the reports of 1,000 machines remain small.

## 2,000 stubs on four cores

The first version never completed at that size. These were the causes, in single runs on four cores that a CI run shared.

| Cause | Change |
| --- | --- |
| Each stub decoded and applied every state change, and sorted all sessions for each. | A loop decodes an update once, and `StateFilter` gives each agent only its part. |
| The first compiler has no AES intrinsics, and each message woke a loop. | Stubs use both compilers, and work in rounds of 5 ms. With the first change, 2,000 stubs with three coordinators and TLS took 1.4 cores, down from 2.5. |
| With TLS, the coordinators' polls of all workers timed out and dialed again, until a stub process ran out of heap. | One coordinator and no TLS are the defaults. The stubs then take 0.7 cores. |
| Encoding the filtered update again made 2,000 agents parse the job's JSON. Their loop was 3.3 s late, leases lapsed, and the few workers with a lease got 997 tasks each. | Agents take decoded messages. The delay fell to 1.1 s. |

In two runs with 40,109 tasks, the coordinator's network thread took 31 to 43% when idle, and up to 76% in a second of the start. The job ran after 18 and 21 s. A status took 0.8 to 11 s. In the better run a lost rack was
placed after 441 ms. Leases lapsed during both starts. All these phases except the idle one were saturated, so the figures are upper bounds.

## A store and verifiers for 3 million events a second

A proxy that shards keys over separate MinIO servers would have to merge listings, so the servers form one cluster, with erasure sets of two and no parity. In a container, MinIO refuses loopback addresses
for that, so `ScaleRunIT` has one server. Four servers, two verifiers, two seeders and two replacements passed P1 to P5 on the addresses of a network namespace, at 5,000 events/s.

Each verifier generates the whole input and keeps the keys of its partitions. A seeded key starts with an invertible hash of its row, so a verifier finds a key's update without a table.

## The stub cluster with the coordinators' control thread

One run of `stub-cluster --window 10s --warm-up 15s` on four cores of its own, with 2,000 workers and 40,109 tasks. The checkpoint records, which start after a minute, were mostly outside it.

| Phase | Result |
| --- | --- |
| `start`, saturated for 7 s | 22.6 s, 6,045 lapsed leases with stubs up to 546 ms late, and no restart. The busiest coordinator thread peaked at 47%. |
| `idle` | The coordinator's network thread took 26%, and its control thread 11%. A real worker with 24 tasks took 0.039 cores. |
| `status`, saturated | A status took 0.9 to 1.4 s, and a complete listing 1.0 to 2.2 s. |
| `rack-loss`, saturated for 1 s | 304 tasks were placed after 189 ms and fenced after 922 ms. 1,501 leases lapsed, with stubs up to 493 ms late. |
