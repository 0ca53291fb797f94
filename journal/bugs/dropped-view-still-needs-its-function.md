# The sources still needed the function of a dropped view

**Found by.** An independent test of drops.

**How it showed.** A view whose event time called a function was dropped, and the jar was deleted. Every source of its group failed at its next start.

**Cause.** A source keeps the event time of each view with a retention, and evaluated it for dropped views too.

**Fix.** The clock of a dropped view keeps its stored entry, but compiles and evaluates nothing.

**Test.** `PartitionClockTest`.
