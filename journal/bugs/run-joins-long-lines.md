# `braid run` dropped the middle of a long record

**Found by.** An independent tester (a model).

**How it showed.** With records of 10 MiB and 10 MB, the second one's text had 6,592,128 characters instead of 10,000,000, and nothing was rejected.

**Cause.** `ChunkReader` ignored a line feed that might be part of a schema id: any in the first four bytes of a block, or shortly after a zero byte.
It then applied the limit of one record to both lines.

**Fix.** It keeps the last bytes of the previous block, and ignores a line feed only after a zero byte that follows another line feed.

**Test.** `LocalRunTest.recordLimitAppliesToEachOfTwoLongLines` and `reproductions/connectors/run-joins-long-lines`.

**Cost.** None.
