# Reused leader epochs

## The problem

An [independent test](independent-tests.md#findings) returned a broker's whole directory to an older copy. The restored controller issued leader epoch 2 a second time, and the partition regrew.
Every check of a truncation compared an offset and an epoch, so rows counted 2,200 of 3,200 events while the job was `running`.

## Options

| Option | Verdict |
| --- | --- |
| A checksum in every cursor, frame and result position | It also covers a source whose checkpoint is old. But the source would have to fetch one batch for each distinct cursor of up to 40,000 receivers. That was wrong, and it was [built later](#checksums-in-cursors-and-positions). |
| Start each fetch one batch earlier | A long poll would never wait, and the leader would check the epoch only up to that earlier offset. Not built. |
| A periodic check by the source | By then the source has published replacements, and its last batch is one of them. Not built. |
| One checksum in the source, checked after each fetch that may follow a restore | Chosen. |

## The design

- **Evidence.** Kafka's own CRC of a batch, with its last offset and leader epoch (`BatchChecksum`). The reader has already verified it, so it costs nothing for each record.
- **Time.** `ReplacementCheck` fetches that batch again after the first fetch, after a failed one, and if 2 s have passed since the last response. It follows the ordinary fetch and withholds its records.
  So an ordinary truncation keeps its exact diagnosis, and no restore can fall between the check and the records. It adds one round trip to a source's recovery.
- **Why one checksum is enough.** A restored broker holds an election, so a loss in the copy's own epoch shows as an ordinary truncation. A hidden loss needs an epoch that began after the copy, and all of that epoch's batches differ.
  A source therefore checkpoints as soon as it has passed a batch of a new epoch.
- **Afterwards.** The halted source serves nothing, because a backfill cannot tell replacements from the lost records. The stored loss has no leader epoch, so no lookup clears it.
  A new job from that state needs `--accept-loss`, and its report names no offset at which the loss begins.

`RestoredBrokerIT` has a paused and a new reader on a real broker, and `known/broker-restored-from-copy` a whole job. 

## Checksums in cursors and positions

The source's own checksum left four holes, which `RestoredKafkaScheduleTest` now reproduces.

| Hole | Fix |
| --- | --- |
| The source fails before it has stored a batch of the reused epoch, or a memory snapshot resumes without an election. Only cursors or result topics cover the lost records. | Each frame's header has the source's last fetched batch and its epoch (`SourceChecksum`). Cursors, slot positions and result positions keep it. |
| The source had stored the new leader as checked before its first record, so no version check followed its restart. | A leader without a stored batch is checked again if the partition has records beyond the checkpoint. An idle partition still causes no wait. |
| A further election makes the loss look like an ordinary truncation at a later offset. | The source keeps the first batch of each leader epoch (`FirstBatches`), and looks them up before it permits a skip. |
| A backfill or a replay task sends replacements before the live reader has stopped. | Its reader verifies the source's last batch. A replay task also looks up its receivers' checksums. |

The number of lookups had ruled this design out. But one epoch of a source verifies each fetch against its last batch, so it has read one log, and its highest batch vouches for all lower ones.
`ChecksumCheck` looks up the highest first, so a restart normally takes one lookup for all receivers, and one more when the source has read that batch itself. A running source needs none for its own epoch.

| Option | Verdict |
| --- | --- |
| One checksum for each leader epoch, in place of a recent one | It needs no source epoch and almost no bytes, but misses a memory snapshot. Kept only for `FirstBatches`. |
| A hash of the record before each cursor | It needs no connector change, but a second kind of checksum, and a reader for each lookup. Not built. |
| Only the highest checksum of all epochs | Wrong. A trailing receiver can pass its check and then get a checksum of the new log (`ANY_EPOCH_VOUCHES` in `specs/reused-epochs.pml`). |
| A recent batch with the source's epoch | Chosen. |

Two first versions were wrong. `FirstBatches` took the last batch of an epoch's first fetch, which can lie beyond the truncation. And a batch was looked up only once,
although a restore can follow before the source has read it. Writing the model showed that. The second lookup stops the source, but a frame can precede it.

### Cost

A loop encoded and decoded these values, with the jars of release 0.5.0 and of this change alternately, three times each, on a shared core. Offsets were near 50 billion.

| Item | Before | After | In the main job, by calculation |
| --- | --- | --- | --- |
| A source's header, once in each packet | 26 bytes | 33 bytes | 7 bytes for each packet, and none for each frame or notice |
| Decoding it, once for each frame | 36, 62, 66 ns | 72, 74, 75 ns | At most 0.11 cores at 3M frames/s |
| A status | | No further byte, except 8 until its subscription is answered | None in steady state |
| 200 positions | 1,674 bytes | 3,270 bytes | 1.6 KB more in each receiver's checkpoint and each result header, and 8 bytes for each position in a row frame |
| Encoding and decoding one position | 33, 63, 64 ns | 100, 106, 104 ns | At most 0.2 cores at 3M positions/s |

A result batch of 1,200 rows thus grows by 1.3 bytes a row. After a source's restart each sink task looks up one batch, so a restart of all nodes takes 50,000 such fetches, which nothing waits for. That was not measured.

## What remains

[The audit](known-issues-audit.md#a-restored-kafka) has two cases without a fix, and one whose fix was not built. The seeds from -310000000 inject a reused epoch among the ordinary faults.
