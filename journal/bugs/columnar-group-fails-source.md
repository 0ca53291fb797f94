# The columnar path failed a source on small records

**Found by.** An independent test of the columnar path.

**How it showed.** With 32 views of 250 sums on a heap of 256 MiB, a burst of 256 records of 40 bytes failed the source for good, as "the updates of one record".

**Cause.** A batch cannot end inside a columnar group, so all 256 records counted toward the overrun that is meant for one.

**Fix.** A group has at most as many records as fit a quarter of that overrun, at the longest key and with every erasure's copies. Ordinary jobs keep 256.

**Test.** `BatchBuilderTest.columnarGroupOfSmallRecordsStaysWithinTheOverrunOfOneRecord`.
