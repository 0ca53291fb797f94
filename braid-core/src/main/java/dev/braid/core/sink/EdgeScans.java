package dev.braid.core.sink;

import dev.braid.core.channel.RowFrame;
import dev.braid.core.connector.OffsetRanges;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The scans that hold the versions of one owner's keys. When a failure interrupts a snapshot, the
 * next one needs the same records and some later ones. It keeps the earlier scan and adds a second
 * for the rest, so a long scan is not repeated.
 */
final class EdgeScans {
  private @Nullable TopicScan earlierScan;
  private @Nullable TopicScan latestScan;

  /**
   * Keeps the scans that serve the keys of {@code frame} in {@code needed}, and returns the ranges
   * for which {@link #addScan} has to add one.
   */
  OffsetRanges selectScans(RowFrame frame, OffsetRanges needed) {
    if (earlierScan == null || !isPrefix(earlierScan, needed)) {
      earlierScan = null;
      if (latestScan != null && isPrefix(latestScan, needed)) {
        earlierScan = latestScan;
        latestScan = null;
      }
    }
    OffsetRanges remaining =
        earlierScan == null ? needed : needed.subtractRanges(earlierScan.getRanges());
    if (!remaining.isEmpty()
        && latestScan != null
        && latestScan.coversFrame(frame, remaining)
        && canAddScan(latestScan.getRanges())) {
      return OffsetRanges.NONE;
    }
    latestScan = null;
    return remaining;
  }

  /**
   * Returns whether a key's record in {@code ranges} would be newer than any in the earlier scan.
   */
  boolean canAddScan(OffsetRanges ranges) {
    return earlierScan == null || ranges.followsRanges(earlierScan.getRanges());
  }

  void addScan(TopicScan scan) {
    latestScan = scan;
  }

  /** Returns the scans in the order of {@link SinkFrame#scans}. */
  List<TopicScan> listScans() {
    return Stream.concat(Stream.ofNullable(latestScan), Stream.ofNullable(earlierScan)).toList();
  }

  boolean containsScan(TopicScan scan) {
    return scan.equals(earlierScan) || scan.equals(latestScan);
  }

  void clear() {
    earlierScan = null;
    latestScan = null;
  }

  /** Returns whether {@code scan} covers a part of {@code needed}, and the rest comes after it. */
  private static boolean isPrefix(TopicScan scan, OffsetRanges needed) {
    OffsetRanges remaining = needed.subtractRanges(scan.getRanges());
    return scan.coversAllKeys()
        && !remaining.containsRanges(needed)
        && remaining.followsRanges(scan.getRanges());
  }
}
