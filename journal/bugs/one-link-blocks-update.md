# A coordinator that misses one worker cannot confirm an added sink

**Found by:** An independent tester (a model), who reviewed the fix for [one cut link](one-link-blocks-moves.md). The bug is older than that fix.

**How it showed:** The link between a coordinator and an owner's worker was cut. An update that added a sink to a view with a
retention got 503 from that coordinator after 31 s, and 200 from another after 1 s. The first one stayed ready, and called the
running job `recovering`.

**Cause:** `UpdateOperation.areAddedSinksKnown` and the job's status use only the task reports that this coordinator has received.

**Fix:** None, and no code was tried. Coordinators would have to relay reports, or forward the update to the one that misses the
fewest workers. Confirming it without the owner's report would break R13.

**Test:** `reproductions/known/one-link-blocks-update` is expected to fail.
