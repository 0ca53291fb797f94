# A coordinator that is paused or restarts during a store outage

## The problem

Black-box seed 902277 broke P3 for 6.3 s. During a store outage one coordinator had restarted and another had been paused for 1.6 s. Neither
granted a lease before it had read the store, so two faults that did not overlap left no majority.

## The pause

A paused coordinator reads the store because a [takeover](coordinator-replacement.md) may have replaced it meanwhile. The takeover assumes that
a replaced process which runs can read the store within 1 s. The read after a pause gives more: a process that sleeps through the whole takeover
is harmless even if it wakes without the store. That had to stay.

| Option | Result |
| --- | --- |
| Grant at once | Unsafe (`GRANT_AFTER_PAUSE` in `specs/takeover.pml`). |
| Grant provisionally, and let a worker count that only beside an ordinary grant | My first plan, and unsafe: the ordinary grant can come from the one coordinator that was not replaced and has not heard of the takeover. |
| Grant once the read has timed out | Safe under the assumption, but it loses the stronger guarantee (`RESUME_WITHOUT_PEERS`). |
| Grant once the peers still do | Unsafe: a replaced peer may be about to exit, and this process would go on for a second longer (`RESUME_BEFORE_TIMEOUT`). |
| Both | Chosen. |

So a coordinator whose read has not succeeded 1.15 s after it woke grants again if either holds:

- Its pauses since it last granted add up to less than the takeover delay of 3 s. Then it has not slept through a takeover.
- As many other coordinators as form a majority are granting: both others of three, or three of the other four. A takeover replaces a majority,
  so it would have replaced one of those too, and that one would have exited. One peer is not enough (`RESUME_WITH_ONE_PEER`).

A pause of 3 s or more while another of three coordinators is down still waits for the store. From inside, that is exactly a takeover of those two.

## The restart

A restarted coordinator must know every revocation that its predecessor confirmed. Otherwise it grants a lease that was declared over. It keeps
nothing on disk, so only the store or its peers can tell it.

| Option | Why not |
| --- | --- |
| Copy the state from all peers | Unsafe (`STATE_FROM_PEERS` in `specs/leases.pml`). A stores a revocation, confirms it and restarts before B and C know of it. The new A copies their state. B then reads the store and gets the delayed confirmation, which with its own is a majority, while A and C grant. |
| The same, and confirm only what a majority knows | The knowledge can be as outdated as the confirmation, so two restarts in turn give the same schedule. |
| The same, and the peers drop the predecessor's confirmations when they answer | A replacement of B that neither A nor C has heard of can still hold one. |
| Keep the state on the local disk | An old disk looks like a current one, and a node with an old disk must catch up before it votes. |
| Confirmations that expire, and a wait before the copy | Chosen. The statements that admit a replacement must expire too. |

A status echoes a stamp of its receiver, and counts toward a majority for 3 s after that stamp. A restarted coordinator waits 3.3 s before it asks its peers.
Any majority that counted its predecessor was therefore complete before the copy, and its other members know the same.

My first model failed. A replacement that no peer knew could be that other member, restart too, and copy from peers of which only one had since heard of it. So all
answers must have the same generations, the copy takes no change until the store has been read, and it grants nothing to a worker that knows a later generation.
`specs/restart.pml` checks the result with three slots.

The process grants, but is not ready until it has read the store. Otherwise a rolling restart with wrong credentials would go through all coordinators.
