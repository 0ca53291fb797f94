# Fetch responses above their request's limit were allocated without a bound

Topics with Kafka's default `max.message.bytes` were not affected.

**Found by.** An independent tester (a model).

**How it showed.** Two jobs that read uncompressed records of 15.8 MB, in 48 partitions on 6 brokers, ended a worker of 256 MiB.

**Cause.** A fetch reserves at most 1 MB for a partition, but Kafka returns a whole batch. The reservation is corrected only after the
response has arrived, and each broker has up to 8 connections for fetches.

**Fix.** `ResponseAdmission` leaves a response above 2 MiB in its socket while the `fetches` area and the other large responses in transit take twice that area's limit.
Nothing is discarded, so no quota is wasted. Waiting responses pass in their order, after those of live fetches, which carry all jobs' partitions. The wait counts as progress for
the request's timeout. Paused readers can hold the memory, so after a second they discard their responses, and the next response passes unless earlier ones are still in transit.

**Test.** `ResponseAdmissionTest` and `ClientThreadTest.largeResponsesWaitWhileTheMemoryIsExceeded`. `reproductions/connectors/large-records-exhaust-heap` and the three scripts below each passed
in one run. In those, the large record took 0.4 s, the other job's events up to 0.7 s, and the burst 0.5 s.

**Cost.** A waiting response occupies its connection, so beside such batches the other jobs' fetches can wait too. Fetches can take twice their area, plus one response.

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

**Rejected designs.** Waiting at the socket was first rejected, because it occupies connections that other jobs need. The priority of live fetches answers that. Reserving `max.message.bytes` for each
request would slow every topic with a high limit and small batches. Reserving the size of the last response does
not cover the first fetches, which all start together.
