# A resumed job can stay `recovering` for a whole commit interval

**Found by:** An independent tester (a model).

**How it showed:** A job with `commit_interval_ms = 60000` was cancelled and resumed under load. Its sinks stayed `catching_up`,
and `braid submit` took 62 s. Only the status and the waiting time were affected.

**Cause:** By the code, `RowSender` tells a sink that its owner is current only in a new frame, or in a notice while no frame is
unconfirmed. If the second frame leaves before the owner is current, its confirmation takes a commit interval.

**Fix:** None, and no code was tried. A lagging sink could confirm frames at once, but keys would then get rows more often than
`commit_interval_ms`.

**Test:** `reproductions/jobs/resumed-job-recovers-for-commit-interval` is expected to fail.
