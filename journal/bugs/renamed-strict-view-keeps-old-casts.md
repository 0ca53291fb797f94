# A strict view that was added after an upgrade kept the earlier release's casts

**Found by.** An independent tester (a model).

**How it showed.** A job of da05373 with `strict_types` cast text to BOOLEAN. The same view, added under a new name, counted one of `true`, `yes`, `t` and `1`.
A new job with the same file counted four.

**Cause.** A regression of [the check of earlier views](added-strict-view-counts-rejected-records.md). It evaluated their stored plans, which keep their dialect.

**Fix.** An update under `strict_types` also compiles the file as a new job. The group stores those plans that differ (`ViewGroup.recompiledViews`), so that they never
change (R1), and checks them in place of the stored ones. If the file is invalid as a new job, the group checks the stored plans.

**Test.** `AddedViewTest.strictViewChecksAStoredViewInTheCurrentDialect`, and `reproductions/upgrade/renamed-strict-view-keeps-old-casts`.

**Cost.** A second compilation, and a copy of each differing plan in the cluster state for each such update. The field extends format version 6.
