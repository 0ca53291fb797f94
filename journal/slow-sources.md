# Slow sources

## The problem

[With 2,001 workers](two-thousand-workers.md#why-p3-failed), 129 of the 200 probes above 2.3 s came through one source, which lagged by up to 160,000 offsets and 11 s. Most others passed a source worker
whose host stole 44 to 60% of its time. The run's logs are gone, so **the two causes below fit its figures, but are not proved.** All measurements here ran on four cores of a busy machine.

## Wrong guesses

| Guess | Evidence against it |
| --- | --- |
| That source had the hottest seller's partition. | The producers give each batch a random partition. All had 15,000 events/s, or 0.84 MB/s. |
| Its broker was slow. | Each broker led seven partitions, and only one was late. The path from one worker to one broker, however, mostly carries one partition. |
| Stolen time makes the one network thread a limit. | That thread takes 17% of a core at twice the load. See the next table. |

`stub-cluster --source-threads 8 --partitions 5 --rate 150000 --pause-cycles ...` stops the source worker for 60% of each cycle. A patch outside the repository kept the five sources on it.
The real nodes had a higher priority than the stubs, as a machine with idle cores would give them. The phases of one run took 15 s each, without TLS.

| Cycle | None | 50 ms | 250 ms, twice | 750 ms |
| --- | --- | --- | --- | --- |
| Median and worst probe, ms | 228, 406 | 364, 846 | 401, 778 and 390, 774 | 655, 1,349 |

Without that priority the cores were saturated, and the worst probes took 1.4 to 3.1 s. In a later run with it, the first stopped phase after a cold start reached 2.2 s.

## One fetch in flight

A reader had one fetch of 1 MB in flight, with a timeout of 5 s. At the burst's rate, 160,000 offsets are 5.3 s, and 11 s are two timeouts.

| Option | Assessment |
| --- | --- |
| A shorter timeout | A retry takes the same path, and a slow transfer never times out. Not built. |
| Several ranges of one partition at once | The slowest range still blocks the others. Not built. |
| Move the source | It takes seconds, and the cause need not be the worker. Not built. |
| Stay with a follower for a while | A follower that is cut off [looks idle](follower-fetches.md). Not built. |
| Also ask a follower while the leader is overdue (`HedgedFetcher`) | Chosen. The leader always has a request, and it alone reports errors and losses. |
| Larger fetches while the partition gains on the reader (`FetchSize`) | Chosen, for a round trip that is long to all brokers. A backlog that shrinks keeps 1 MB. |

One reader read one partition with three replicas, through a proxy for each broker. Each fault lasted 10 s at a fixed input rate. These are the worst delays from acknowledgement to reader, in ms, of three runs of each version.
The first pair ran beside tests.

| Case | Before | After | Bytes fetched after, for each byte of input |
| --- | --- | --- | --- |
| No fault, 2 MB/s | 63, 54, 56 | 67, 53, 56 | 1.01 |
| Two fetches in a row stall | 11,041, 11,055, 11,020 | 895, 893, 911 | 1.05 |
| Each request to the leader waits 700 ms | 3,735, 3,740, 3,805 | 1,421, 809, 806 | 1.53 to 1.59 |
| The leader's link carries half of the input rate | 5,612, 5,635, 5,586 | 1,390, 1,483, 1,450 | 1.21 |
| All requests wait 50 ms, at 42 MB/s | 6,964, 6,443, 6,201 | 97, 176, 176 | 1.01 |

The last row is the gain of larger fetches alone, and the second that of followers alone. The rows between have both. When all three brokers were 400 ms slow, no byte was fetched twice.
The 1,421 ms are of a first version, which allowed a request its long poll although a follower had already sent its records.

## A machine that cannot send its segments

A source worker sends 8,000 TCP segments a second for its batches, and gets as many acknowledgements. The two processes of its machine's tunnel took 0.74 cores. If they share that evenly, a machine that keeps 40% of its time is at their limit.
TCP does not slow down 2,000 connections with one segment each, so the queue grows without bound.

Now a source worker whose median round trip to its peers reaches 250 ms holds its packets for 300 ms. Two batches then share a segment. The kernel here has no queueing disciplines, so a patch outside the repository
limited the worker's writes in a FIFO queue, while it was stopped for 60 ms in every 100. The phases took 12 to 15 s, and **the threshold was then 150 ms.**

| Writes a second | Without the response: median and worst probe, ms | With it |
| --- | --- | --- |
| No limit | 362, 894 | 533, 1,150 |
| 6,000 | 4,025, 5,152 and 2,081, 3,589. Both times the worker was then relieved. | 675, 1,449; 665, 1,377 and 668, 1,775 |
| 5,000 | Not run | 715, 1,390 |

Only the last of the three at 6,000 and that at 5,000 began with the response off. The first row shows that stolen time alone reached 150 ms, because an echo waits behind a batch's 2,000 writes. So the threshold is now 250 ms, which was not measured again.
During the response, `complete_through` was up to 2.7 s old, against 4.4 to 5.9 s without it.

A quick move of the sources was not built. It stops 2.5% of all events for over a second, and the relief after 10 s remains for a worker that the response does not help.

## Full batches

A batch was sent before its tick once it had 16,384 deltas or 400 KB, which a partition reaches at about 80,000 events/s, or after any delay. Each such batch costs a segment to every worker.
In a large job, those limits now grow with the heap, up to eightfold. These are single runs on saturated cores, with heaps of 3 and 9 GB:

| Input | Segments a second with the old limits | With larger batches |
| --- | --- | --- |
| Two partitions of 80,000 events/s | 9,116 | 8,625 |
| One of 150,000 | 12,785 | 8,248 |

## The late revocations

A silent rack's machines were revoked after 1.4, 2.1 and 3.8 s. At 2,000 workers, the [timeouts](../docs/coordination.md#a-silent-worker) of a regular, a contended and a starved worker are 1.2, 1.95 and 3.75 s. So I take two of the five for contended and starved.
Those longer timeouts allow for a stall of one machine. Once most of a rack has been revoked for a silence that began at the same time, the rest now gets the shortest timeout. In `SilentWorkerTest` such a rack's tasks run after under 1.3 s.

## What remains

- **The p99 of 500 ms.** A flush interval of 125 ms would save about 150 ms by arithmetic, but doubles the segments of the source workers, which are their machines' limit. More network threads would not widen a tunnel.
  With 296 real workers, a read of about 300 keys took 100 ms at the median and 260 ms at p99, and the time before it 135 and 312 ms. Such a read waits for the longest round at four hops, and for the slowest machine up to 200 ms.
  Shorter rounds on the reading worker would save 10 to 19 ms. None of this was built.
- **Only records come from followers.** End offsets, and the check of the last batch after a start or a pause of 2 s, need the leader. So `complete_through` still ages with a slow leader. The simulation has no followers.
- **A kill at peak load** still takes 0.88 s. It needs eight idle cores to measure, and was not examined. At 2M events/s, the least interval of 1 s between checkpoints leaves each lost source up to 250,000 records to decode again.
