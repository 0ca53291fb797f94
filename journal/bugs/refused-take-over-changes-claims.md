# A refused takeover still took the claim

**Found by.** The developers (models).

**How it showed.** `braid repair --take-over` was refused because it also needed `--accept-loss`. The cluster acquired the topic's claim all the
same, so the sinks of the topic's owner failed at its next start.

**Cause.** The repair reset the claims before it planned the rest.

**Fix.** The claims are part of the `RepairPlan`, which one write stores as a whole.

**Test.** Only `reproductions/upgrade/refused-take-over-changes-claims`, which needs two clusters.

**Cost.** None.
