package dev.braid.core.rank;

/**
 * What decides whether a tracked window of {@code index} is evicted for lack of memory.
 *
 * @param priority among windows with one {@code demand}, the lowest is evicted first
 */
record WindowUsage(RankingIndex index, long startMillis, Demand demand, long priority) {
  /** The constants are in the order of eviction. */
  enum Demand {
    /** The window is not near the present, and has no recent query. */
    SPARE,
    /** The window is near the present, or the view has no windows. */
    OPEN,
    QUERIED,
    /** A query waits for the window's scan. */
    AWAITED
  }

  boolean isQueried() {
    return demand == Demand.QUERIED || demand == Demand.AWAITED;
  }
}
