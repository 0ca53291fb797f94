package dev.braid.state.store;

import dev.braid.state.Horizon;
import dev.braid.state.format.SegmentDescriptor;
import java.util.Arrays;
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

  /** False while the run is being written, downloaded or compacted. */
  boolean isCompactable;

  /** Whether the object store lacks an intact copy of one of the segments. */
  boolean needsRewrite;

  /** An estimate of the median time of its keys, once {@link ExpiredRuns} has sampled them. */
  long medianTime = Horizon.NO_TIME;

  /** A copy of each descriptor's first hash, which saves a search two cache misses at each step. */
  private final long[] firstHashes;

  private int writtenSegmentCount;

  Run(List<Segment> segments, long oldestChangeNanos, long newestChangeNanos) {
    this.segments = List.copyOf(segments);
    this.firstHashes = segments.stream().mapToLong(each -> each.descriptor.firstHash()).toArray();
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
    return segments.get(findSegmentIndex(hash));
  }

  int findSegmentIndex(long hash) {
    int index = Arrays.binarySearch(firstHashes, hash);
    return index >= 0 ? index : Math.max(0, ~index - 1);
  }

  List<SegmentDescriptor> listDescriptors() {
    return segments.stream().map(segment -> segment.descriptor).toList();
  }
}
