# Who may write a result topic, and where a job starts

## Result topics

Cancelling already kept the state, and a submission already refused a topic that held records or belonged to another job
of the cluster. Reading that check showed two holes.

1. "Holds records" compared the start and the end offset. A topic whose retention had deleted everything passed, although
   its consumers remember the old versions. Now any end offset above 0 refuses.
2. Two clusters (staging and production, from one job file) could both take a topic while it was empty. With
   `start_from = 'latest'` a topic can stay empty for long.

The second needs a mark in Kafka, the only system that both clusters share. Options, of which only the last was built:

| Mark | Problem |
| --- | --- |
| An aborted record at offset 0 | Consumers default to `read_uncommitted`, and would see it. A submission that fails later spoils the topic. |
| A committed offset of a consumer group, with the cluster's id as metadata | Read and commit are not atomic. Lag exporters would alert on the group. |
| The sink checks that offsets advance only by its own writes | It notices only after wrong rows are committed, and repeated transaction markers look the same. |
| A transactional id named after the topic's id | Expires after 7 days. |

Only the first `InitProducerId` of an id gets epoch 0, so the last is a compare-and-swap, and it needs no new permission.
An id has no payload, so the winner registers a second id that includes its cluster's id. If a reply is lost in between,
nobody holds the topic, and it has to be recreated, which is harmless since it is empty. Still open: a job that writes no row for 7
days does not protect its topic from another cluster.

## `start_from`

`latest` is the last stable offset, not the high watermark. Otherwise a transaction that is open at the submission and
commits afterwards would be counted in part.

For a time, Kafka returns the oldest record if the time lies before it, so a job would silently cover less than was asked.
Braid refuses that if the partition has lost records. It cannot know their timestamps, so it also refuses some times that
would have been fine. A partition without any record is accepted, since otherwise no time at all could be used.
