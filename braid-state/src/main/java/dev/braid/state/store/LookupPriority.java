package dev.braid.state.store;

import java.util.concurrent.TimeUnit;

/** How urgent a lookup is. Each limit leaves room for the higher priorities, which come first. */
enum LookupPriority {
  /** A reader waits for the key. */
  READER(64, 500, 9, 8),

  /**
   * The key has changed more than once without its stored value. So it is active, although no
   * recent run may hold it: it became active after the last checkpoint.
   */
  ACTIVE(48, 200, 7, 6),

  /**
   * The key has changed during a restore's download or just before the failure, so the result topic
   * lacks the change. Most other keys of a replay were published by the previous epoch.
   */
  UNPUBLISHED(40, 100, 5, 5),

  BACKGROUND(32, 50, 3, 4);

  /** The ranged GETs of a store that may be running when another starts. */
  final int maxRunningFetches;

  /** How far the worker's request budget may be in debt. This orders lookups across stores. */
  final long burstNanos;

  /** Caps the blocks that are fetched ahead of the download, and so read twice. */
  final int maxDuplicatePercent;

  /** Scales the number of a store's waiting lookups at which no other starts. */
  final int lookupLimitFactor;

  LookupPriority(
      int maxRunningFetches, int burstMillis, int maxDuplicatePercent, int lookupLimitFactor) {
    this.maxRunningFetches = maxRunningFetches;
    this.burstNanos = TimeUnit.MILLISECONDS.toNanos(burstMillis);
    this.maxDuplicatePercent = maxDuplicatePercent;
    this.lookupLimitFactor = lookupLimitFactor;
  }

  boolean isAbove(LookupPriority other) {
    return compareTo(other) < 0;
  }
}
