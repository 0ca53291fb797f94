# Starting from an interrupted rescale

## The problem

A cancellation only interrupts a rescale. The newest state is then spread over unsplit parents, and over children whose checkpoints reference their parents' objects.
A start from the parents alone [lost the events since each split](bugs/start-from-interrupted-rescale-loses-events.md).

## Options

Only the last one was built. The others were rejected by reasoning from the code.

| Option | Verdict |
| --- | --- |
| Refuse until the rescale is complete | It cannot complete if the input's Kafka is gone or a task has failed, and those are the occasions for `--from`. |
| Merge the children into their parent | Siblings have different cursors after a forced cancellation, and one checkpoint has one set of cursors. |
| Split all parents while copying | It needs a second filtering rewrite. With a retention, it also needs the recounts of owners and partial tasks, which only running tasks do. |
| The new job takes over the rescale | Chosen. Every rule of R16 applies unchanged, and the new job's state looks like that of a resumed original. |

## What the takeover needs

- The copy reads and writes through one `InheritingObjectStore` for each job. So inherited objects go to the new parent's prefixes, once, with equal contents from all siblings.
- Siblings have different metadata. A child whose newest checkpoint is its parent's, or that has no state, gets a checkpoint object of its own under its first epoch.
- The new epochs lie above all of `Rescale.firstEpochs`, so no sender counts as outdated and no new object as inherited.
- The counts of expired events are divided at the recorded horizons, so the new job takes those records. An owner whose base precedes its record adopts it, and the start names `expiry_lost`.
- Before the first split, the parents have all events. The new job then has the previous parallelism, as before.

The horizons of children stay frozen until all are independent. Its first reason, the start from the parents, is gone, and the test of that start no longer needs the rule.
It stays as documented behaviour with a test of its own, and could be lifted.
