# An input truncation without evidence lowered versions silently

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

## What those fixes left

- Reads return the lower rows while the only task with evidence stays down beyond those limits.
- The sink notices nothing if no replayed key is below its version in the topic, as when new events have replaced the lost ones.
- The check is off for an owner while an accepted gap [may still lower its rows](accepted-gap-hides-later-loss.md).
- A key that has only lost events keeps its higher row in the topic until its next event, unless a sink has found the loss.

A complete fix needs a durable write before each publication, or a stop after every leader change during an outage, since a client cannot tell
a clean election from an unclean one.

## Unclean elections

Only the manual forbade them. A submission now refuses an input or result topic with `unclean.leader.election.enable=true`, and creates result topics without it.
A stored job on such an input topic is `degraded`. Its restarted source waits for every cursor, and its owners for every sink, without a timeout.

**Test.** `TopicChangeTest.ownerPublishesNothingWhileOnlyTheCheckpointOfAnotherOwnerCoversTheLostRecords` and `ownerPublishesNothingAfterPartialTasksOutliveATruncationAndThenFail`
keep their schedules, now on a topic with that setting. `readsWaitForTheSinkWithoutATimeoutIfTheTopicPermitsUncleanElections` tests the sinks.

**Cost.** On such a topic, if a source and all its owners restart after any election, one receiver or sink that is down keeps those owners unavailable.

## Why the rest has no fix

Kafka can still lose acknowledged records, when all in-sync replicas lose them or an operator forces an election. That breaks the first assumption of the promises.

- **No evidence exists.** Every task that applied the lost records has failed, and no checkpoint or result row covers them. The store and Kafka then hold the same bytes as in a history in which
  those records were never produced. Only a durable write before each publication would separate the two, and with it an outage of the store would stop all keys.
- **The evidence is in a task that stays silent.** Compare a clean election with one that has truncated the partition, while the same receiver or sink is down, cut off or slow. All other tasks get the same
  responses in both. Waiting for that receiver in the second history means waiting in the first, where it delays keys that are not on its path (P3). Reading its checkpoint in its place would break P4.

So the bounded waits stay for topics without unclean elections, and the source stops as soon as the evidence returns. `reproductions/known/input-truncation --no-evidence` shows the first case.

An owner that has kept running ends the wait for cursors at once, although its own cursor can trail a silent receiver's. Otherwise one receiver that is down would add 5 s to every recovery after the loss of a rack with a broker.

## Evidence in the result topic alone

That proof does not cover a key whose only events since its owner's checkpoint were lost. The topic has its row, but the replay does not change the key, so the snapshot omits it and the sink compares nothing.
[The version check](../input-truncation.md#the-version-check) now finds it, with the last design below. These designs were considered first, and [later prototypes](../input-truncation.md#a-loss-that-only-the-result-topic-shows) tested two others:

| Option | Obstacle |
| --- | --- |
| Send all rows after a leader change | It takes about 20 s for 3 million rows after every restart of Braid and Kafka, and does not find a key that the owner lacks. |
| Count the owner's keys in the topic after its confirmed position, and compare that with the snapshot | A scan keeps hashes without offsets or owners, partly on disk. A rewrite or a fill could give a false alarm, which would stop the job for good. |
| Send the scanned keys and versions to their owner | It has no false alarm, but needs a new exchange with lookups of cold keys, and the keys' bytes in each scan. It is the most promising. |

## The simulation

Random truncations used to remove a checkpointed record or nothing, which hid all of this. They now start at any offset. A lower row still ends the run.
It counts as the path "run ended by a lower row after an unrecorded input loss", and not as a violation, only if its key has lost events in a truncation that the source's newest checkpoint does not cover, that source has restarted, and
it has not failed. No running task may have evidence either (`LossEvidence`): a receiver's checkpoint, a row that an owner has published in its current epoch, or a row in a result topic.
Before that condition, one of the 1,500 seeds from -1500 ended that way, after all nodes had crashed.
Since the coordinators keep [sent positions](../sent-positions.md), none of 2,500 damage seeds needed that excuse, so it is deleted. Any lower row now fails its seed.
