# Automatic backups

## The problem

The two retained checkpoints share most runs, so one corrupt object could stop a task. A rebuild from Kafka was exact only while
Kafka had the job's first record. Otherwise operators copied objects by hand or accepted a loss. Seven known issues came from
that, because nothing limited which checkpoint a person might put back.

## Options

None of these was measured. They were compared by reasoning and with the two Spin models.

| Option | Outcome |
| --- | --- |
| Retain more checkpoints | They share the same runs, and a deleted prefix takes them all. |
| A catalog of aligned backups | It needs cluster-state writes for 40,000 tasks. A task restores alone, so alignment gains nothing. |
| Read a restored backup in place | The task would start sooner, but every reader, the cache and the collector would need two prefixes. |
| Copy the damaged objects back, then load as usual | Chosen. A shared run that comes back also makes the newest checkpoint readable, and then nothing is replayed. The restore reads the state twice. |
| A permission to rewind, in the cluster state | Dropped. A replay from any cursor is exact unless it crosses a gap, which the source and the receiver check anyway. |
| Count copies as pending restore bytes | Dropped. A worker with few pending bytes gets as few as 20 lookups a second, so every backup would have slowed cold reads. |

## Rules, and what breaks without them

`specs/backup.pml` and `specs/backup-restore.pml` find a violation for each.

| Rule | Without it |
| --- | --- |
| An epoch writes the manifest before its first copy, and lists before it replaces the manifest. | A paused predecessor deletes objects that its successor has just copied. |
| No restore goes behind the backup. | An expired window returns. |
| An owner that seals windows fences the manifest before it starts. | A late manifest write installs a seal that removes a published late event. |
| Such an owner records the checkpoints that it has skipped before it publishes. | A worker that has cached the corrupt run restores the skipped seal. This waits for the barrier, because a task that Kafka cannot serve must not discard checkpoints. |

## Wrong guesses

- The first writer kept both retained manifests in memory. Their metadata holds the sinks' unconfirmed keys, and `WorkerMemoryTest`
  measured 39 MB of them under a limit of 66 MB. A refresh now reads the metadata from its copy, and the manifest omits those keys.
- The first timer forced two checkpoints on a new epoch, which made idle tasks of a starting job report checkpoint records. It now
  waits for half an interval.

## What remains

A backup is in the same store, so it does not survive the loss of the bucket. A task needs Kafka's records since its backup.
If both copies are gone, or those records, the counted events exist nowhere, and the task stops.
