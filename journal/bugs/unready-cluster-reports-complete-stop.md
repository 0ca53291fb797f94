# A cluster that was never ready reported a complete stop

**Found by:** An independent tester (a model).

**How it showed:** All nodes crashed, and started again while the object store was down. After SIGTERM each exited with 143, which says that
the checkpoints cover all published rows. They did not, so deleting the input then lost 1,000 counted events.

**Cause:** A coordinator that had never been ready exited without an outcome, as if another one remained to report it.

**Fix:** Such a coordinator reports incomplete checkpoints, unless it knows a cluster state without jobs, or a peer is ready.

**Test:** `NodeStartTest.coordinatorThatHasNeverReadTheStoreReportsAnIncompleteStop`, and `reproductions/operator/unready-cluster-reports-complete-stop`.

**Cost:** A coordinator that cannot read the store exits with 1 on SIGTERM, even if the store is empty or the previous stop was complete.
