# Deduplication by event id

## The problem

A retried payment counted twice. Two copies of an id can differ and lie in different partitions, and a replay interleaves the partitions differently. So a filter in memory gives another sum for the
same version: in a source it misses copies, at the id's owner a replay picks another value, and in partial tasks it counts twice. The decision has to be stored before anything is derived from it.
A result topic already is such a store, so one job writes a topic of unique records, and a second job counts it. That needs no new task kind and no new message.

## What is written

The plan was a JSON object of the declared columns. That needed an encoder for nested rows and arrays, dropped undeclared fields, and would have turned Avro into JSON.
The record's own bytes need none of that, and the second job reads them exactly as it would read the input. So only `*` is accepted.

An id must be `NOT NULL`. Otherwise all records without one would be copies of the id NULL, and all but one would vanish without a count.

## The row

The row has a count, the time of the last confirmation and one blob. The blob merges as the minimum of the bytes, so the empty blob absorbs every record, and is the flag "written".
No row merger of its own was needed. The sink's filter compares hashes of values, and `ResultFormat` gives all copies the same one.

Reading `UnconfirmedRows` showed a case that the first model lacked. A sink reports its position after a commit before it confirms that frame. A copy that arrives then queues the row with
offsets after its record, and a requeue drops the earlier ones, because "one that has changed since has a version that was never sent". The next scan misses the record. Rows in flight are therefore not queued again.

## Expiry

| Option | Outcome |
| --- | --- |
| The time in the key, as windows have it | Two copies on both sides of a boundary have different keys, and late records would be dropped. Not built. |
| Each store entry expires by its own time | Dropping a confirmation from a newer run revives the record in an older one (`EXPIRY_OF_NEW_ENTRY`). It would need a stored horizon and times on marks, and a wrong clock could drop an unwritten record. Not built. |
| Only a compaction with the oldest run drops a row, and only a confirmed one | Chosen. It forgets a prefix of the key's changes that needs nothing more. A wrong clock can let a duplicate through, but cannot lose an id, and no metadata is added. |

The price is that an id can outlive its retention, so a later copy may still be dropped. A skipped duplicate is confirmed like a sent row, or its record would stay for good.

## What stops the job

A confirmed record is gone from the state, so a topic that loses it cannot be rewritten. A scan that meets deleted offsets cannot tell what was written. Both stop the job, where a counter's sink would write its rows again.
For the same reason no job can start from such a job's state: its new topic would repeat the records after the checkpoint, and lack those before.

## Checks

`deduplication.pml` was also verified once with 3 copies and 1 failure, in 80 million states. The mutation that splits a hot id survived at first: the owner's empty blob absorbs the slots too, so the topic stays right
until the id expires. Its test now asserts that no row is split.

## Measurements

A backlog of 6 million events with 3 million ids gave exactly 3 million records, in two runs. In a third, one of two workers wrote about 35,000 records a second while it read twice that rate of new input, so its queues
spilled, its state grew to 630 MB, and it used 2 cores. The profile was flat: hashing, copying keys and lookups. At a steady 30,000 records a second both workers together used 0.9 cores, and the state stayed below 20 MB with a retention of 20 s.
Nothing has been tuned. A bound on the input that an owner takes while its sink is behind would avoid most of the spilling.
