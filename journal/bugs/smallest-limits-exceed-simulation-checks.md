# The smallest frames and segments exceed the simulation's limits

**Found by** the developers (models), in the simulation.

**How it showed.** Some seeds [needed over 60 s to converge](../convergence.md), and 4 of 60,000 [exceeded the memory limit](../store-overhead.md).
None published a wrong row. Both checks were relaxed, and are now restored. On f8350104, 1 of 2,000 seeds then failed: in 11732, with a budget of 4 KiB, a worker held 447 kB
against a limit of 424 kB, mostly in [pages of rows](../store-overhead.md) and segment metadata.

**Cause.** An edge has one unconfirmed frame, so frames of one row need a transaction for each row. A segment of 256 bytes has about 420 bytes of metadata, which cannot be evicted.

**Not fixed.** That would need several frames in flight on a row edge, and metadata that can be evicted. Neither was attempted. Nodes have frames of at least 16 KiB, and full segments of at least 256 KiB.

**Test.** `sinkWithFramesOfOneRowConvergesInTime` and `storeWithTheSmallestSegmentsStaysWithinItsMemoryLimit` in `ConvergenceScheduleTest` are expected to fail.
