# Relative milliseconds and dates with an hour were read as epoch seconds

**Found by.** An audit.

**How it showed.** Without `timestamp_unit`, an uptime of 11 to 47 days in milliseconds is a number of seconds in this century, and so is `2027010612`. A submission accepted a
topic that had only such numbers, and its events went to wrong windows.

**Cause.** The number alone does not determine its unit, and the check of the sample needed other numbers that contradict it.

**Fix.** A submission is refused if all detected seconds of a column or a `CAST` are over 10 years old, or over 3 years ahead. The audit proposed one year from the Kafka timestamps.
That would refuse every replay of a data set that was recorded two years ago, which is far more common than an uptime. At the wider limits, the coordinator's clock serves as well as Kafka's.

**What remains.** 13% of the range is still accepted, which in 2027 is an uptime of 17 to 22 days. Those records equal a replay of recent history. An empty topic gives no sample, and `braid run` has no present to compare with.

**Test.** `SampleCheckTest.detectedSecondsFarFromThePresentAreRefused`.

**Cost.** A topic whose seconds really are that far away needs `timestamp_unit = 'seconds'`.

The first version refused a job with times in milliseconds and a card's expiry in seconds, for which no `timestamp_unit` is right. An independent test found that. The check now applies only if one column or `CAST` gets numbers.
