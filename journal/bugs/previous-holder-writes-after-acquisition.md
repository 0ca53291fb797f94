# A claim's previous holder wrote rows after the acquisition

**Found by.** The developers (models), from the design of the [claim's barrier](take-over-by-lagging-copy.md). A developer (a model) then reproduced it.

**How it showed.** The original's coordinator could not reach Kafka, but its worker could. A copy took over, and its worker was paused meanwhile. The original
published 200,000 later events, so the copy's rows had lower versions. All four of its sink tasks failed, reported lost input and advised `--accept-loss`
(`reproductions/upgrade/previous-holder-writes-after-acquisition`). That check compares only the keys that a sink scans, so versions could also have fallen.

**Cause.** The coordinator read the barrier's offsets before any sink task had fenced the previous holder's producers.

**Fix.** The coordinator takes the generation's lock, fences the producers of all the sink's tasks (`SinkFence`), and only then reads the offsets. The lock denies the
previous holder new producers. The fence uses the sinks' own initialization, because the admin client would wait for ever for a [stuck id](transaction-log-loss-blocks-sink.md).
After a permanent failure, such as a deleted topic, the acquisition goes on, so that the sink task can report that cause.
A later review of the code found no lower version behind that. A deleted, recreated or enlarged topic, a replaced cluster and eight stuck ids all fail the acquirer's sinks too,
and a repair accepts only an unused new topic. What remains is a denial of the topic for 2 s that only the coordinator gets, while the previous holder still writes. That was not reproduced.

A check of the lock before each commit would also be correct, but would make every transaction depend on a second partition of Kafka's transaction log.

**Test.** `ClaimHolderIT`, `TransactionLogLossIT.coordinatorFencesAWriterThatHasReplacedAStuckId`, and the script. Only the script covers the order in `TopicClaimKeeper`.

**Cost.** An acquisition that needs a barrier now waits until all result partitions and the sinks' transaction coordinators answer. Sink tasks of the same cluster that
outlived its coordinators initialize once more, if another one has restarted.
