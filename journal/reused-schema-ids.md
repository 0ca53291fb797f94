# Reused schema ids

## The problem

A job stores each id's schema for good (R1). A registry that is reset numbers its schemas from 1 again, and the five bytes before a record do not say which meaning its producer had. The job then [summed another field](bugs/reused-schema-id-is-misread.md).

## When to compare

| Option | Outcome |
| --- | --- |
| Only at an update | It misses a reset under the same URL. It is kept, because it refuses the move before any record is affected. |
| Every 5 s for each id in use, and before the first record after a pause | Built first. An id that changed under continuous input was misread until the next check, so the job published wrong rows before it stopped. |
| After each fetch, before its records are decoded | Exact while the registry answers, since a record cannot precede its schema. But a job would send the registry about as many requests as it sends Kafka, and a backlog would get one fetch for each answer. |
| Records wait for a check that began after they existed, and share it | Chosen. A fetch response names the partition's end, so one check covers a whole backlog and all partitions of an event loop. Checks of one id start at least 250 ms apart. |

The interval trades latency for the registry's load, which it shares with the producers. Live records wait about 125 ms on average, and the registry gets up to four requests a second for each id in use and event loop, where it got 0.2.

## The load of many ids

That load [exhausted a registry's quota](bugs/schema-id-checks-exhaust-a-quota.md). An exact check needs a request for each id, so a bound on the rate makes the wait grow with the number of ids.

| Option | Outcome |
| --- | --- |
| Check one id for all | Not exact: a reset registry can give one id its old schema and the next another. |
| Only back off at 429 | A registry without a quota still gets the whole load. |
| A token bucket for each event loop, job and topic, with a backoff | Chosen. At 8 requests a second, one or two ids wait as before. A burst of 20 keeps recoveries quick. Ids for which a record waits precede prefetched ones. |

The load still grows with the number of event loops that have sources, and only the backoff limits that sum.

## While the registry does not answer

A worker that gets no answer has the same records and the same stored schema whether or not the id was reused, so it can only wait or go on. Waiting would stop every Avro job, and its recoveries, for each outage of the registry,
which the manual promises not to do. Producers cannot register a schema during an outage either, so a misreading needs a registry that they reach and the worker does not.
The source keeps the last unchecked value of each id, repeats the check every 5 s, and fails if that value fits the registry's other schema.
`AvroScheduleTest.idThatIsReusedWhileTheRegistryIsUnreachableStopsTheSourceBeforeItsRecord` is the expected failure.

A slow registry is no outage. The timeout is twice the duration of the last answer, and at least 2 s.

## What an independent test found

The first version let a record wait whenever its id's last check had begun 7 s ago. The waits were serial, so with 12 ids and a registry at 1.2 s each wait outdated the next id, and the source read one record for each request.
Now a check stays valid for all records that preceded it, and the checks of all ids in use start together. The same stall returned once in development: an id that was idle for 5 s was forgotten with its check, while the reader still waited for other ids.

It also checked only when a further record came, so a misread burst was never reported. Now no record precedes its check.
A JSON or Protobuf schema under the id had matched every record, which failed recoveries. It is now no conflict. `SchemaIdChecksTest` has these cases.

## Which records stop

Stopping at every record with the id would break the replay of old records whenever a shared registry gives that id to another topic. A record that is no valid value of the registry's schema was not written with it, so it is read with the stored one.
A source's backfill reads only what the job has accepted before, and checks nothing. A replay task can read beyond that, and checks.

## Waiting or failing

A missing schema makes the partition wait. Here that would block recoveries: the id is stored, so a restarted source cannot tell how far its predecessor had read. The source therefore fails as it does at an unreadable record, which stores its head (R14) and permits a skip.
