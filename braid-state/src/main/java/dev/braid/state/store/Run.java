package dev.braid.state.store;

import dev.braid.state.Horizon;
import dev.braid.state.format.SegmentDescriptor;
import java.util.ArrayList;
import java.util.List;

/** An immutable set of entries with distinct keys, sorted by hash and cut into segments. */
final class Run {
  /** The {@link #oldestChangeNanos} of a restored run. */
  static final long UNKNOWN_NANOS = Long.MIN_VALUE / 2;

  final List<Segment> segments;
  final long sizeBytes;

  /** The times of the first and the last checkpoint whose changes the run holds. */
  final long oldestChangeNanos;

  final long newestChangeNanos;

  /** False while the run is being written, downloaded, compacted or scanned. */
  boolean isCompactable;

  /** An estimate of the median time of its keys, once {@link ExpiredRuns} has sampled them. */
  long medianTime = Horizon.NO_TIME;

  /** The scans that have yet to read this run's entries. */
  final List<RunScan> pendingScans = new ArrayList<>(0);

  private int writtenSegmentCount;

  Run(List<Segment> segments, long oldestChangeNanos, long newestChangeNanos) {
    this.segments = List.copyOf(segments);
    this.sizeBytes = segments.stream().mapToLong(each -> each.descriptor.getSizeBytes()).sum();
    this.oldestChangeNanos = oldestChangeNanos;
    this.newestChangeNanos = newestChangeNanos;
  }

  static long sumBytes(List<Run> runs) {
    return runs.stream().mapToLong(run -> run.sizeBytes).sum();
  }

  /** Counts a segment of a new run as written. The last makes it compactable, and returns true. */
  boolean countWrittenSegment() {
    isCompactable = ++writtenSegmentCount == segments.size();
    return isCompactable;
  }

  /** Returns the only segment that can hold a key with {@code hash}. */
  Segment findSegment(long hash) {
    int low = 0;
    int high = segments.size() - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (segments.get(middle).descriptor.firstHash() <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return segments.get(low);
  }

  List<SegmentDescriptor> listDescriptors() {
    return segments.stream().map(segment -> segment.descriptor).toList();
  }
}
