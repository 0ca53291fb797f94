# A costly filter on a backlog ended the worker

**Found by.** An independent tester (a model).

**How it showed.** With 3,000 `LIKE` patterns and a backlog, one step took over 30 s. Another job answered no read meanwhile, and the
watchdog ended the worker.

**Cause.** A source bounded its step by offsets, and not by time.

**Fix.** It also ends a step after 50 ms, and looks at the clock every 32 records. Routing does not depend on where a step ends (R1).

**Test.** `BatchBuilderTest.overdueStepEndsAfterAFewRecords`, and `reproductions/sql/keyword-filter-ends-worker`.

**Cost.** One reading of the clock for 32 records.
