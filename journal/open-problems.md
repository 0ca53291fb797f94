# Open problems

This page lists every known fault and unexplained failure until it is fixed.

## Decoding

## Input rules and hot keys

## Jobs and clusters

## Sinks

## Result topics and status

- A copy of a store under the same URI, or of an earlier release's store whose original is idle, is detected only once the sinks fence
  each other. Until then both write, so a key's versions can fall, and its last row can be an old one ([copied stores](copied-stores.md)).
- A sink cannot end a transaction of another producer id: a foreign one, or its own after Kafka has expired the transactional id. That
  takes `kafka-transactions.sh abort`.
- Rows that a result topic's retention has already deleted are not written again until the topic is deleted and repaired.

## Windows, repairs and the simulation

## Kafka input

## Memory

- A worker of 256 MiB with 40 tasks and keys of 16 KiB runs out of heap.

## State store

## Failover

- The black-box scenarios `racks-lost`, `workers-added-and-drained` and `large-state` failed P3 on f62751a with seed 7301. The cause is not known.
- Workers that lose their links to the other workers, but still reach the coordinators, delay keys for the whole length of the cut.
- A worker with 200 ms of delay and 2% packet loss keeps its tasks, and reads are up to 5.7 s stale.
- Workers that are starved of CPU report Kafka as unreachable, and healthy ones are revoked for it.
- A key that was never split waits for an empty partial task, or for a source, that is down during its owner's recovery.

## Scale

- Every run on 64 or more workers failed P3 ([many machines](many-machines.md)).
