# Replacing coordinators, up to all of them

The first sections describe the timed takeover. It now needs [evidence](#a-timeout-is-no-proof).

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

## A timeout is no proof

Two tests of `ReplacedCoordinatorTest` showed the assumption failing: an old side that still reaches Kafka, and a worker that was paused during the takeover. In both, two epochs
of a task held leases. Of the two conflicting requirements, the second now yields: a wholly replaced cluster comes back by itself only with evidence.

| Evidence | Why it suffices |
| --- | --- |
| The predecessor's directory id | The id is in the locked file, so the predecessor has ended. The challenge and the delay remain, as protection against a copied directory. |
| Acknowledgements | A worker that has named the new generation counts no earlier one. A revoked session for which no task waits needs none. |
| A confirmed [stop record](stop-record.md) | A majority knows the outcome, and grants only while its reads of the store are timely. So after the delay each of them knows the new generation or grants nothing. |
| `braid cluster fence` | The operator has checked. |

The first and third are stored with the registration, as `hasTakeoverProof`. They count for each slot: such a slot is admitted by the delay, and the others then by the usual majority.

These first ideas were wrong:

- **Count the slots that present their ids, and then admit all.** A surviving coordinator presents its id too, but may be uninformed, and can form a majority with the one old process that still runs.
- **Compare only with the stored id.** A waiting replacement that reboots presents the id that it stored itself. So a proof needs a predecessor that was admitted or had a proof.
- **A restart with the same token needs no write.** If it has lost its directory, whoever got that directory could prove its end. It stores its new id before it grants, so it cannot restart on an empty disk during a store outage.
- **Any stop record suffices.** A stop can be abandoned. Its tasks then stay at their final offsets, but still answer reads while the new side advances. Hence the refusal of grants, and the confirmation.
- **Admit any replacement that all workers acknowledge.** On a copy of a store without sessions, the slots would be admitted one by one, and no takeover would suspend the claims.

The model first failed with a stop record, because its replacements granted without the store. In the code they know the record too, and refuse. With that rule it verifies 2.4M states, and each of six removed rules fails.

### The cost in availability

| Event | Before | Now |
| --- | --- | --- |
| All processes crash and restart on their machines, even on empty disks | A restart | The same, with one more write for each empty disk |
| All machines reboot with their disks, or a stopped cluster moves | A challenge, the delay and a lease: 6.9 s | The same |
| Most coordinators lose their disks, and all workers survive | Admitted after 3 s | Admitted after a heartbeat |
| Most coordinators lose their disks, and a worker is lost before it hears their replacements | 6.9 s | That worker's tasks wait for an operator. In `TakeoverTest` they run within 2 s of the command. |
| A cluster starts on a copy of a running cluster's store | 6.9 s | All tasks wait for the command. |
| The store fails while a stop's outcome is stored | Reads continued | No leases until the store returns |

An upgrade of a state without directory ids on new machines [waits for the command](bugs/second-cluster-displaces-earlier-release.md#the-fence) too.

The times are sums of the configured periods. At 2,000 machines one is lost every few minutes, so the fourth row is likely whenever most coordinators' disks are lost.
