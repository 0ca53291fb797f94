# Reused schema ids

## The problem

A job stores each id's schema for good (R1). A registry that is reset numbers its schemas from 1 again, and the five bytes before a record do not say which meaning its producer had. The job then [summed another field](bugs/reused-schema-id-is-misread.md).

## When to compare

| Option | Outcome |
| --- | --- |
| Only at an update | It misses a reset under the same URL. It is kept, because it refuses the move before any record is affected. |
| After each fetch, before its records are decoded | Exact while the registry answers, since a record cannot precede its schema. But a source fetches many times a second, so a job would send the registry about as many requests as it sends Kafka, and add their latency to every row. The registry is shared with the producers. Not built. |
| Every 5 s for each id in use, and before the first record after a pause | Chosen. A restarted source and an id that was idle are checked before any record. An id that changes under continuous input is misread until the next check, and the failure says so. |

The last case remains a known issue, with the expected failure `AvroScheduleTest.idThatIsReusedBetweenTwoChecksStopsTheSourceBeforeItsRecord`. So does a reuse while no worker reaches the registry, because a job has to continue through such an outage.

## What an independent test found

The first version let a record wait whenever its id's last check had begun 7 s ago. The waits were serial, so with 12 ids and a registry at 1.2 s each wait outdated the next id, and the source read one record for each request.
Now an id in use is checked by a timer, only the first record after a pause waits, and all waits share a budget of a tenth of the time.

It also checked only when a further record came, so a misread burst was never reported. The timer now runs once more after the last record, and the check tests that record against the registry's schema.
A JSON or Protobuf schema under the id had matched every record, which failed recoveries. It is now no conflict. `SchemaIdChecksTest` has these cases.

## Which records stop

Stopping at every record with the id would break the replay of old records whenever a shared registry gives that id to another topic. A record that is no valid value of the registry's schema was not written with it, so it is read with the stored one.
A source's backfill reads only what the job has accepted before, and checks nothing. A replay task can read beyond that, and checks.

## Waiting or failing

A missing schema makes the partition wait. Here that would block recoveries: the id is stored, so a restarted source cannot tell how far its predecessor had read. The source therefore fails as it does at an unreadable record, which stores its head (R14) and permits a skip.
