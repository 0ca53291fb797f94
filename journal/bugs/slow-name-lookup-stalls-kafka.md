# One job's slow name lookup stalled all jobs

**Found by** an independent tester (a model).

**How it showed.** A job listed a retired host name, and the name server stopped answering. Events of another job were repeatedly 10 s late.
`reproductions/reports/slow-dns-stalls-all-jobs` shows it on real processes.

**Cause.** Names were resolved on the worker's only Kafka client thread.

**Fix.** `AddressResolver` resolves each name on another thread, with one lookup for a name at a time.

**Test.** `ClientThreadTest.hangingLookupDelaysNoOtherHost`.

**Cost.** A worker has one more thread for each name that is being resolved.
