# A coordinator that exits while it misses a peer pauses all jobs

**Found by:** An independent tester (a model), who reviewed the [final checkpoints on SIGTERM](sigterm-writes-no-final-checkpoints.md).

**How it showed:** The link between two of three coordinators was cut, and one of them got SIGTERM. All sources stopped, and
`complete_through` became over 3 s old, although the other two stayed ready. No row was wrong. By the code, a blocked sink
prolongs the pause by up to 15 s.

**Cause:** `CoordinatorNode.prepareExit` counts only the peers that answer its own probe, and workers obey any coordinator's
shutdown notice. The final checkpoints introduced this bug.

**Fix:** Coordinators that miss each other exchange their statuses through workers (`StatusRelay`). If the probes find no majority, the exiting
coordinator also counts the peers whose status says that they know of its exit and are not exiting themselves. That order keeps two coordinators
that exit together from counting on each other.

**Test:** `CoordinatorLinkTest.exitingCoordinatorCountsOnAPeerThatOnlyWorkersReach` and `coordinatorsThatExitTogetherDoNotCountOnEachOther`, and
`reproductions/faults/coordinator-exit-pauses-all-jobs`.

**Cost:** While a coordinator is down or cut off, each peer sends two more small messages with every status.
