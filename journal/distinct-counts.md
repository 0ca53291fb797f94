# Distinct counts

## Problem

`APPROX_COUNT_DISTINCT` must give one answer for one set of events, however they were combined, split or replayed. Else a
recovered task would publish another value under the same version.

The DataSketches HLL sketch (7.0.1, 4,096 registers) does not, as it is normally used. The same values in 20 random
orders, half of them through a union of four sketches:

| Distinct values | `getEstimate` | `getCompositeEstimate` |
| --- | --- | --- |
| 300 | 300 | 300 |
| 2,000 | 11 results, from 1,991 to 2,010 | 1,991 |
| 100,000 | 11 results, from 100,280 to 102,878 | 102,878 |

The default is the HIP estimator, which depends on the order of updates. The composite one depends only on the registers.

## Options

| Option | Outcome |
| --- | --- |
| Store the library's serialized sketches | `heapify` needs its memory module. With 7.0.1 that fails on JDK 17 (without an incubator module) and on 25. With 6.2.0 it works on 17 and refuses 25. |
| Our own canonical form, and rebuild a sketch through its private `couponUpdate` | Works on both, but took 25 to 28 µs for each dense result, on the owner's event loop. A batch read of 10,000 such keys would stall it for 270 ms. |
| The same form, and give the estimator its two sums directly | 9 µs with a shift and a minimum for each register. 1.8 to 2.2 µs with one table that yields both sums. Chosen. |

The blob is the sorted set of the library's coupons, and from 1,024 of them its registers. A union of sets reaches that size
whenever any part does, so the form does not depend on the grouping. Below it, the coupon count is the result.

The choice uses four package-private members of the library through method handles. `DistinctSketchTest` compares the
result with that of a sketch that is filled through the public API, and pins the stored bytes, so an upgrade that changes
either fails the build.

## Error

Over 100 sets each, the root mean square error was 1.1% at 1,024 and 2,000 values, 1.3% at 10,000 and 1.6% at 100,000. The
largest was 3.7%. The step from counting to estimating can lower the result while the row's version rises.
