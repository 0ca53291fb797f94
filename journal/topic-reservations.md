# Reserving a result topic

## Problem

Two clusters share only Kafka, and must not both accept a job for one empty result topic. The first design used transactional ids as locks. It
[expired after 7 days](bugs/reservation-expires.md), and it searched for holders in a list that Kafka
[can return incomplete](bugs/leaderless-log-hides-reservation.md). Four patches added a decision id, 961 probes and 50 sentinel ids, and left both faults.

## Options

| Option | Verdict |
| --- | --- |
| More sentinel ids | 961 of them [took 63 s](bugs/sentinel-ids-delay-submissions.md), and ids still expire. |
| A topic setting, or a consumer group's offset | Neither has a compare-and-swap, both need optional permissions, and offsets expire. |
| A record | Consumers would receive it. |
| The sink's first marker | Tried earlier. It came after the submission, and refused the owner's own resubmission. |
| **A marker from the submission** | Chosen. The partition's log orders the contenders, and its end offset never expires. |

## The rule

A submission that finds the topic empty commits a transaction without records to partition 0. Its transactional id names the topic, the cluster and the
store. It then reads the partition from offset 0, and succeeds if the first marker has its producer id and every offset up to the end is a marker.
That read is the proof which the earlier attempt lacked: a deleted or compacted offset may have been a row, so it causes a refusal.

An abort marker counts too, so an interrupted attempt can be repeated. Each doubt ends in a refusal. That includes the owner's own resubmission after
Kafka has expired its producer id, or after about 800 markers, which fill one fetch. Deleting the empty topic resolves it.

## Earlier releases

They refuse a topic with a marker, because its end offset is not 0. A new submission refuses an empty topic whose old lock id exists, which takes one
lookup and no list. An upgraded coordinator appends a marker to each empty topic whose claim it holds, also for a cancelled job.

An earlier release that has already found the topic empty does not look at it again. So the marker's owner also takes that release's lock: it registers a holder id,
and succeeds only if it is the first to register the lock id. Release 0.3 and earlier then lose at the lock, and 0.4 finds the holder id in its list.
Only looking for the lock after the marker would not do, because the earlier release can create it later.

The owner never registers an existing lock id. After a lost response, epoch 0 and its own transaction timeout of 30 s show that it was the creator, because earlier releases send at most 5 s.
A confirmation id then records the outcome for resubmissions. If both releases lose, deleting the empty topic resolves it.

One case has no fix. Release 0.4 accepts a job although it has lost the lock, if Kafka's list omits the holder id and still has its 50 sentinel ids. That takes a
transaction log of over 50 partitions and a change of leader. Until its first registration, such a submission leaves no trace, so this release cannot tell it from no submission at all, and
afterwards only the code of 0.4 decides.

## Cost

A submission needs a leader for partition 0 and the permission `Write`, which only the sink needed before. It no longer needs a leader for every partition of the transaction log.
The earlier lock takes three registrations and two lookups for each sink. A sink's start now also writes a marker to partition 0 of a topic without rows.

`TopicReservationIT` replaces `TopicReservationTest`, whose ids in memory cannot represent a log.
