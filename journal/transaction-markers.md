# Lost transaction markers, the last epoch, and quotas

## Problem

The result writer trusted three things that real brokers do not guarantee.

1. **That an ended transaction gets its markers.** In Kafka 4.3 and 4.4, the coordinator takes a partition without a leader for a
   deleted one, and skips its marker (KAFKA-20734). The transaction then stays open in that partition. Consumers stop before it,
   and so did the sink's scan, through every restart.
2. **That any open transaction can be aborted.** Kafka 4.0.0 raises the epoch twice for that, which overflows at epoch 32,766
   (KAFKA-19367). Before 4.3, a timeout at that epoch has a similar fault (KAFKA-20090). At ten commits a second, each sink task
   passes that epoch every 55 minutes.
3. **That 16 MB can be uploaded within the transaction timeout of 30 s.** Under a `producer_byte_rate` quota they cannot, and the
   next attempt was as large.

`LostMarkerIT` and `ResultWriterLimitsIT` showed all three in the old writer.

## Lost markers

A marker ends whichever transaction its producer id has open in the partition. So any later marker frees the partition.

| Option | Verdict |
| --- | --- |
| Abort with `WriteTxnMarkers`, as `kafka-transactions.sh` does | Needs a cluster permission, and erases rows that an earlier release has confirmed. |
| Use a transaction only to fence, and write rows idempotently | Fewer requests, but a new producer id would not fence the old one, so ids would have to be stored and renewed. Not built. |
| Commit an empty transaction if the stable offset is below the end | A leader that wakes from a pause can append a verified request after that comparison. |
| **Commit an empty transaction at every initialization** | Chosen. It costs three requests for each recovery. |

The commit also exposes the records of a transaction that lost its *abort* marker. They are valid rows, and a prefix of each
partition's share, so the sink only has to find them. That is why the end offsets for the scan are those of the repair's markers.

A writer that dies during its repair leaves a transaction that Kafka aborts. So a commit counts only once the writer has read its
marker back and the stable offset has passed it. The stable offset alone is not enough, because that abort moves it too.
`specs/markers.pml` checks these rules.

A `read_committed` fetch looked like the natural way to wait, but the broker answers one at once if its offset lies above the stable
offset. The reader therefore polls with `read_uncommitted`, and takes the stable offset from the response.

Empty partitions get no marker, since a submission takes any end offset above 0 for a used topic. There the writer checks instead
that its first record gets offset 0.

## The last epoch

Only the same producer id can repair a partition, so the id must not change while a marker may be missing. The writer puts no rows
into the last 32 epochs. After a verified commit it skips them with `InitProducerId` requests that name its own epoch, which cannot
fence a successor. The 32 epochs are the reserve for about ten interrupted repairs. To save them, a repeated initialization first
checks that all leaders answer.

## Quotas

The first idea was to let the sink task choose smaller transactions. But one frame can be several megabytes of JSON, and only the
connector sees throttles. Since the repair had already made batches non-atomic, the writer splits them itself. It commits after the
first throttled response, or after 5 s. From then on a transaction is one request, so it begins only when the throttle has ended, and
its timeout cannot expire in a queue. Its size halves with each throttle, down to 16 KB, and grows by a quarter without one.

## Single runs on real processes

Each had one worker of 512 MiB, on a busy machine.

| Run | Second release | Now |
| --- | --- | --- |
| Two brokers and 1M events. The results' only replica is paused for 35 s in mid-transaction. | The topic stayed at 411,601, and the job said `running`. | 1,000,000, with strictly rising versions |
| A quota of 200 KB/s, and 2M events | Three transactions failed, and a job without a sink was up to 9 s stale. | None failed, and that job was under 2 s stale. The topic was exact after about 70 s. |
| Kafka 4.0.0, with one sink task starting at epoch 32,700 | Not run | The producer id changed without a failure, and the topic was exact. |
