package dev.braid.benchmarks.state;

import java.util.BitSet;
import java.util.stream.IntStream;

/** A small job with two owners, of which only the first is seeded. */
final class TestJob {
  static final int ACCOUNT_COUNT = 20_000;
  static final Accounts ACCOUNTS = new Accounts(7, ACCOUNT_COUNT, 10);
  static final AccountJob JOB = new AccountJob(ACCOUNTS, 2, BitSet.valueOf(new long[] {1}));

  private TestJob() {}

  static int findRank(boolean isSeeded) {
    return IntStream.range(0, ACCOUNT_COUNT)
        .filter(rank -> JOB.isSeeded(rank) == isSeeded)
        .findFirst()
        .orElseThrow();
  }

  /** Adds the account's first {@code eventCount} events to its old totals, one by one. */
  static Totals computeRow(int rank, int eventCount) {
    Totals row = JOB.isSeeded(rank) ? ACCOUNTS.getStoredTotals(rank) : Totals.ABSENT;
    for (int ordinal = 1; ordinal <= eventCount; ordinal++) {
      row = new Totals(row.version() + 1, row.amount() + Totals.getEventAmount(rank, ordinal));
    }
    return row;
  }
}
