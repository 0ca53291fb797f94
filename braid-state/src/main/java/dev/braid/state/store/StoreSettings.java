package dev.braid.state.store;

import java.util.concurrent.TimeUnit;

/**
 * The settings that all stores of a worker share.
 *
 * @param memoryBudgetBytes the heap for rows, indexes and buffers of all stores together
 * @param segmentBytes the size at which a run continues in another object
 * @param blockBytes the size of the unit that a lookup reads
 * @param deletionGraceNanos how long an object stays after it has become garbage
 * @param backupIntervalNanos see {@link dev.braid.state.BackupSpecification#refreshCount}
 */
public record StoreSettings(
    long memoryBudgetBytes,
    int segmentBytes,
    int blockBytes,
    long deletionGraceNanos,
    long backupIntervalNanos) {
  private static final int MIN_SEGMENT_BYTES = 256 << 10;
  private static final int MAX_SEGMENT_BYTES = 8 << 20;
  private static final int SEGMENTS_PER_BUDGET = 256;
  private static final int LARGE_SEGMENTS_PER_BUDGET = 64;
  private static final int METADATA_BUDGET_DIVISOR = 8;
  private static final int BLOCK_BYTES = 4 << 10;
  private static final long DELETION_GRACE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long BACKUP_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(10);

  public StoreSettings {
    checkMinimum("memoryBudgetBytes", memoryBudgetBytes, 1);
    checkMinimum("segmentBytes", segmentBytes, 1);
    checkMinimum("blockBytes", blockBytes, 1);
    checkMinimum("deletionGraceNanos", deletionGraceNanos, 0);
    checkMinimum("backupIntervalNanos", backupIntervalNanos, 1);
  }

  /** Creates settings with the production interval of backups. */
  public StoreSettings(
      long memoryBudgetBytes, int segmentBytes, int blockBytes, long deletionGraceNanos) {
    this(memoryBudgetBytes, segmentBytes, blockBytes, deletionGraceNanos, BACKUP_INTERVAL_NANOS);
  }

  public StoreSettings withBackupInterval(long intervalNanos) {
    return new StoreSettings(
        memoryBudgetBytes, segmentBytes, blockBytes, deletionGraceNanos, intervalNanos);
  }

  /** Returns the production settings, whose segments shrink with a small budget. */
  public static StoreSettings forMemoryBudget(long memoryBudgetBytes) {
    long segmentBytes = Math.max(MIN_SEGMENT_BYTES, memoryBudgetBytes / SEGMENTS_PER_BUDGET);
    return new StoreSettings(
        memoryBudgetBytes,
        (int) Math.min(MAX_SEGMENT_BYTES, segmentBytes),
        BLOCK_BYTES,
        DELETION_GRACE_NANOS);
  }

  /**
   * Returns the size of a compaction's segments. It is larger while the {@code metadataBytes} of
   * the worker's segments take much of the budget, so that the number of segments grows more
   * slowly.
   */
  int chooseCompactedSegmentBytes(long metadataBytes) {
    if (metadataBytes <= memoryBudgetBytes / METADATA_BUDGET_DIVISOR) {
      return segmentBytes;
    }
    return (int)
        Math.max(
            segmentBytes,
            Math.min(MAX_SEGMENT_BYTES, memoryBudgetBytes / LARGE_SEGMENTS_PER_BUDGET));
  }

  static void checkMinimum(String parameter, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          parameter + " is " + value + ", but must be at least " + minimum);
    }
  }
}
