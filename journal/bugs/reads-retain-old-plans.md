# Reads retain old copies of a plan

**Found by:** An independent tester (a model).

**How it showed:** A worker with 256 MiB that answered ten reads a second exited with a full heap after two minutes, without any
fault (`reproductions/core/reads-retain-old-plans`). The view had a retention, sinks, and a plan of 7 MB.

**Cause:** `RowRoutes` cached up to 1,024 codecs for each event loop, by the identity of their plan. Each write of a job's
definition makes every node parse the plan again, and the next read pinned that copy.

**Fix:** `ViewCodecCache` holds only weak references. An eviction at the next read would not do: each idle loop would keep a copy.
No other long-lived map has a plan as its key.

**Test:** `ViewCodecCacheTest.outdatedPlanIsCollectedWithoutAnotherRead`.

**Cost:** A loop may build a view's codec again after a garbage collection.
