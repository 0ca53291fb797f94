# Reads that waited for a failed task made healthy keys answer 503

**Found by.** An independent tester (a model).

**How it showed.** Four exports, or ten batches, that waited for one task made a worker refuse most reads of another job.

**Cause.** A waiting read kept its part of the worker's memory for requests until its timeout. A read that failed before it had started kept
it for good.

**Fix.** At the limit, a new read evicts those that have waited longest, if for at least 250 ms. They end as at their timeout, with the rows
that they have. Small reads also have an eighth of the limit to themselves.

**Test.** `ReadLimiterTest`, and `waiting-exports-block-reads` and `waiting-batches-block-reads` in `reproductions/http`.

**Cost.** One lock for each read. Evicted reads keep their memory for up to 100 ms, so the limit can briefly be exceeded by its own size.

**Other attempts.** A separate budget for large reads would still refuse healthy batches. A short timeout for all reads above half of the
limit would fail large batches without any fault.
