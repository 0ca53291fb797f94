# Commands stay on a coordinator that is cut off

**Found by:** An independent tester (a model).

**How it showed:** The first URL was a coordinator that was cut off from all nodes and the store. `braid status` showed a running job as `degraded`, with no running task.
`braid restart` reported an unknown outcome, and tried no other URL.

**Cause:** Such a coordinator stays ready, because readiness needs no majority. A timeout of its connection to a worker counts as a request that may have arrived.

**Fix:** A coordinator fails `/readyz` once it has lost its majority and hears no heartbeats of most workers, or of some while it misses the store too. Commands already
ask unready nodes last. It still answers status requests. Demanding a majority alone would have made workers refuse the status while two of three coordinators are down.
A first attempt counted suspected workers, but a coordinator that hears nobody suspects nobody.

**Test:** `NetworkCutTest.onlyACoordinatorThatLosesItsPeersAndTheWorkersIsIsolated`, and `reproductions/faults/commands-stay-on-isolated-coordinator`.

**Cost:** If most coordinators and most workers are down, the remaining workers forward no status request. The remaining coordinator answers it.
