# A worker that loses both Kafka and its only peer is never revoked

**Found by:** An independent tester (a model).

**How it showed:** In a cluster of two workers, nobody was revoked after 50 s.

**Cause:** The link graph excluded the healthy worker, and the service check the other. With no worker left, the verdict was
discarded.

**Fix:** The link graph excludes the workers that miss a service first.

**Test:** `CombinedCutTest`.

**Cost:** None.
