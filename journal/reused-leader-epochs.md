# Reused leader epochs

## The problem

An [independent test](independent-tests.md#findings) returned a broker's whole directory to an older copy. The restored controller issued leader epoch 2 a second time, and the partition regrew.
Every check of a truncation compared an offset and an epoch, so rows counted 2,200 of 3,200 events while the job was `running`.

## Options

| Option | Verdict |
| --- | --- |
| A checksum in every cursor, frame and result position | It also covers a source whose checkpoint is old. But the source would have to fetch one batch for each distinct cursor of up to 40,000 receivers. Not built. |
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

`RestoredBrokerIT` has a paused and a new reader on a real broker, and `known/broker-restored-from-copy` a whole job. The simulated Kafka never reuses an epoch, so no seed, model or mutation covers this.

## What remains

None of these has been reproduced.

- The source fails within about 1 s of its first record in the reused epoch, or a broker's memory snapshot resumes without an election while the source is down. Only receivers' checkpoints then cover the lost records.
- Kafka has deleted the checked batch, or the source's checkpoint is from before format 9 or lies before an accepted gap.
- If the restored partition has a further election before the job's position, the source reports an ordinary truncation at that offset. The loss may begin earlier.
- A backfill or a replay task has no checksum of its own. It can send replacements to a recovering task until the source has stopped.
