# Event time while the input is silent

## Problem

With a retention of 10 s, a producer paused for 60 s and then sent its events in order. Only 40 of 70 counted. A partition was idle after
10 s without a record, and once all were idle, event time went on at the speed of the monotonic clock. That was meant to expire a dead
topic's last windows, but a job cannot tell a dead topic from a producer that is buffering.

## Options

| Option | Result |
| --- | --- |
| Stop the extrapolation, and take the latest partition's time once all are idle | Silence still moves event time from the slowest partition to the fastest. |
| Take the slowest partition's time once all are idle | The first partition to get a record after the pause is then the only one that counts, while the others' delayed events are still on their way. |
| **Count idleness only while other partitions receive records** | Silence changes no state at all, so a pause of any length equals no pause. |

The first two were rejected by reasoning, and not built.

## Design

A source no longer decides on idleness. It reports the offset of its last record with a valid time. An offset, unlike a flag, survives
reports that are dropped or merged. `InputProgress` already works in rounds of at least a second, each with a report from every source.
It counts the rounds in which any offset changed, and a partition is idle after ten such rounds without a change of its own.

Nothing stored changes. A restarted task counts from zero, which only delays expiry. The price is that a dead topic keeps its last
retention of windows, and that a sparse topic with an empty partition needs ten events, in different rounds, before it expires anything.

The first version failed 14 of 500 seeds. An owner used its slow periodic checkpoints for expiry until the horizon lagged its bound by 10 s
of event time. With a bound that stands still, that never happened, and windows stayed sealed but unexpired for minutes. The lag is now
measured on the monotonic clock too.

## Checks

The two `silenceOfTheWholeInput` schedules of `ExpiryScheduleTest`, the mutation `r13-silence-makes-partitions-idle`, and `RetentionIT`.
Two checks relied on the old behaviour: `LeakCheck` and one schedule waited for a silent topic to expire. Both now send later events first.
`WindowsIT` and `oneBadTimestampExpiresNothing` left one partition empty, which now holds the horizon back in silence. The first timed out.
The second passed without testing anything, which only its two surviving mutations showed. Both now write to that partition.
