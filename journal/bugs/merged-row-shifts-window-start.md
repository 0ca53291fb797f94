# A merged row read `window_start` plus the window's size as the range's end

**Found by.** An independent test.

**How it showed.** In a merge of six hourly windows from 00:00, the output `window_start + INTERVAL '1' HOUR` was 06:00.

**Cause.** `window_end` compiled to that same sum, and a merge replaced every equal expression by the range's end.

**Fix.** From language version 6 on, `window_end` is an `Expression.WindowEnd`. Another spelling of the sum would not do, because a user can write each one.

**Test.** `MergedReadTest.rowHasTheBoundsOfTheRangeAndTheLowestTimeOfItsWindows`.

**Cost.** In a new view, `GROUP BY window_start + size` is no longer taken for `window_end`, and is refused.
