# Reads of the present returned another window if the windows were in local time

**Found by.** An independent test.

**How it showed.** A view had hourly windows on `ts AT TIME ZONE 'Asia/Tokyo'`. Without `until` or `window_start`, rankings, prefixes and the last windows
were those of nine hours ago.

**Cause.** `WindowRange` compared the worker's UTC time with bounds that are local times. `RankingIndex` evicted windows by the same distance.

**Fix.** `WindowPlan.convertWallTime` converts the clock with the view's stored rules. A zone that is not a literal determines no present, so the read gets 400.
`ts + INTERVAL '8' HOUR`, which the compiler advises for a fixed offset, had the same mistake. I first meant to add the constant to the clock, but
`local_ts - INTERVAL '8' HOUR` converts in the other direction, and the plan cannot tell the two apart. So a constant from 15 minutes to a day gets 400 too.

**Test.** `WindowRangeTest`.

**Cost.** Clients of views with such a constant must pass the parameter, also where the default was right.

A second independent test hid the offset in seconds, in a product and in a column. Those now need `until` too, as does any addend that is not a constant or derived from the time itself.
