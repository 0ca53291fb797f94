# With an unread ranking, a flash sale exhausted the heap

**Found by.** An independent test.

**How it showed.** Two workers of 256 MiB had 20 owners each, and 500,000 events a second changed random keys. The `state` area reached 164 of its 64 MiB, and a worker ended.

**Cause.** `ChangedKeys` had a constant limit of 8 MiB for each task, and copied a round's keys beyond it. It reported those bytes, but never asked for room.

**Fix.** Both sets together take at most a quarter of the account's share, and a round keeps the set without a copy. Beyond that, the keys become a bitmap of hashes.
[ranking-budgets.md](../ranking-budgets.md) has the design.

**Test.** `RankingLimitsTest.changedKeysOfAllOwnersFitTheAreaWhileRowsDoNotLoad`.

**Cost.** On a small share, a smaller burst than before makes `ranked_through` wait for a pass over the owner's state.
The ranking still costs throughput in that case. On four cores of a busy machine, the job fell 74 s and 98 s behind in two runs and then caught up, while one run without
the ranking kept up. A worker's live heap was 112 MB in two samples of a third run. [Its scans were the cause](ranking-scans-delay-input.md).
