# A clock that was days behind gave result records old timestamps

**Found by** the developers (models).

**How it showed.** By reading the code. A windowed topic's retention could delete such records early. No run on real processes has shown it.

**Cause.** Kafka accepts any old timestamp by default, and `RecordClock` left the worker's clock only after a refusal.

**Fix.** It prefers the time of the latest commit marker while the worker's clock is over a minute behind it.

**Test.** `RecordClockTest.wallClockThatIsFarBehindTheLatestMarkerIsNotUsed`.

**Cost.** If a broker's clock is over a minute ahead, the records can have its time.

**The first transaction.** A task whose partitions are empty has no marker yet. It therefore asks for the start time of its first transaction
before the commit. If the records are over a minute older, it aborts them and writes them again with the broker's time. That costs one request.
`reproductions/kafka/slow-wall-clock-ages-first-rows` had 17 old rows among 128 without this step, and none with it.
