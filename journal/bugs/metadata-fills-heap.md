# Segment metadata and the counters of split windows can fill a heap

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** It has not been seen. By calculation, it takes over 600 GB of state, or millions of unexpired windows with split keys, on
a worker of 512 MiB.

**Cause.** Neither can be evicted, and nothing refuses the state that needs them.

**State.** The budget now covers records of 1 MB, scans of result topics and reads of wide rows, and a record with too many deltas fails
only its source. Evicting the metadata was not attempted.

**Test.** `SegmentMetadataTest` is expected to fail, with about 150 KB of metadata in a budget of 4 KiB. So is `WindowCountsTest`, for the counters.
