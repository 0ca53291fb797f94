# A sink with a small `max.message.bytes` counted as stalled

**Found by.** An independent test of the connectors.

**How it showed.** A sink that committed 50 transactions a second was reported as `kafka_unreachable`, and a cancellation gave up on it with most rows undelivered.

**Cause.** A transaction has one record batch for each partition, so one batch of rows can take thousands. Only its end counted as progress.

**Fix.** Each transaction counts, for the writer's health and for a stop. That alone did not fix the cancellation, because the owner gives up, and it sees only confirmations. So the sink's status to an owner whose frame waits counts the transactions too. A throttle or an earlier failure is still reported. Smaller batches would not have sufficed, because one frame alone can take 2,000 transactions.

**Test.** `WriterHealthTest.batchThatTakesManyTransactionsIsNoProblem` and `CancelScheduleTest.cancellationWaitsForABatchThatTakesManyTransactions`.
