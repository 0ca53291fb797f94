package dev.braid.simulation.checker;

import java.util.Map;
import java.util.Set;

/**
 * The memory of stores that does not shrink with the budget (docs/memory.md, "Outside the areas").
 * Each term has a maximum and covers only the measured bytes of its own classes, so it leaves the
 * limit for all other classes unchanged.
 */
final class StoreOverhead {
  /** A segment's objects and index, and its name in the garbage collector's sets. */
  private static final long MAX_SEGMENT_BYTES_PER_OBJECT = 1 << 10;

  /** Two pages of free rows (256 KiB), and 512 bytes for each of 512 lookups and 1,024 rows. */
  private static final long MAX_ROW_BYTES_PER_TASK = 1 << 20;

  private static final Set<String> SEGMENT_CLASS_NAMES =
      Set.of(
          "Segment",
          "SegmentDescriptor",
          "SegmentIndex",
          "Section",
          "ObjectName",
          "GarbageCollector");

  private static final Set<String> ROW_CLASS_NAMES =
      Set.of("PagedRowTable", "Shard", "LongKeyPool", "BlobTable", "Lookup");

  private StoreOverhead() {}

  /** Returns the part of {@code bytesByClass} that a worker may hold beyond its budget. */
  static long computeAllowedBytes(
      Map<Class<?>, Long> bytesByClass, int taskCount, int storedObjectCount) {
    long segmentBytes = 0;
    long rowBytes = 0;
    for (Map.Entry<Class<?>, Long> entry : bytesByClass.entrySet()) {
      Class<?> type = entry.getKey();
      if (SEGMENT_CLASS_NAMES.contains(type.getSimpleName())) {
        segmentBytes += entry.getValue();
      } else if (ROW_CLASS_NAMES.contains(type.getSimpleName())) {
        rowBytes += entry.getValue();
      }
    }
    return Math.min(segmentBytes, MAX_SEGMENT_BYTES_PER_OBJECT * storedObjectCount)
        + Math.min(rowBytes, MAX_ROW_BYTES_PER_TASK * taskCount);
  }
}
