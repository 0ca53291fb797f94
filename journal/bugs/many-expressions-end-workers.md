# One record under hundreds of text expressions ended two workers

**Found by.** An independent test of the [first limit on work](unnest-record-ends-workers.md).

**How it showed.** A view had a `CASE` of 200 `ILIKE` patterns under `UNNEST`. One record of 137 KB kept the event loop busy until the watchdog ended two workers, and the source failed.

**Cause.** Each step had its own 64 MiB, and nothing limited their sum. Steps outside `UNNEST` had no limit at all, and a search counted its text once, although it can
take the product of the text's and the pattern's length.

**Fix.** Under the input rules V6, `RecordWork` counts all steps of a view, and the view rejects a record beyond 256 MiB. Each step knows the views that need it. It counts for all of them, and
stops only once all have exceeded the limit, so no view affects another. A search also counts its long partial matches, and computed text counts
eight times, which keeps a view's buffers below about 30 MiB of text.

64 views can still take a minute together, and stored views cannot reject what they have counted before. So under all rules, the evaluation restarts the watchdog's timeout for each MiB, up to the
32 GiB that V6 permits for a whole job. A step also ends after a costly record.

- Dividing the limit by the number of a view's steps would reject a record for one costly expression among 200 cheap ones.
- One limit for the whole job would let a dropped view, which is not evaluated, change the others' rejections in a replay.
- Changing V5 would let a replay reject a record that a published row has counted. V6 therefore comes with language version 7.
- A thread-local counter for the watchdog is not allowed in the core, so the progress goes through `Clock`.

**Test.** `UnnestLimitTest.recordIsRejectedIfManyExpressionsTogetherAreCostly` and the tests after it, and `WatchdogTest.longStepThatReportsProgressIsNotReported`.

**Cost.** A new view rejects records beyond the limit. Each text function outside `UNNEST` now updates a counter, which was not measured. A stored view blocks its event loop for as long as such a record takes,
and beyond 32 GiB the watchdog still ends the worker.

**Not fixed.** The buffers of different views add up, so about a hundred different concatenations of a text of 900 KB, spread over views, can fill a heap of 256 MiB. An independent test ended two workers that way, with one record and 16 views.
Freeing a buffer after its last use would not cover the branches of a `CASE`. The fix to try evaluates such a record again, one view at a time. `UnnestLimitTest.computedTextsOfManyViewsFitASmallHeap` is expected to fail.

The views' times add up too. In the same test, three records of 136 KB under 60 views blocked an event loop, and another job's keys were unreadable for over 45 s. The progress reports keep the watchdog from
ending that worker. The fix to try evaluates a costly record off the event loop. `UnnestLimitTest.workOfManyViewsOnOneRecordTakesAFewSeconds` is expected to fail.
