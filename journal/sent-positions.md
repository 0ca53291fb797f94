# Sent positions

## The problem

Only a task's memory knew how far a source had sent. If Kafka lost the end of a partition while the workers failed too, the evidence was in a checkpoint of up to a minute ago, in a result
topic, or nowhere. `known/input-truncation --no-evidence` counted 2,240 of 3,240 events, with lower versions and no failure. An [earlier proof](known-issues-audit.md#no-possible-fix) that no fix exists
considered only tasks and the store. An audit pointed out that the coordinators survive, and that publishing needs their majority anyway.

## The design

- **The position** is the checksum that a source's frames already carry: the offset, leader epoch and CRC of its last fetched batch. So it also reveals a reused epoch and a memory snapshot.
- **Reports.** A worker sends a new position to all coordinators within 20 ms, or 2 ms for each worker of the cluster, and repeats it with each heartbeat. No frame waits for that.
- **Coordinators** keep the highest position of each source in memory (`SentPositionTable`). Their network threads handle both messages, as they do heartbeats.
- **A new epoch** asks after its fence, and starts once a majority has replied. Neither the source nor its replay task takes a head until Kafka has the batch (`InheritedPositionCheck`), so no
  recovering owner publishes. The lookup is normally the one that the receivers' cursors need anyway.
- The epoch reports only after that check, so a replacement never overwrites the evidence. `specs/sent-positions.pml` fails without each of these rules.

| Option | Verdict |
| --- | --- |
| Send frames only after a majority's reply | It closes the last interval, but adds a round trip to each event. Not built. |
| Report only with heartbeats | It leaves 150 ms, in which a client can read a row and the power can fail. It is what a cluster of 150 or more workers gets. |
| Store positions in the cluster state | It would survive a restart of all coordinators, but takes a write for each report, and a periodic write adds little to the source's checkpoint. Not built. |
| Treat the position as one more cursor in `TruncationEvidence` | That waits until the source has read up to it, which an emit limit or a stop can forbid. Not built. |
| Report the position of the last frame | It has no checksum. The fetched batch has one, and precedes the frame by the flush interval. |

## Cost

These values are calculated, not measured.

| Item | Cost |
| --- | --- |
| Reports between heartbeats | At most 500 a second for each coordinator, and none from 150 workers on |
| 2,000 workers, of which 200 have a source | 667 reports a second of about 50 bytes, sent together with their heartbeats, of which a coordinator gets 6,667 |
| A source's recovery | One round trip to the coordinators, beside the load of its checkpoint. One more request to Kafka only if the lookup cannot compare the batch. |
| A loss of records that were fetched but not yet sent | It now also stops a restarted source, as it always did a running one. |

A source now finds most losses that only a sink could find. Either way the skip is refused, and the way on is a new job.

## Wrong guesses

The head now follows the lookup, so a reader's failure over deleted records could halt the source first. Its restarted receivers then never recovered, and the skip was refused
(`LostStateScheduleTest.unrecordedCheckpointAtTheHeadPermitsASkipWithoutLoss`). Pausing the reader until the lookup had ended did not help, because the race with the request for offsets had always existed.
Such a failure now waits for the head.

## Changed checks

The schedules of the tasks' own evidence expect a sink or a cursor to find the loss, which the source now finds first. That evidence is still needed after a restart of all nodes. So `TruncationScheduleTest`, `TopicChangeTest`,
`SharedEvidenceScheduleTest`, `RestoredKafkaScheduleTest`, `LoweredRowScheduleTest` and one case each of `GapAtUpgradeTest` and `ReplayScheduleTest` drop the reports, and keep every assertion. `InputTruncationIT.sinkFindsALossThatNewEventsHaveReplaced` restarts the nodes for the same reason. `SentPositionScheduleTest` has the losses with reports.

## What remains

A loss is still missed if no task or topic covers it, and either a majority of the coordinators has restarted while the source was down, or it affects only the records since the last report.
Each running task's cursor closes both cases, so they need the failure of all workers of the job.
