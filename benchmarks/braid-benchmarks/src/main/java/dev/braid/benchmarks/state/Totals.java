package dev.braid.benchmarks.state;

import com.fasterxml.jackson.databind.JsonNode;

/** The row of one account: the number of its events, and the sum of their amounts. */
record Totals(long version, long amount) {
  static final Totals ABSENT = new Totals(0, 0);

  static Totals parseRow(JsonNode row) {
    return new Totals(row.path("version").asLong(-1), row.path("total").asLong(-1));
  }

  /**
   * Returns the amount of an account's event with {@code ordinal}, which counts from 1. The row of
   * a split key may cover any subset of its events, so those have equal amounts.
   */
  static long getEventAmount(int rank, long ordinal) {
    return rank == Accounts.HOT_RANK ? 1 : rank % 1_000 + ordinal;
  }

  /** Returns these totals after the first {@code eventCount} events of the account. */
  Totals addEvents(int rank, long eventCount) {
    long amountSum = eventCount * (getEventAmount(rank, 1) + getEventAmount(rank, eventCount)) / 2;
    return new Totals(version + eventCount, amount + amountSum);
  }
}
