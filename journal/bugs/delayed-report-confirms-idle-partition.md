# A delayed report confirmed that a partition was idle

**Found by.** An independent tester (a model).

**How it showed.** In a fast replay, a proxy held an offset reply and the following fetches of an idle partition. Its next five events
expired.

**Cause.** `InputProgress` takes the lower of two rounds, which assumes that the second round was measured after the first. It checked only
that the reports arrived later.

**Fix.** An idle partition's report ends a round only if its offset request was sent after those of all reports of the previous round, by
the sources' wall clocks.

**Test.** `InputProgressTest.delayedReportOfAnIdlePartitionConfirmsNoLaterRound`.

**Cost.** If the clock of an idle partition's source is behind, each round takes that long.

## Clocks that are behind

The coordinators [correct a clock that is ahead](wall-clock-ahead.md), but not one that is behind. So the same stalls still expired events while the clocks
of all busy partitions' sources were more than a second behind. A report now also has its measurement and send times on the source's monotonic clock. The
receiver takes each source's clock offset from its quickest recent message (`ReportTimes`), and requires the same order on its own clock.
`InputProgressTest.delayedReportConfirmsNoLaterRoundWhileTheClockOfTheBusySourceIsBehind` tests a delay in Kafka and one in the network.

The estimate is late by the delay of that quickest message, so the check of the wall clocks stays too. Each report grows by two numbers.
