# Polls of many rankings stalled all keys of a job

**Found by.** An independent test.

**How it showed.** With 1,000 owners, 48 reads a second of 32 windows of 24 rankings delayed an unrelated event by over 20 s.

**Cause.** Each of 768 polls had its own limit of 10,000 queries a second, and their reports counted toward no memory area. Each report also searched all polls.

**Fix.** All polls of a ranker share that rate. New polls go first, and then those that were read last. Their reports count toward the `state` area, and the least
recently read polls end at a quarter of it. [ranking-budgets.md](../ranking-budgets.md) has the design.

**Test.** `RankingLimitsTest.allPollsShareOneRateOfQueriesAndTheOneThatIsReadStaysCurrent`.

**Cost.** Lists get older once the polls of one ranker have more than 2,000 owners together. Before, that limit applied to each poll.
