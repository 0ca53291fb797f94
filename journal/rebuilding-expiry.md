# Rebuilding an owner whose windows expire

## The problem

A replay of the input cannot tell which windows had expired, or which events had come too late for them. A rebuilt owner took the
horizon that its partial tasks happened to have in memory, and counted from zero. So `braid repair` lost the task's share of
`expired_count` without asking, and after a restart of the partial tasks, expired windows returned with more events than their last row.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Always ask for `--accept-loss` | Honest, but windows still return. |
| Expire everything up to the repair's time minus the retention | No window returns, but those of the outage are never published, and a view of old events is lost whole. |
| A separate object for the horizon | It needs its own fencing, retries and deletion, and is likely to be lost with the checkpoints beside it. |
| Partial tasks acknowledge a horizon from memory | Corruption is mostly found after a restart of the whole cluster, which empties that memory. |
| Partial tasks checkpoint a backup before the horizon takes effect | Chosen. Any one of them suffices for a rebuild. |

## The design

The backup is the next horizon, and the number of events that the last rows up to it include. That number is the same in every epoch,
because the seal is durable. The count of expired events would have needed cursors too. A rebuilt owner replays everything, and whatever
exceeds that number has expired. It may learn the backup in the middle of its replay, so it keeps one counter for each live window.

Those counters are outside the memory budget and in each checkpoint, and a backlog of small windows has millions. Above 4,096 an owner
drops them for good. Its rebuild then keeps the horizon and loses the count.

A partial task may report a backup that it has not stored yet. So a rebuilt owner publishes only once all have stored its choice, under
its new rebuild count. `specs/expiry-backup.pml` fails without that wait.

The coordinator does not know what the partial tasks hold. It asks for `--accept-loss` in advance where it can tell, and otherwise the
rebuilt owner stops with `EXPIRY_LOST`. The acceptance is stored as a gap without offsets, so it needed no new format or status field.

The cost is two checkpoints of each partial task for each step of a horizon, at most one a second, and that much delay. Each delta of a
view with a retention also updates a tree map. Neither was measured.

## What the checks found

| Finding | Change |
| --- | --- |
| The count fell from 3 to 0, in 2 of 1,500 seeds. It had included late events of windows that were sealed but had no backup, and the rebuilt owner put them into the rows. | An event counts once its window has expired. |
| A sink was added between a backup and its horizon, and the owner lost its state during the fill. The sink lacked those windows, in 1 of 1,500 seeds. | The rebuilt owner cannot know whether they had expired, so it needs `--accept-loss`. |
| Their script no longer caught the two mutations that expire windows before the seal is durable. The successor restores such a horizon from the backup. | At first both also removed the restore of the backup's counts. Now a script [catches each alone](changed-checks.md#restored-checks). |
| A moved owner refused reads of sealed windows for over 2 s, in 22 of 60,000 seeds. It refuses them until its horizon reaches the restored seal, and the two checkpoints of each partial task were a second apart. | Such an owner marks its backup as urgent. Its partial tasks then checkpoint without the minimum interval, and their report raises the horizon at once. |
| An owner and its only partial task lost all objects, and no source remembered their acknowledgements. Both looked new. | See [below](#deleted-objects). |

On real processes, `tasks-rebuilt` with windows ended with an `expired_count` of 12,275, which was exact, and no window returned. The owner
ran 4.7 s after its repair. That was one run on three cores of a busy machine, where P3 failed before the first fault.

## Deleted objects

A task without any object cannot tell a deletion from a crash before its first checkpoint. A partial task then reported that nothing had
expired, and an owner started from zero without a repair. A script that deletes the objects of the sources too showed both: the expired
window returned with version 29, where its last row had 24.

| Option | Verdict |
| --- | --- |
| Every restart without a checkpoint needs a repair | A crash in a job's first minute would stop it. |
| Sources store which receivers have acknowledged | Whoever deletes a job's prefix deletes that too. |
| One flag for each view | An owner that has never checkpointed would fail because another one has. |
| A flag in each owner's placement | Chosen. The job does not exist without the cluster state, and a change costs one task entry. |

An owner asks for the flag after two confirmed checkpoints, and no horizon takes effect before it sees the flag. A seal takes two more
checkpoints, so that normally adds no delay. A coordinator sets the flag only for the current epoch, so every successor starts with it, and
a rebuild clears it. An owner with the flag and no checkpoint stops with `STATE_LOST`.

A partial task needs no flag. It reports "nothing has expired" only in its first epoch, and "unknown" after any restart without a
checkpoint. That can ask for `--accept-loss` although nothing was lost, but only during the rebuild of its owner.
`specs/expiry-deletion.pml` checks both rules.

## The horizon moves into the task's own backup

Everything above describes formats 3 to 6. That design lost `expired_count` with over 4,096 live windows, made every step of a horizon wait
for two checkpoints of each partial task, and had a replication protocol of its own. Once every task kept a
[backup](backups.md), the owner's own state could hold the seal and all counts, with no counters by window.

**The rule.** When the sinks have confirmed the last rows of sealed windows, the owner requests a backup of its next checkpoint. The horizon
rises when that backup is stored. A successor rewrites the backup manifest after its fence, and restores nothing older than the backup. Its
checkpoint's `maxHorizonMillis` therefore bounds every horizon that has taken effect.

| Question | Options | Choice |
| --- | --- | --- |
| Which backup counts? | Decode the written time from any backup, or request one and remember its sequence. | The request. After a result topic has lost rows, an older backup still calls them written, and a copy in flight may replace it with a lower bound. `KEEP_WRITTEN_TIME` in `specs/expiry-backup.pml` shows the window returning. |
| How often? | The periodic backup alone delays a retention of one second by ten minutes. A backup for every seal can mean one a second. | On request, one at a time and 5 s apart. A successor that refuses reads of possibly expired windows is exempt from the 5 s. |
| What if checkpoints and backup are both lost? | Adopt the partial tasks' horizons after `--accept-loss`, or stop. | Stop. A partial task may not have learned the last horizon, so a window could return. |
| How does an owner know that its checkpoints and its backup are lost or outdated? | One flag in the cluster state, written once in an owner's life, or each horizon. | Each horizon, as before. See below. A reserved value of `CheckpointRecord.horizonMillis` says that nothing has expired. |

**Upgrades.** Partial tasks keep the copy that an earlier release gave them until the horizon passes it, and `HorizonRecovery` still restores it.
Nothing replicates the rebuilt owner's choice any more, so it publishes only once its own backup holds the adopted horizon
(`PUBLISH_WHILE_RESTORING` in `specs/expiry-deletion.pml`). No repair accepts a lost horizon or count. An acceptance that an earlier release
stored still applies to the rebuild that it was given for, and a further rebuild of that owner is refused.

No schedule shows the 5 s between requests. With and without them, a retention of one second had 10 horizons in 60 s, because the checkpoints of a step take as long. So they have no mutation.

**Cost.** A step costs one incremental backup, with its two checkpoints. It no longer waits for a partial task that has no markers.
In `ExpiryScheduleTest`, an owner that restarts just before its seal has now expired the window within a second, and before it had not.
The cost in store requests was not measured on real processes.

**Failed attempt: a flag in place of the recorded horizon.** It saved one write of the cluster state for each step. But if someone replaced both an
owner's checkpoints and its backup with older copies, as a restore of a versioned bucket's prefixes does, only a partial task's report revealed that, and
the owner published the expired window until it arrived. Release 0.4.1 had detected this, so no proof of impossibility could hold. The record is back, and
replaces three special cases in `HorizonRecovery`. Steps are now 5 s apart, so an owner writes no more records than before.
`MarkerScheduleTest.outdatedCheckpointOfAnOwnerReturnsNoExpiredWindow` has the case.

A successor refuses reads of the windows up to the recorded horizon. An added sink can stop a horizon whose record is still on its way, and the fill then
keeps the successor from reaching it. So the predecessor's checkpoint says that its horizon is final, and a direct successor trusts that.

**A rule that only the model had.** `HorizonLimit.discardWrittenTime` was not called after a result topic had lost rows, so a backup in flight could
expire a window whose row was not written again yet. `ExpiredRowLossTest.backupFromBeforeATruncationExpiresNoWindowWhoseRowIsLost` shows it.
