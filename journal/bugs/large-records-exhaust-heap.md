# Fetch responses above their request's limit are allocated without a bound

This bug is open. Topics with Kafka's default `max.message.bytes` are not affected.

**Found by.** An independent tester (a model).

**How it showed.** Two jobs that read uncompressed records of 15.8 MB, in 48 partitions on 6 brokers, ended a worker of 256 MiB.

**Cause.** A fetch reserves at most 1 MB for a partition, but Kafka returns a whole batch. The reservation is corrected only after the
response has arrived, and each broker has up to 8 connections for fetches.

**Test.** `reproductions/connectors/large-records-exhaust-heap` is expected to fail.

## The reverted fix

With commit 0a1e7dce, the client checked a response's size prefix before it allocated the buffer. It accepted a response above 2 MiB if that fitted the
`fetches` area, or if its jobs held no other. Otherwise it closed the connection, and the readers retried in ever smaller requests.
That fixed this bug, but an independent tester (a model) found three regressions, whose scripts remain in `reproductions/`.

| Script | Effect | Cause | Attempt |
| --- | --- | --- | --- |
| `connectors/large-record-starves-behind-backlog` | A record of 10 MB took 42 s beside a backlog in batches of 3 MB. | Smaller transfers always overtook the refused one. | With priority for a job's first refused reader, it took 0.5 s. |
| `kafka/refused-response-delays-other-job` | Another job's small events took 10 s. | Each reader of a refused live fetch needed a reservation in a full area. | With retries in the memory for live fetches, they took 0.9 s. |
| `kafka/refused-responses-exhaust-quota` | A burst within a `consumer_byte_rate` quota took 20 to 24 s. | By the code, the broker counts each refused response. | With the refused sizes recorded in `QuotaPacer`, it still took 16 s. |

The last regression follows from discarding responses, so the commit was reverted with its tests, and the attempts were not kept.

**Rejected designs.** Waiting at the socket discards nothing, but would occupy connections that other jobs need. Reserving the size of the last response does
not cover the first fetches, which all start together.
