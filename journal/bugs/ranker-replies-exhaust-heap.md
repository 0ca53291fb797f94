# The ranker's replies to waiting reads exhausted the heap

**Found by.** An independent test.

**How it showed.** 200 clients asked for `top?limit=1` of a ranking with 1,000 keys of 2,000 bytes, while an owner was down for a second. Its report ended a worker.

**Cause.** The ranker wrote the whole list for each waiting read in one step, whatever its `limit`. The asking side had reserved 64 bytes for each key.

**Fix.** A reply has only the requested keys. A ranker sends about 1 MB in a step and 125 MB a second, and drops reads that are no longer repeated. An owner's step
stops at 256 KiB of reports. The asking side reserves the keys' real size.

**Test.** `RankingLimitsTest.repliesToManyWaitingReadsLeaveInSmallStepsAndHaveOnlyTheRequestedKeys`, whose largest step had 301 MB before.

**Cost.** A ranker answers at most about 60 reads a second of a list with 2 MiB of keys.
