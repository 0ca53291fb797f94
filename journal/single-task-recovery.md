# Recovering one task alone, exactly

## The problem

A keyed job is an all-to-all shuffle. If one receiver restarts alone, its senders must send again
what it lost, and it must drop what it already has. If one sender restarts alone, its receivers
must recognize what they have already applied. Both need record number `n` to mean the same before
and after a restart. A counter of sent records does not: timers cut batches elsewhere, inputs
interleave differently, and a load-based router chooses differently.

## What others do

Read: abstracts, project pages, published notes and Flink's documentation, not the full papers. The
Flink times come from runs of Flink 2.2.1 on this job, made before this code was written.

| System | Approach | Why not here |
| --- | --- | --- |
| Flink's failover regions | Restarts the tasks that are connected by pipelined exchanges. | A `keyBy` makes the job one region. One killed TaskManager restarted all 16 tasks, and the worst event took 7.0 to 8.4 s tuned, and 28 s by default. |
| StreamShield (ByteDance, arXiv 2602.03189) | Restarts one task without its neighbours. Its WeakHash maps a key to a bounded set of tasks. | Its single-task recovery accepts lost records (known to us at second hand). The bounded candidate set is kept. |
| Clonos (SIGMOD 2021) | Logs every nondeterministic choice causally, and switches to passive standbys. | It supports arbitrary operators, which Braid does not need. Standbys would hold 30 TB twice. |
| MillWheel (2013) | Gives each record an id, stores output with the state change before it sends, and looks ids up behind a Bloom filter. | It puts a storage write on every event's path, and a storage outage would stop healthy keys. |
| StreamScope (NSDI 2016) | Numbers each stream's events, and recovers a vertex by deterministic recomputation (from memory of the paper; only its abstract was at hand). | Closest to Braid. A vertex with several inputs needs a deterministic merge order, so one silent input stalls it. |

## The choice

Restrict the operators, and the history is not needed. Aggregates are associative and commutative,
so inputs need no order among them. The Kafka offset then serves as the sequence number of deltas,
provided that routing is a pure function of the partition (R1). Downstream of the first state, whole
values with versions replace each other, which is idempotent.

The price: no joins, no order-dependent functions, and decoding is frozen as a stored format.

## Publishing from memory

Publishing only what is checkpointed would need about two checkpoints a second for each task to
reach even 1 s of freshness: 80,000 PUTs/s at 40,000 tasks, against about 1,000 with lazy
checkpoints. So a task publishes from memory, and its successor must get past everything that it
could have published. That is the lease (R5, R6) and the barrier (R7). [publishing.md](publishing.md)
measures the two against each other.

## Decisions made while designing the data plane

- **One lease check for each step.** A check in each task at each send would be five sites to get
  right. All messages already wait in one outbox to be batched, so the host checks once before it
  flushes, and otherwise drops them. Dropping is always safe.
- **The subscription id is the nonce.** R7 needs heads that were asked for after the fence. A task
  opens new subscriptions at that moment, so a separate head request and nonce would repeat it.
- **One idempotent status message** is subscription, credit, acknowledgement and retry. The first
  sketch retried with a new subscription id, which never completes while the round trip exceeds the
  retry interval.
- **Each frame has its own offset range.** A shared range with a list of the receivers for which it
  is complete saves about 4 bytes a frame, but a receiver that is wrongly on that list loses
  events silently. The common fields are still written once for each packet.
- **The older of two checkpoints is acknowledged.** Acknowledging the newest halves the buffer, but
  a fallback from a corrupt checkpoint would then need hot sets that the source has discarded, and
  a second way to derive them.
- **Only aggregate tasks count for pacing (R4), and one that keeps up counts without being heard.**
  Counting every receiver that was heard lately fails twice. Idle partial tasks are a majority in a
  small job, so the source would never pause. And at a low rate healthy receivers send a status
  less often than every 500 ms, so a recovering minority would be the only ones heard, and would
  pause the source.
- **Owners keep no waiting reads.** They answer `unavailable` at once and the asking loop repeats
  the query after 2 to 20 ms. Parking reads would save that delay, but needs timeouts, bounds and
  a hand-over in every owner.
