# Rescaling

## The problem

A job's parallelism was fixed for good, and its counters outlive Kafka's retention, so a larger job could not be computed again.
The goal was to multiply the aggregate tasks under load, with a pause like that of a planned move whatever the state's size.

## The design

With k times N owners, child `j` has exactly one parent, `j % N`. So a child is an ordinary successor that sees only some keys, and R6, R7 and R10 need no new argument.
The rule is R16, and the model is `specs/rescale.pml`.

1. One write stores the new count. All children are tasks from then on, so placement and recovery need no change. Until its split, a child's epoch only preloads its parent.
2. Sources and partial tasks restart in place. An epoch keeps one modulus, which follows from its number, so no buffer, backfill or chunk ever mixes two.
   A parent gets the sections of its k children in one frame, and its acknowledgements count for all of them.
3. A parent hands over as in a planned move. The write that would give it its next epoch splits it instead, if its children are ready.
4. The children read the parent's objects in place, rewrite them with a filter, and write a backup. Then the parent's prefixes are deleted.

## Options

None of the rejected ones was built. They were rejected by reasoning from the code.

| Question | Options | Choice |
| --- | --- | --- |
| When do keys switch? | All in one write, or parent by parent | Parent by parent. One write would be a stop of the whole job, and the slowest parent would decide its length. |
| How does a child get its state? | (a) It copies the parent's segments before the split. (b) It starts from an older copy and replays. (c) It reads them in place. | (c). With (a), the store writes k copies before the filter writes another, and a compaction just before the handover puts its whole output into the pause. With (b), a copy can precede a skip of lost input, or input that a cancellation has released. (c) costs one decorator of the object store, because an object's epoch tells whose it is. |
| Where is the first child? | It keeps the parent's prefix, or gets a new one | A new one. The parent's prefix is then frozen, so any epoch of any sibling can start from it, and nobody's garbage collector has to know of the others. |
| Who adapts the deltas? | The source filters an old section for each child, or joins new sections for a parent | It joins. A filter needs more receivers than the old epoch has slots for, so the source would have to restart anyway. |
| How does a sender tell a parent from its first child? | By the placement, or by the subscription | By the subscription. Sender and receiver can have different versions of the cluster state. The modulus is left out of the messages of a job that was never rescaled, so their bytes are unchanged. |
| How do exports and prefixes work meanwhile? | Refuse them, follow the splits, or address children | They address children from the first write on, and a parent filters its pages. So a cursor stays valid through all splits. |
| How is a cancelled job rescaled? | Split all parents in one write, or run the same steps after it resumes | The same steps. The parents of an earlier release then write a current checkpoint first, and there is no second path to test. |

## Wrong guesses

- The first version raised the epochs of a parent's sink tasks in the split's write, to save a round trip. A worker reports an epoch that it has never started
  as stopped, at once and from another thread, while the earlier epoch can still run on its loop. That would have broken R6 in a cancellation. Sink tasks now stop themselves.
- A child's preload named its parent's prefix once. A repair that rebuilt the parent changed the prefix, and the child never became ready. Seeds with damage found that.
- A first model with backups, a sink and crashes together had 15 million states for two events. It now checks the three separately.

## What the tests cannot show

The simulation rewrites a child's runs within milliseconds, so its scripts never scan an inherited run. `InheritanceTest` covers those filters. That a child waits for its parent's fence is
checked by the model and by `FencingChecker`, but no script reaches a handover of an unfenced parent.

## Views with a retention

An owner's count of expired events is the difference between its partial tasks' totals and the versions of its slots, at equal horizons. Both sides keep those
totals for each owner and window, and neither can divide the totals of windows whose rows are gone.

| Option | Verdict |
| --- | --- |
| Give all totals to the first child | It is exact only while the siblings' horizons are equal, so they would have to agree on each step for ever. |
| Restart the count at the split | It breaks P1, and a count that falls looks like a lost state. |
| Divide at a time on which both sides agree | Chosen. |

That time is the parent's recorded horizon. Both sides read it from the cluster state, no epoch has passed it, and the coordinator stops raising it when the rescale begins.

- A partial task that has passed its barrier has all events that the windows up to that time include. It leaves their totals to the first child, and scans its rows to count the later windows by child.
- Each child scans its slots in the same way. A scan runs beside the input, so a change counts in the new totals exactly if the scan has passed its key.
- Siblings may restore different checkpoints, and each replays only its own keys. So from the rescale's start on, the parent also counts its own expired events by child.
  The split waits for a backup with those counts, since no child restores anything older.
- The first version let a child expire windows as soon as it had scanned its slots. A job from the state of an unfinished rescale starts from the parents, and then named
  a loss, because the partial tasks had discarded rows. Horizons now wait until the children are independent.

The first child keeps totals of its siblings' keys, so a replay from the empty state would count differently. Such a rebuild is refused.
`specs/rescale.pml` has no windows. `RescaleExpiryTest` and the odd seeds of the rescaling range check these rules.

## Where the pause goes

Two small runs on shared cores had paused keys for 0.6 to 3.4 s. The request log and the nodes' logs show three parts.

| Part | Evidence | Change |
| --- | --- | --- |
| Waiting for a core | Three cores for ten processes were 50 to 70% busy at 1,000 events/s, and 100% throughout the rescale. There, even a source's restart with 3 KB of state took 424 to 893 ms. With free cores it takes 162 to 355. | None. This was most of the pause. |
| Listings of the parent | Each waiting child listed its parent's whole prefix four times a second, which is 65 KB at 750 MB. During a split, the children's own listings then took 140 to 390 ms. At 40,000 tasks that would have been over 100,000 listings a second. | A ready child refreshes like a standby, every 10 s. The listings of one later split took 46 to 112 ms. |
| Two manifests in sequence | A child read its own backup manifest, and then its parent's. That is one round trip more than a planned move has. | Both are requested together. It was not timed alone, and all runs below have it. |

All runs have a hot key and about 750 MB a task. Times are in ms.

| Run | Children refresh | Listings | First child's pause | Worst active event, HTTP and topic | Result |
| --- | --- | --- | --- | --- | --- |
| 8 to 32 with a kill, 5 saturated cores, seed 7 | Every 250 ms | 1,011 | 943 to 2,671 | 2,800 and 3,473 | Exact, 195 s |
| The same | Every 10 s | 477 | 661 to 2,498 | 2,705 and 4,196 | Exact, 218 s |
| 4 to 16, 32 cores, seed 12 | Every 250 ms | 274 | 191 to 248 | 379 and 544 | Exact, 18 s |
| The same, seed 13 | Every 10 s | 185 | 253 to 294 | 468 and 624 | Exact, 23 s |

The slower refresh thus saves requests, but no gain in the pause was measured. The two runs on 32 cores are not comparable: their virtual machine waited for its host's cores for 11 and for 80 s in total.
Four more runs of that series were ended by a timeout of 64 s that was set too low, and so have no check of their answers. Their logs give the time from one parent's stop until its last child was `running`, which follows its first answer:

| Children refresh | Seeds 11, 12 and 13 | The host's delay of all cores, in s |
| --- | --- | --- |
| Every 250 ms | 766, 475, 429 | 167, 11, 305 |
| Every 10 s | 901, 452, 296 | 431, 78, 80 |

What remains, in the order of its likely gain:

- A sink task restarts in a second write of the cluster state, about 100 ms after the split. The topic therefore missed the target in both complete runs.
- With 8 tasks on 4 workers, both parents of a batch and all 8 children are on one worker. The first child starts to verify and rewrite while its siblings still load.
- Siblings on one worker each list the parent and read its checkpoint. They could share one load.
- 8 to 32 tasks have not run on free cores.
