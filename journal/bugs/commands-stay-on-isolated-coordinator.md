# Commands stay on a coordinator that is cut off

**Found by:** An independent tester (a model).

**How it showed:** The first URL was a coordinator that was cut off from all nodes and the store. `braid status` showed a running job as `degraded`, with no running task.
`braid restart` reported an unknown outcome, and tried no other URL.

**Cause:** Such a coordinator stays ready, because readiness needs no majority. A timeout of its connection to a worker counts as a request that may have arrived.

**Fix:** None was tried, for lack of time. The bug is open. Other nodes' forwarding and the deployments' probes also depend on readiness.

**Test:** `reproductions/faults/commands-stay-on-isolated-coordinator` is expected to fail.
