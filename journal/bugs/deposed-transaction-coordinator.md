# Sinks kept asking a transaction coordinator that had been replaced

**Found by** an independent tester (a model).

**How it showed.** A broker was cut off from the other brokers, but not from clients. After 130 s, up to 6 of 12 sink tasks had written
nothing. `reproductions/kafka/isolated-coordinator-blocks-sink` shows it on real processes.

**Cause.** The sink kept its coordinator after `CONCURRENT_TRANSACTIONS`, which a deposed one answers for good. A new lookup also took the
first answer, which can be that of the isolated broker.

**Fix.** After 1 s of that error, the sink looks the coordinator up again. Answers that name a coordinator which has just failed are delayed
by 200 ms, so any other answer wins.

**Test.** `TransactionCoordinatorTest`.

**Cost.** If the coordinator has not changed, a retry takes 200 ms longer.
