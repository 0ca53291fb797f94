# A coordinator that exits while it misses a peer pauses all jobs

**Found by:** An independent tester (a model), who reviewed the [final checkpoints on SIGTERM](sigterm-writes-no-final-checkpoints.md).

**How it showed:** The link between two of three coordinators was cut, and one of them got SIGTERM. All sources stopped, and
`complete_through` became over 3 s old, although the other two stayed ready. No row was wrong. By the code, a blocked sink
prolongs the pause by up to 15 s.

**Cause:** `CoordinatorNode.prepareExit` counts only the peers that answer its own probe, and workers obey any coordinator's
shutdown notice. The final checkpoints introduced this bug.

**Fix:** None, and no code was tried. Only the workers or the third coordinator can tell a cut link from a dead peer, and no message
carries that yet. The final checkpoints stay, since a stop without them can lose published counts.

**Test:** `reproductions/faults/coordinator-exit-pauses-all-jobs` is expected to fail.
