# Waiting prefix reads of wide rows ended a worker

**Found by.** An independent test.

**How it showed.** With one owner down, 40 ranked reads a second of rows of 8,000 bytes ended a worker of 512 MiB after 17 s.

**Cause.** A read reserved 400 bytes for each row, whatever its width, and kept the other owners' rows until the last owner answered. A list kept up to 2 MiB of JSON
in the same way, and a ranking's read assumed keys of 64 bytes.

**Fix.** A running read can grow its reservation (`ReadEviction.tryReserveBytes`), which evicts the longest-waiting reads as a new read does. Without room,
a ranked read gets 503 and a list ends its page. A failed read also cancels the queries to its other owners.
An owner also loaded 64 pages at once, whatever its share of memory. It now loads as many as fit a quarter of that share, and at least two (`PageServerTest`).

**Test.** `PrefixScheduleTest.rankedReadReservesItsRowsAndFailsWithoutRoomForThem`, `RankingScheduleTest.readReservesItsKeysAndFailsWithoutRoomForThem`
and `ReadLimiterTest.grownReservationsEvictTheOldestReadAndAreReleased`.

**Cost.** A ranked prefix read whose own rows exceed the `requests` area (31 MiB of a heap of 512 MiB) now gets 409. It could succeed on an idle worker before.
