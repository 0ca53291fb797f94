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

The coordinators [correct a clock that is ahead](wall-clock-ahead.md), but not one that is behind. So the same stalls can still expire old
events of a replay while the clocks of all busy partitions' sources, and of no idle one, are more than a second behind. Excluding that takes
a round trip from each owner to each source in every round.
`InputProgressTest.delayedReportConfirmsNoLaterRoundWhileTheClockOfTheBusySourceIsBehind` is the expected failure.
