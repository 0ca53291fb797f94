# Avro with a schema registry

## The problem

Rule R1 says that a record's effect depends only on the job and the partition's records. With a registry it also depends on a server that can be down, reset or replaced.
A source that rejects a record during an outage and counts it in a replay gives two values for one version.

## Where a schema id gets its meaning

| Option | Outcome |
| --- | --- |
| Ask the registry and cache, as Confluent's deserializer does | Every recovery needs the registry, and a changed id changes a replay. Not built. |
| Schemas in the cluster state | It is sent to every worker and written by one coordinator, so a new schema would cost a state write and a broadcast. Not built. |
| Schemas in each source's checkpoint | A source would have to checkpoint before it emits, and added views, chunks and replays without the source would not see it. Not built. |
| One object for each id, by create-if-absent | Chosen. It needs no lease, since a zombie can only store what the registry has said. |

Each id has two objects, so that the loss of `jobs/` or of `backups/` loses none. The backup is written first and decides a race, and a schema is used only after both
have been read back equal. If neither is intact, the source does not ask the registry, which may have changed.

`SchemaConnectors` wraps the input, and `RecordBatch` carries an immutable map of schemas. That covers live reading, chunks, backfills, replays, earlier groups and partition clocks,
since all take their records from `openInputPartition`. The plan had missed the partition clocks. A missing schema in the decoder throws, and never rejects.
A job that reads JSON gets the unwrapped partition.

A 404 could be stored as "reject" at once. But a lagging replica or a wrong URL would then discard good records for good, so the partition waits, and an operator decides.

A job from `--from` inherits the schemas before its first source copies its base, which the start waits for. It does not inherit them if all its topics are new:
nothing old is replayed then, and a mirror's registry may number its schemas otherwise.

## What Apache Avro does, and what it does not

It parses schemas, inlines references and decompresses the blocks of files. Records are read by `AvroCursor`, about 150 lines, for three reasons:

- The library's limits on strings and collections are system properties, so two workers could disagree about a rejection. Its recursion has no bound that a record can be rejected by.
- It materializes or copies values, whereas the evaluator takes ranges of the fetch buffer.
- A reader's schema would have to be derived from the SQL columns, and Avro's resolution has neither the letter case nor the conversions of JSON columns.

The scanner leaves in each `Field` what the JSON scanner would, so `FieldConverter` is shared. Longs, milliseconds and decimals of the column's scale skip the text.
The plan was to transcode arrays to JSON. Recording the bounds of the Avro elements was less code, and keeps logical types inside arrays.
`Double.toString` changed in JDK 19, so floats are printed by Jackson's Schubfach.

`DataFileStream.hasNext` in 1.12.2 returns false for a block without records, and swallows the `EOFException` of a truncated one. `braid run` would have printed
totals of half a file, so it frames the blocks itself. The test that damages random records found one difference from the library, a negative block size, which is now rejected too.

## Tests

The simulated registry gives an id a schema that fits none of its records as soon as it is stored, so the ordinary checkers find any decoding that bypasses the store.

Of the simulation's seeds with Avro, 100 with faults and 40 with damage passed. An independent tester (a model) that did not write the code checked it with records of fastavro, and found three things:

- The warm-up opened its partition without `SchemaConnectors`, so it crashed with "has not been resolved". A rejection in place of that exception would have hidden the bug.
- The sample of a job from `--from` was decoded with the registry's changed schemas, and gave a false warning. Such a job now has no sample.
- A source that restarts while a schema is missing takes Kafka's end offset as its head, and cannot reach it. Recovering owners then wait. That was [fixed later](bugs/missing-schema-blocks-recoveries.md).

## Measurements

Apicurio Registry 2.3.1 served a schema with a reference to an enum. Two workers read a backlog of 20 million events of the main job, without sinks, with the broker on the same 4 cores.
All runs were exact, also after the registry was stopped and a worker killed. The JVMs were still warming up in the first two pairs, which favours Avro as the second of each.

| Pair | JSON | Avro |
| --- | --- | --- |
| 1 | 10.6 s, 29.8 s of CPU | 8.3 s, 22.1 s |
| 2 | 8.1 s, 23.4 s | 6.3 s, 17.0 s |
| 3 | 5.8 s, 15.7 s | 5.5 s, 15.2 s |
| 4 | 5.4 s, 15.3 s | 5.0 s, 13.6 s |

Apache Avro's `GenericDatumReader` with a reused record took 140 ns for such an event once it was warm, before any conversion. So speed alone would not have excluded it.

The first version slowed `braid run` on JSON by about a tenth: it looked at the file's first bytes through a `PushbackInputStream`, which hid the file's channel and added a copy. With that fixed, six alternating pairs
on 10 million events took 2.10 to 2.63 s before Avro, and 2.08 to 2.72 s with Avro and deduplication. The main job was not compared on a cluster.
