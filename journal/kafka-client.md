# Requests on kafka-clients' network client, instead of its consumer and producer

## Problem

The connector must never deliver a record of a recreated topic, must notice every missing offset, must ask chosen
brokers for their leader epoch ([end offsets](kafka-end-offsets.md)), and must open a reader or a writer within a
recovery budget of 0.5 s. Work for each record limits events per CPU-second.

## Options

| | `KafkaConsumer` and `KafkaProducer` | `NetworkClient` with Kafka's request and batch classes |
| --- | --- | --- |
| Recreated topic | The consumer follows the name to the new topic. | A fetch names the job's topic id. |
| Compaction | A gap looks like a marker or an aborted record. | Raw batches are contiguous unless records were removed. |
| A chosen broker | Not possible. | Any request can go to any broker. |
| Opening a reader | A new client, or a pooled one whose long poll may be in flight. | A request on an idle connection. |
| Threads | One for each reader and each producer. | Three for each worker. |
| For each input record | Several objects. | Four array entries that point into the response. |
| API stability | Public. | Internal: an upgrade of kafka-clients can break the build. |

The first three rows are about correctness, and decided it. The stock clients were not built as a connector, and no
speed comparison has been run.

Kafka's classes still do the framing, version negotiation, TLS and SASL, checksums, decompression and batch encoding.
Braid's own protocol code is the record parser, the filter for aborted transactions, and the sequence `InitProducerId`,
`Produce`, `EndTxn`. That sequence is short for two reasons. With `transaction.version=2` the leader adds a partition
to the transaction by itself, and each commit raises the producer epoch, so sequence numbers restart at zero. And R10
discards everything after an error, so the writer needs no abort and no recovery states. The tests compare both
directions with the stock clients.

## Details

- **A connection and a fetch for each partition** was the first design, so that no reader waited for another's long poll.
  It failed with many partitions, and [shared fetches](shared-fetches.md) replaced it.
- **Decoding on the event loop.** The client thread verifies checksums and batch headers. The reader's thread
  decompresses and indexes, so read-ahead stays compressed and that work scales with the loops.
- **Retry delays grow with the time already spent,** from 1 ms. `InitProducerId` answers `CONCURRENT_TRANSACTIONS`
  until the predecessor's markers are written, and a fixed back-off would be added to every sink recovery. For the same
  reason, its success shows that the end offset lies after those markers.
- **Truncation.** Each fetch carries the leader epoch of the last batch read. The test that kills the broker, cuts its
  segment and writes new records at the same offsets stops the reader before it delivers one of them.

## What failed

An exception inside `NetworkClient.poll`, such as a response that cannot be parsed, discards the other responses of that
poll without calling their handlers. The first version only logged it, which would have left requests pending forever.
The pool now fails every request in progress and reconnects.

## Checked once, outside the test suite

- A producer's epoch runs out after 32,767 commits, which is about 55 minutes at ten commits a second. In 33,000
  back-to-back commits of one record, Kafka changed the producer id once, no commit failed, and its own consumer read
  every record once. They took 115 s against one local broker on a busy machine, or roughly 3.5 ms each.
- On a topic that Kafka had really compacted, scans up to every offset completed, a full scan matched Kafka's consumer,
  and an input reader stopped with the message about missing records.
