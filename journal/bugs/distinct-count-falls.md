# `APPROX_COUNT_DISTINCT` can fall while its version rises

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** A key's count falls slightly, within the estimate's error, for example at its 1,024th distinct value.

**Cause.** The count is exact up to 1,023 values, and an [estimate](../distinct-counts.md) from then on, which can be lower.

**Why it is not fixed.** Keeping the highest published count would make a row depend on the order of its events, so a replay could differ. A
monotonic estimator would change the stored rows of existing jobs without changing their versions. It therefore needs a rule that applies
only to new views, which was not built.

**Test.** `DistinctSketchTest.estimateDoesNotFallWhenAValueIsAdded` is an expected failure.
