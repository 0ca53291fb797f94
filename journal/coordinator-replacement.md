# Replacing coordinators, up to all of them

## The problem

R12 admits a replacement coordinator only once a majority of the old members knows of it. That
excludes the schedule in which a replaced process wakes and grants a lease together with an uninformed
one. But a cluster must also come back when every node is killed and started on an empty disk or a
new machine. Then no old member is left to know anything, and R12 as worded blocks for ever.

## What cannot be had

Two requirements conflict: a store outage stops nobody, and a wholly replaced cluster comes back by
itself. Consider an old majority and one worker that still reach each other, but neither the store
nor the new processes. To the old side this is a store outage, so it must go on granting. To the new
side it is identical to a dead cluster, so it must fence that worker in the end. No protocol satisfies
both, so one requirement needs a bound or an assumption.

## Options

These were reasoned through. Only the last was built.

| Option | Why not |
| --- | --- |
| A coordinator may grant only for T after its last read of the store. | Safe without any assumption, but T is both the longest store outage that the cluster survives and the time that a replaced cluster stays down. Two minutes of outage would need two minutes of downtime. |
| The same, but peers renew each other's right during an outage. | Two replaced processes renew each other. It needs the same assumption as the last option, and more messages. |
| Workers count only the processes that the stored membership lists. | Not enough alone: a worker learns the membership from coordinators, and the uninformed ones list the old process. It is half of the rule below. |
| An operator's flag forces the takeover. | The cluster would not come back by itself. |
| R12 for a minority, and a timed takeover for a majority. | Chosen. |

## The rule

- The identity token names the listening socket and the kernel's boot, not a file. An empty disk on
  the same machine is therefore a restart, with proof that the predecessor is dead.
- Each slot has a stored generation, and every grant carries the generations of all slots. A worker
  ignores a generation below the highest that it has seen. A replacement is admitted when a majority of
  the other admitted slots knows its generation. Any majority that includes the old process also includes
  one of those, so the old process extends no lease from then on.
- Only when more than a minority of the slots are unadmitted at once does a timer (3 s) admit them.
  Coordinators read the state's header every second and exit when replaced. After a pause of more than
  1 s on either clock they read it before they grant.

The remaining assumption is exactly the case above. It requires that someone starts a second
majority while the first is running, connected to a worker, and cut off from the store.

## Departures from R12's wording

1. The takeover, as above.
2. A replacement grants at once, and only its confirmations wait. Its registration is a
   compare-and-swap, so it has read every revocation that its predecessor could have confirmed: a
   predecessor that reads a later version finds itself replaced. Waiting would leave a cluster of three
   with no spare coordinator for longer, and would gain nothing.

## A wrong first idea

The first plan admitted any replacement after the timer, with the majority rule only as a shortcut.
That is unsafe with a single replacement: the old process, one peer and a worker can be cut off from
the store together. `replacementConfirmsNothingWhileItsPredecessorAndAnUninformedPeerGrant` holds that
partition for 20 s.

## Evidence

3,000 seeds of `RandomFaultTest` passed, each with 40 faults, including replaced processes that keep
running. Then each rule was removed in turn:

| Removed rule | Failing random seeds of 60 | Failing tests of 8 in `LeaseRaceTest` |
| --- | --- | --- |
| Unfenced sessions are carried across a restart in place | 1 | 1 |
| A confirmation needs a majority | 4 | 1 |
| The drift margin (the lease was made 10% too long) | 16 | 3 |
| A restarted coordinator waits out a lease | 0 | 1 |
| A replacement waits for admission | 0 | 1 |
| A worker ignores old generations | 0 | 1 |
| A paused coordinator reads the store first | 0 | 1 |
| The takeover delay | 0 | 1 |

Random search missed five of the eight, which is why those schedules are scripted. The first script
for the takeover delay missed it too: the new coordinators took 5 s to suspect a worker that they had
never heard, which hid the missing 3 s. It now starts a second process with the worker's id.

`specs/takeover.pml` now checks the takeover. The delay used to start too early; see
[model-checking.md](model-checking.md#the-takeover-the-hot-set-history-and-spilling).
