# Reading records as producers send them

## The problem

Release f62751a read a record in exactly one way, and any failure removed it from all views. Each of these inputs gave a wrong
result while the job said `running`:

| Input | Result in f62751a |
| --- | --- |
| Four payments of 1,000: normal, `qty` 0, no `ts`, `ts` in microseconds | A revenue of 1,000, because other views divided by `qty` or had windows |
| Epoch seconds | One window in January 1970, and nothing rejected |
| Fields in another letter case, or a Kafka Connect envelope | One row of NULLs, and nothing rejected |
| A schema registry prefix, `2.0` as `BIGINT`, `3.3000000000000003` as `DECIMAL(12, 2)`, nine usual spellings of a time | Rejected, with no log line |

Decoding is part of the stored format (R1), so the old behaviour stays as `InputRules.V1`. On 2,000,000 generated records, with and
without `strict_types` and a `NOT NULL` column, V1 gives the same deltas and the same reasons as the jars of f62751a, byte for byte.
The four job files of that comparison compile to the same JSON plan.

## Decisions

**A bad value is a failed expression.** The evaluator already worked out lazily whether a view needs a failed value. A bad column now
enters that mechanism, so `WHERE`, `FILTER` and `CASE` protect it too. Reading it as NULL was the alternative, but that lowers a sum
without any count. Under `strict_types` every failure still rejects the record for all views, for users who want their views to
cover the same records.

**A record with none of the declared fields is counted and reported, not rejected.** With the single nullable column `coupon`, a record
without it belongs to the key NULL, and rejecting it would give a wrong total. It has its own count, `unmatched_count`.

**The unit of an epoch number is chosen for each number.** The years 2000 to 2099 span a factor of 4.3, so at most one unit fits.
Learning the unit from earlier records would need stored state, and fails for mixed producers. A string of digits has no fallback to
milliseconds, because `"202701061200"` would silently become 1976.

**Spellings of times use a fixed grammar.** The JDK's formatters and time zone database change between releases. So `+01:00[Europe/Paris]`
is read by its offset, and a region or an abbreviation alone is refused. `13/06/2027` is refused like `01/06/2027`: accepting it would
count a producer's records only from the 13th of each month. `CAST(n AS TIMESTAMP)` still takes milliseconds. It leaves no operation
in a stored plan, so no version of the rules could change it. The released docs also promise "as epoch milliseconds" for that cast, and
`CAST(CAST(t AS BIGINT) AS TIMESTAMP)` would no longer return `t` for 36 days of 1970.

**The job counts a record once, although each update's views have their own sources.** Such a source evaluates the earlier groups' views
on the records that it rejects or finds unmatched, with their start offsets, rules and gaps, and keeps a second count of those that they
count too. The job's total is the sum of the differences. Exchanging the rejected offsets would need memory without a bound, and the
maximum of the groups' counts is wrong whenever two groups reject different records.

**Noise needs many digits and a small error.** These simpler tests fail:

| Test | Counterexample |
| --- | --- |
| Round to 15 significant digits | Refuses `0.09999999997671694` (1000000.1 - 1000000), and accepts `99999999999999.004` |
| An absolute tolerance | Rounds a real `1e-18` to zero, and refuses `1234567890.1200001` at a millionth of a cent |
| A relative tolerance | Refuses `5.551115123125783e-17` (0.1 + 0.2 - 0.3) |

The rule asks for 13 significant digits, and for an error below a tenth of the last digit that is also either a millionth of that digit,
a few units in a double's last place, or exactly that of a widened 32-bit float. It reads all of 20,000 generated order totals exactly,
and refuses each of them with a fee of 0.001 to 0.009 added.

**An envelope has exactly the members `schema` and `payload`,** as Kafka's converter demands. A source that already declared
`payload ROW(...)` keeps reading the envelope itself, and gains the logical types. Those matter: the Base64 decimal `"1234"` is also a
valid number, and means -26588.24. The decoder caches the bytes before the last payload, so an envelope with a schema of 500 bytes costs
about as much as its payload alone. The first version of that shortcut counted the nesting depth from the payload, so a record at the limit
would have been accepted or not depending on the record before it. `RecordShapeTest` now compares a used decoder with a new one.

**The coordinator samples the topic,** because only nodes have Kafka's credentials. It reads after the job is stored, and only warns, since
a column may be meant for records that are yet to come. It runs no user-defined function.

**Log lines come from the statistics,** which a thread of each worker polls. Logging in the task would repeat lines during a replay, and
could block the event loop.

## Speed

The figure is the time of `evaluateRecord` for the main job, relative to f62751a. Both versions ran in one JVM, in two class loaders, in
alternating passes over 5,000 records, because the machine was busy. Each range covers the medians of 8 JVMs (16 in the last row).
f62751a against itself gave 0.97 to 1.02, at 115 to 230 ns a record.

| Step | Relative time |
| --- | --- |
| The new rules | 1.05 to 1.09 |
| No branch on the letter case for a predicted name | 1.03 to 1.08 |
| Bit sets of views only after a failure | 1.01 to 1.07 |
| Steps in an array, not a list | 1.00 to 1.05 |
| One state word for each field | 0.97 to 1.06 |
| No whitespace loops around the outer braces | 0.99 to 1.04 |
| A path without a loop for integers of up to eight digits | 0.86 to 1.00, median 0.94 |

Two guesses were wrong, and were reverted. Inlining the string path into the member loop gave 1.05 to 1.16. Treating unused columns as
undeclared gained about 1% on ordered fields, and cost 8% on shuffled ones.

On an idle machine, `braid run` over 40 million clean events, in 7 alternating runs, took a median of 15.3 user seconds (14.5 to 18.1) on f91713b and 15.7 (15.1 to 19.0) on f62751a.
