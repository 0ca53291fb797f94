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
| A restoring task writes no checkpoint until Kafka has served it in every partition. | A task that is about to stop deletes checkpoints that were only unreadable for a while. The first version of the automatic empty start had that fault. Only the simulation checks this rule and the next. |
| A source that releases an emit limit without a coordinator first backs up a later checkpoint. | Its earlier objects can return, and a successor trusts the limit. |

## Wrong guesses

- The first writer kept both retained manifests in memory. Their metadata holds the sinks' unconfirmed keys, and `WorkerMemoryTest`
  measured 39 MB of them under a limit of 66 MB. A refresh now reads the metadata from its copy, and the manifest omits those keys.
- The first timer forced two checkpoints on a new epoch, which made idle tasks of a starting job report checkpoint records. It now
  waits for half an interval.

- A stop's copies first shared the queue and the window of the restore's downloads, at the front. Held downloads filled that window, and the stop
  waited for them. Such copies now have a lane of their own.
- All reads of copies counted against the restore budget. In damage seed -68, with 5 KB/s for a worker, an owner's backup then took over 60 s, and its horizon
  waited as long. An epoch's own objects are now exempt, since each is read once for an upload that had no budget either.
- `braid backup` first trusted the copies of the previous backup, as a periodic refresh does. An independent tester (a model) corrupted those, and the command still
  reported a new backup. It now verifies every object.
- A task without a backup holds all input back, and recovers from it. That hid several mutations of R8 and R11 from the scripts, which take no backups.
  `CheckpointMarginTest` repeats those schedules after Kafka has deleted the first record.
- The same tester found that refused requests under `backups/` showed only in the logs and kept a stop waiting, and that the warm-up's store in memory had no
  conditional write, so that the warm-up of an owner with a retention crashed.
- The first backup was due within 10 minutes. A job that starts at the oldest record of a topic with a retention loses that record much sooner, and
  an upgraded job has long lost it. The first backup is now due within a minute.

## A restore and P3

`bin/braid-blackbox scenario backups-restored --rate 500` ran once, on 4 cores, with backups about a minute old. P1 to P5 held. The times on the path include a hold of 4 s.

| Restored task | Longest delay off the path, HTTP and topic | On the path |
| --- | --- | --- |
| None | 517 ms, 588 ms | |
| Source | 228 ms, 248 ms | 4.2 s |
| Partial task | 249 ms, 294 ms | 4.5 s |
| Owner | 422 ms, 297 ms | 4.4 s |

That replay is about 30,000 records. A backup of 10 minutes at a high rate, or with large state, has not been measured.

## What was deleted

`BackupCheck` (246 lines) guessed from epochs, records and trim offsets whether an operator had put a backup back, and followed the replay for gaps that
a repair might add meanwhile. No repair adds a lowering gap any more, so `ReplayCheck` decides once, at the start. The repair that permitted an outdated
checkpoint is gone, since a source serves any cursor. It still refuses a task without a backup that seals windows, or whose job has a gap of an earlier
release, because the trim offset can be the only evidence in an upgraded job.

## What remains

A backup is in the same store, so it does not survive the loss of the bucket. A task needs Kafka's records since its backup.
If both copies are gone, or those records, the counted events exist nowhere, and the task stops.
