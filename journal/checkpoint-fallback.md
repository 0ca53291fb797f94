# Falling back from a corrupt checkpoint, and deleting safely

## The problem

A lazy restore reads most of a checkpoint after the task has started, and perhaps after it has written checkpoints that
reference the same runs. Meanwhile a predecessor may still write and delete. These options were compared by reasoning
through schedules, not by measurement. `CorruptionTest` and `DeletionTest` script most of them.

## Remembering corruption that is found late

| Option | Verdict |
| --- | --- |
| Verify everything before starting | Recovery time would depend on the state's size. |
| Write a marker object beside the corrupt one | Durable, but the finder may not be fenced yet, and R6 lets it write nothing. The marker would also outlive a repair. |
| Remember the segment in the worker's memory | Chosen. A task that moves finds the corruption once more on each worker, and never twice on one. |

The fallback needs an older checkpoint to still exist. So an epoch deletes nothing until its download has verified every
restored segment. Opening reads the whole checkpoint object, up to one segment more than the manifest. That finds
corruption in the newest object at once, and brings the most active keys.

## Telling a missing object from a race

A listing is not atomic, and a predecessor deletes. A successor that took a missing object for damage would fall back
needlessly, and the later check for a newer checkpoint would not notice. So a problem counts only if a second listing
equals the first. Otherwise opening starts again.

An empty prefix means a new task. So do segments without a checkpoint object, but only those of sequence 1. Sequences
continue across epochs, so any higher one proves that a checkpoint existed, and the task stops.

## No deletion at an epoch's first confirmation

The first rule kept the confirmed checkpoint and the restored one. This schedule breaks it:

1. Epoch 2 restores checkpoint 6 of epoch 1. Then epoch 1's PUT of checkpoint 7 lands.
2. Epoch 2 confirms its first checkpoint, takes checkpoint 7 for garbage, and is paused.
3. That first checkpoint is corrupt, so epoch 3 falls back to checkpoint 7.
4. Epoch 2 wakes and deletes objects that epoch 3 references.

Putting the parent into each name would also fix it. Waiting for a second confirmation is simpler: both retained
checkpoints are then newer than anything that an earlier epoch can still write.

## What remains

Checkpoints share runs, so two checkpoints protect only against damage to what the newer one added. A worker that reads
a run from its disk cache does not notice that the stored copy has rotted.
