# A clock that was two hours ahead stopped a sink

**Found by** an independent tester (a model).

**How it showed.** Kafka refused every write with `INVALID_TIMESTAMP`, and two sinks initialized their producers 2,456 times in 45 s.
`reproductions/kafka/fast-wall-clock-stops-sink` shows it on real processes.

**Cause.** Records carried the worker's wall time, and Kafka refuses those that are over an hour ahead. A failed commit was repeated without
a delay.

**Fix.** After such a refusal, `RecordClock` takes its time from the latest commit marker, which has the broker's timestamp. It switches
back after another refusal, since the wrong clock may be a broker's. From the second failure in a row, a writer tries one commit a second.

**Test.** `RecordClockTest` and `ResultWriterLimitsIT.repeatsARefusedWriteOnceASecond`.

**Cost.** On such a worker, the first transaction of each sink task is refused.
