# Epoch numbers that became 1970

## Problem

Google Analytics exports `"20270106"` beside a time in microseconds. With `timestamp_unit = 'microseconds'` that date was 20 seconds after
1970, and nothing was rejected. The same happened under every stated unit, to dates without quotes, to incomplete dates, in a `CAST`, and to
seconds from before 2000, which fell back to milliseconds. The [earlier fix](bugs/stated-unit-misreads-compact-date.md) had covered only 14 digits
under two units.

## Options

They were compared by reasoning, since none has a measurable cost.

| Option | Outcome |
| --- | --- |
| Require `timestamp_unit` | It breaks every job with ordinary seconds or milliseconds, and does not help the dates. |
| Reject every number outside 2000 to 2099 | It also rejects birth dates in milliseconds, which were read correctly. |
| Reject the numbers that would become 1969 or 1970, or leave the calendar | Chosen. That covers seconds from the year 971 to 2969. Zero is the same in every unit, and stays. |
| Read the JSON number `20270106` as a date under a stated unit | A test stream that counts milliseconds from zero reaches that number after 5.6 hours, and would silently jump to 2027. It is rejected instead, and a string stays a date. |
| Refuse a sample with any number of no unit beside seconds | One bad record would block a submission, or void a run over a large file. The threshold is 1 in 100, and 0 and -1 do not count. |
| Switch stored views to the new rules | A stored view that reads small milliseconds correctly would start to reject them. Stored views keep their rules (R1). |

The rules are `InputRules.V4`, for views of language version 5. A number in the years 2000 to 2099 takes the first branch, so it runs no regular expression.
A submission reads its sample a second time, before the job starts, only if a view detects a unit. The main job does not.

## Cost

Test data such as `"ts":60000` now needs `timestamp_unit = 'milliseconds'`. Four of Braid's own test classes had such data.

## What no rule can fix

[Milliseconds of early 1970](bugs/cast-takes-seconds-as-milliseconds.md) and the date and hour `2027010612` are valid seconds of this century.
