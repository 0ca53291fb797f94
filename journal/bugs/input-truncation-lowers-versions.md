# An input truncation without evidence lowered versions silently

**This bug is partly fixed.**

**Found by.** The developers (models). `reproductions/known/input-truncation` shows it.

**How it showed.** The broker and all workers lost power, and Kafka lost half of the published events. All keys fell from version 100 to about
52, over HTTP and in the result topic, and the job was `running`.

**Cause.** Only running tasks and checkpoints [were evidence](../input-truncation.md). The restarted sink read the higher versions back, but
compared only the values.

**Fix.** A sink that is about to write a lower version than it has read back fails instead. `braid repair --accept-loss` stores a gap with
the cause `diverged`, and lets it continue. Records from before the job's start offsets are not compared.

**Test.** `TruncationScheduleTest.sinkWritesALowerVersionOnlyAfterTheLossIsAccepted`.

**Cost.** A scanned key takes 32 bytes instead of 24.

## Reads

HTTP reads still returned the lower rows, even while a sink or another owner's checkpoint was about to reveal the loss. Now, if a source and all its owners
recover after a leader change, the source first collects all cursors for up to 5 s. Each owner then withholds reads for up to 10 s, until its sinks have
compared its snapshot (`LostInputBarrier`). While the cluster state holds a sink's loss, those owners and all that start later answer no read.

**Test.** `TruncationScheduleTest.noReadReturnsALowerVersionThanTheResultTopicHas`, and
`TopicChangeTest.ownerPublishesNothingWhenAnotherOwnerSoonReturnsWithTheLostRecords`.

**Cost.** Such a recovery also waits for the sinks' first transactions. It takes up to 5 s longer if a receiver is down, and up to 10 s longer if a sink is.
Without those limits, one failed task would keep a whole job unavailable after an ordinary restart of Braid and Kafka.

## What remains

- Reads return the lower rows while the only task with evidence stays down beyond those limits.
- The sink notices nothing if no replayed key is below its version in the topic, as when new events have replaced the lost ones.
- The check is off for an owner while an accepted gap [may still lower its rows](accepted-gap-hides-later-loss.md).
- A key that has only lost events keeps its higher row in the topic until its next event, unless a sink has found the loss.

A complete fix needs a durable write before each publication, or a stop after every leader change during an outage, since a client cannot tell
a clean election from an unclean one. `TopicChangeTest.ownerPublishesNothingWhileOnlyTheCheckpointOfAnotherOwnerCoversTheLostRecords` is the
expected failure for the reads.
