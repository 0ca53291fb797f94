# `APPROX_COUNT_DISTINCT` can fall while its version rises

**New views are fixed. In the views of earlier releases it is no wrong answer.**

**Found by.** The developers (models).

**How it shows.** A key's count falls slightly, within the estimate's error, for example at its 1,024th distinct value.

**Cause.** The count is exact up to 1,023 values, and an [estimate](../distinct-counts.md) from then on, which can be lower.

**Fix.** A new view (language version 2) uses Ertl's improved raw estimator, which no higher register can lower, and reports at least 1,024 once it
estimates. The blob is unchanged, and the result still depends only on the set of values.

**Test.** `DistinctSketchTest.estimateIsCloseAndDoesNotFallWhenAValueIsAdded`, and `StoredViewTest` for stored plans.

**Cost.** A new view's estimates differ slightly from those of a stored one, and can stay at 1,024 for a few dozen values.

## What remains

A stored view keeps the old estimator. Any blob may have been published before the upgrade, so a function of the blob that keeps every published value is the
old function. Keeping the highest published count would make a row depend on the order of its events. Add the view under a new name to get the new estimator.

## Why that is no wrong answer

The function promises an estimate with a standard error of 1.6%. P2 promises that a row's version never falls, and that one version has one value. The old
estimator keeps both: its blob is the exact union of the key's values, no event is lost or repeated, and the result is a function of the blob.
A value that falls while its version rises breaks no promise, as a sum with refunds shows. Raising the estimate would break one, by giving a published version a second value.
`DistinctSketchTest.estimateOfAnEarlierReleaseStaysWithinItsErrorWhereItStopsBeingExact` checks the error on the ten sets that showed the fall.
