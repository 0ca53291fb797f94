# A slow partition's group offset fell, and its retention margin turned negative

**Found by** an independent tester (a model).

**How it showed.** After ten more records, the committed offset went from 4,090 to 2,048, and the margin to -2,042.
`reproductions/kafka/slow-partition-negative-retention-margin` shows it.

**Cause.** While the trim offset was in another block than in the retained checkpoint, the source claimed the whole block before it. But a
successor keeps the hot sets of its restored block and of the next one, so it never derives that next one again.

**Fix.** The block before counts only once the trim offset is two blocks ahead. That block then starts after the retained trim offset.

**Test.** `SourceLimitTest.marginStaysNonNegativeWhenASlowPartitionEntersTheNextBlock`. `specs/hot-sets.pml` checks that the smaller claim
is enough.

**Cost.** None.
