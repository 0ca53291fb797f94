# A merged row was no prefix of its partition, and one version had several rows

**Found by.** An audit found the second effect, and an independent test the first.

**How it showed.** Without any fault, 4 to 8% of the merged rows of a key counted a later event of its partition and lacked an earlier one.

**Cause.** The windows of a key had different owners, whose answers were merged whatever their cursors were. One owner was not enough either:
it got at most 64 windows with accumulators in one subset, or one with a user-defined aggregate, and could answer those at different moments.

**Fix.** A new tumbling view routes a key without its window, and the owner merges the whole range in one call. A stored view with several owners
gets 400, which names the way on. [The design](../merged-windows.md#one-owner-for-all-windows-of-a-key) has the options and the measurements.

**Test.** `MergedReadTest.allWindowsOfAKeyAreInOneAnswer`, `onlyNewViewsRouteWithoutTheWindow` and `storedViewIsMergedOnlyWhereThatIsExact`.

**Cost.** Merged reads of most stored views are refused until the view is added again. The result partitions of new tumbling views do not follow
Kafka's default partitioner. A merge that would process more than 128 MiB is refused.
