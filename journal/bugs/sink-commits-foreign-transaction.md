# A sink could commit another producer's transaction

**Found by** the developers (models).

**How it showed.** By reading the code. Consumers could get records that their producer had never committed.

**Cause.** [An earlier fix](hanging-transaction-of-expired-id.md) committed every open transaction that no broker listed. Brokers also omit ids
that Braid may not describe, and those of a transaction log partition without a leader.

**Fix.** A writer commits only for producer ids that Kafka has named to it for its task's own transactional ids.

**Test.** `TransactionLogLossIT.writerCommitsNoTransactionOfAnUnknownProducer`.

**Cost.** A restarted task cannot prove that a transaction of an expired id is its own, so the job stays `sink_blocked`.
