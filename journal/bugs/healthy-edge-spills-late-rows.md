# Rows that a healthy edge spills are late

**Found by** the developers (models), in the simulation. The [spill threshold](../sink-memory.md) then rose, so that the seeds which check P3 no longer reach it.

**How it showed.** With the earlier threshold of four times `spillRowCount`, 3 of 3,000 seeds fail P3. In one a row was 2.25 s late. In two, a window
was unavailable for 2 s, which was not analysed. With the present threshold, keys of 400 bytes and a `spillRowCount` of 16 make rows over 2 s late without any fault.

**Cause.** A spilled row waits for a write of its mark, which happens once a second, and then for a scan of the store.

**Failed attempt.** Writing the marks to the local disk every 100 ms left the rows over 2 s late. The lower threshold was not restored, because it is part of
the product and would only make more rows late.

**Second attempt.** Without the rule that long keys spill before their sink stalls, the test's rows arrived in time, unless the store's budget was only 64 KiB.
`WorkerMemoryTest` and `SinkMemoryTest` passed, but `SinkCatchUpTest.rowsThatAReplaySpillsAreNotRepeatedAfterTheScanOfTheRestoredSpill` failed, and that was not analysed. The rule once
[prevented an exhausted heap](../input-limits.md#long-keys), and `LongKeysIT` was not run, so the change was left out.

**Test.** `PublicationDelayTest.rowsThatAHealthyEdgeSpillsReachTheTopicInTime` is expected to fail.
