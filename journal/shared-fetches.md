# Shared fetches under one memory budget

## Problem

Every reader had its own fetch, its own connection and 2 MB of read-ahead, and every request had a fixed deadline. All
figures here come from three cores of a busy machine, with a real broker.

| Case | f62751a | Now |
| --- | --- | --- |
| 500 partitions of 3.5 MB, uncompressed, on 3 workers of 512m | All three ran out of heap. | All 10M events were counted 25 s after the submission, over 36 connections in all. |
| 64 partitions with 200 MB, behind a proxy of 10 MB/s | A partition had no record after 40 s. | The test takes 27 s, with producing the backlog. |
| 128 partitions with `max.connections.per.ip=100` | The broker refused the machine's other clients. | At most 11 connections. |
| A connection that a write had left throttled | The next offset request waited for the throttle. | No wait. |
| 64 MB under a `consumer_byte_rate` of 1 MB/s | A partition had no record after 40 s. | 86 s, and a live reader beside it waited at most 0.73 s. |

## Connections

Each class of request may occupy a fixed number of connections to a broker. The connections themselves have no class,
so they stay few and warm, and requests can share whatever a broker accepts. A throttle suspends the whole class at that
broker, because its other connections would only exceed the quota further. A timeout counts from the last byte that moved.

## Three classes of input fetch

A single fetch for each broker was rejected on paper, for three reasons. Live records would travel behind megabytes of
backlog. A request names a partition once, but a backfill reads the same partition as its source. And a reader cannot join a
long poll that is in flight.

- **Live** readers share one long poll. Those that become ready meanwhile are fetched without waiting at the broker.
- A reader's first fetch after opening or falling behind is a **catch-up** fetch, so a recovery does not queue behind backlogs.
- **Backlog** fetches go to jobs in turn, and within a job to the reader that has waited longest.

Fetch sessions were not built. They shorten the requests, but the broker still reads every partition.

## Memory

Equal shares for readers do not work. Kafka sends whole batches, `kcat` writes batches of 1 MB, and 167 readers share 31 MB.
So readers take turns. A plain pool would deadlock: paused sources would hold it, while the backfill that they wait for
needs it. Fetched records can be fetched again, so a reader that has not polled for 500 ms loses its responses when another
reader of its job is blocked. What a paused task keeps is one batch, which shrinks to 4 KB and is copied out of its response.

Each job has an account for each class, which may hold twice the bytes that are still free. That needs no knowledge of
which jobs are busy, and leaves room for a newcomer.

## Consumer quotas

The broker averages over 11 s, and withholds a response that would exceed the quota. So an unpaced backlog takes the whole
window at once. `QuotaPacer` learns a pace from the first throttle. In the run above that cost a quarter of the quota,
mostly at the start.

## Wrong guesses

These were measured on the connector alone, against the commit before the change, with records of 175 bytes.

- **Full fetches of four partitions in one request.** Each must be copied out of the response, or one paused reader would
  retain all four. That raised the client thread's cost from 55 to 97 ns for each record. They now share a request only
  where the round trip takes 10 ms or more.
- **Jobs took turns only within one round.** A round mostly has one free connection, and that went to the reader that had waited longest.
  On 8 idle cores, a job of one partition needed 20.5 s for 5 MB beside one of 64 partitions. The turns now carry over between rounds.
- **One live round every 20 ms.** A record of one partition ends the long poll of all. At 100 records/s in 16 partitions,
  the median delay rose from 4 ms to between 15 and 18 ms. Sparse input now gets up to four rounds in an interval.

| Three runs or more | Before | Now |
| --- | --- | --- |
| p99 from producer to reader, at 20,000 records/s | 23.7 to 26.5 ms | 24.0 to 26.9 ms |
| The same at 100 records/s | 4.8 to 8.9 ms | 4.9 to 9.8 ms |
| A backlog in one partition | 6.1M to 9.0M records/s | 4.7M to 9.9M |
| A backlog in 16 partitions | 12.0M to 13.9M records/s | 6.9M to 9.2M |
| The client thread's cost in that backlog | 54 to 56 ns for each record | 66 to 77 ns |

The last two rows are a loss, probably because three requests in flight hide less of a busy broker's delay than sixteen.
It is about 1% of an event's [whole cost](cost-per-event.md).

In `bin/braid-benchmark throughput`, with 2 workers and 10M events, the difference was within the noise. Warm jobs read 0.86M
and 1.44M events/s before, and 1.07M and 1.35M now. With one partition, four warm jobs read 1.00M to 1.29M before, and 1.01M to 1.26M
now. The freshness benchmark saturated the three cores with both versions, so it gave no comparison.

## Large records and result scans

A paused source kept its last batch, which has at least one record. So hundreds of sources with records of 1 MB exceeded any budget.
Refusing further batches would let paused sources block the backfill that they wait for. Instead, a record that exceeds the reader's
share is a batch by itself, and is not decompressed before it is asked for. A source passes such a batch in the step that polls it, and
releases it. Batches that are read ahead for chunks count toward the area `decoding`, and a backfill keeps no large record while it waits.

A sink scanned all its partitions at once, with two responses for each. Each of those fetches now reserves its size first.

Two runs had 500 partitions on two workers of 512 MiB, of which one was killed a second after its first source ran. One backlog had 15M
uncompressed events of 170 bytes, and the other 20,000 records of 1 MB with zstd. They shared one VM of 8 cores. In both, the result topic was
exact about 12 s after the kill, the survivor stayed within its heap, and the job reported its lag during the recovery.
