# A sink can repeat the scan of its topic

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** A sink that restarts more often than a long scan takes makes no progress. With a failed or small disk, it catches up in
quadratic time.

**Cause.** The scan's versions belong to one epoch, and those that exceed its buffer need the [local disk](../sink-memory.md).

**State.** A scan now survives a failure of the producer, and is long only after a partition has lost records or an owner was rebuilt.
Keeping it across epochs was not attempted.

**Test.** `SinkCatchUpTest` and `SinkMemoryTest` each have an expected failure. Without a disk, the sink scans about 6,400 records for 200
keys.
