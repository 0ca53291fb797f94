# A result topic falls behind HTTP reads while rows are spilled

**This bug is open.**

**Found by.** The developers (models).

**How it shows.** With far more keys than fit in memory, or after a restore, the topic lacks rows that HTTP already serves.

**Cause.** Input is not slowed for a sink, and the scan for spilled rows waits for nearly the whole download.

**State.** [Catching up](../sink-catch-up.md) has become faster, but its delay has no bound. Slowing the input would let a sink's outage
delay HTTP reads.

**Test.** `PublicationDelayTest` has an expected failure for the restore. The saturated cores need a [soak run](../soak-runs.md).
