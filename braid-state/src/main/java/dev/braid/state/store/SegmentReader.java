package dev.braid.state.store;

import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SegmentIndex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Reads the indexes and the data of segments from memory, the disk cache or the object store. */
final class SegmentReader {
  /** Corruption in transit is transient, so only repeated corruption is taken for the object's. */
  static final int MAX_READ_ATTEMPTS = 3;

  /** An index is much larger than a block, so half as many fetches run. */
  private static final int INDEX_FETCH_WEIGHT = 2;

  private static final long BYTE_BUDGET_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Small runs hold the active keys, so they go ahead of all stores' large downloads. A run has at
   * most one segment this small.
   */
  private static final int SMALL_SEGMENT_DIVISOR = 8;

  private final StoreContext context;
  private final SegmentCache cache;
  private final Map<Segment, List<Waiter<SegmentIndex>>> indexWaiters = new HashMap<>();
  private final FetchQueue<Segment> queuedIndexFetches = new FetchQueue<>();
  private int runningIndexFetchCount;

  /** Receives the outcome of a read. */
  interface Waiter<T> {
    void handleRead(T result);

    /** Called in place of {@link #handleRead} if a compaction has replaced the segment. */
    default void handleRetirement() {
      throw new IllegalStateException("a segment was retired during its download or compaction");
    }
  }

  SegmentReader(StoreContext context, SegmentCache cache) {
    this.context = context;
    this.cache = cache;
  }

  /** Loads the segment's index. {@code waiter} may be called during this call. */
  void readIndex(Segment segment, Waiter<SegmentIndex> waiter) {
    SegmentIndex index = segment.getIndex();
    if (index != null) {
      waiter.handleRead(index);
      return;
    }
    List<Waiter<SegmentIndex>> waiters =
        indexWaiters.computeIfAbsent(segment, absent -> new ArrayList<>());
    waiters.add(waiter);
    if (waiters.size() == 1) {
      cache.readRange(
          segment,
          SegmentRange.ofIndex(segment.descriptor),
          loaded -> completeIndexRead(segment, loaded),
          () -> queueIndexFetch(segment));
    }
  }

  /** Loads an index that has never been in memory, ahead of those with a lower priority. */
  void prefetchIndex(Segment segment, LookupPriority priority) {
    if (segment.hasLoadedIndex() || segment.isRetired || !priority.isAbove(segment.indexPriority)) {
      return;
    }
    segment.indexPriority = priority;
    if (segment.isIndexFetchQueued) {
      queueIndexFetch(segment);
    } else {
      readIndex(
          segment,
          new Waiter<>() {
            @Override
            public void handleRead(SegmentIndex index) {}

            @Override
            public void handleRetirement() {}
          });
    }
  }

  /**
   * Loads an array that starts with all blocks of a segment that cannot be retired meanwhile. A
   * restore's download waits for the byte budget. It is copied to the disk cache, and so is the
   * segment that arrived with the checkpoint object.
   */
  void readData(Segment segment, Consumer<byte[]> onRead) {
    readIndex(
        segment,
        index -> {
          byte[] content = segment.getData();
          if (content != null) {
            cache.writeSegment(segment, () -> content, () -> onRead.accept(content));
            return;
          }
          SegmentRange<byte[]> range = SegmentRange.ofData(segment.descriptor, index);
          Runnable onMiss =
              segment.isDownloadPending
                  ? () -> downloadData(segment, index, onRead)
                  : () -> fetchRange(segment, range, onRead, () -> {});
          cache.readRange(segment, range, onRead, onMiss);
        });
  }

  /**
   * Starts the queued index fetches. A restore's first fetch of an index counts against the byte
   * budget but does not wait for it. Repeated ones do not count, or they could starve the download.
   */
  void startIndexFetches(long nowNanos) {
    while (queuedIndexFetches.canStartFetch(runningIndexFetchCount * INDEX_FETCH_WEIGHT)) {
      Segment segment = queuedIndexFetches.removeFirst();
      if (segment.isRetired || !segment.isIndexFetchQueued) {
        continue;
      }
      segment.isIndexFetchQueued = false;
      SegmentRange<SegmentIndex> range = SegmentRange.ofIndex(segment.descriptor);
      if (segment.isDownloadPending && !segment.hasLoadedIndex()) {
        context.resources.restoreBytes.chargeUnits(nowNanos, range.length());
      }
      runningIndexFetchCount++;
      fetchRange(
          segment,
          range,
          index -> completeIndexRead(segment, index),
          () -> runningIndexFetchCount--);
    }
  }

  /**
   * Reads from the object store. {@code onRead} does not run if the segment is retired and its
   * object is gone, but {@code onFinished} does.
   */
  <T> void fetchRange(
      Segment segment, SegmentRange<T> range, Consumer<T> onRead, Runnable onFinished) {
    fetchRange(segment, range, onRead, onFinished, 1);
  }

  void retireSegment(Segment segment) {
    segment.isRetired = true;
    segment.setIndex(null);
    cache.deleteSegment(segment);
    takeIndexWaiters(segment).forEach(Waiter::handleRetirement);
  }

  private <T> void fetchRange(
      Segment segment,
      SegmentRange<T> range,
      Consumer<T> onRead,
      Runnable onFinished,
      int attempt) {
    SegmentDescriptor descriptor = segment.descriptor;
    boolean isRestoring = segment.isDownloadPending;
    context.getRange(
        descriptor.getObject(),
        descriptor.getOffset() + range.offset(),
        range.length(),
        content -> {
          if (segment.isRetired) {
            onFinished.run();
            return;
          }
          byte[] bytes = content.orElseThrow(() -> describeFailure(segment, "does not exist"));
          context.addRestoredBytes(isRestoring ? bytes.length : 0);
          context.decodeInBackground(
              () -> range.decoder().apply(bytes),
              result -> {
                onFinished.run();
                onRead.accept(result);
              },
              corruption -> {
                if (attempt == MAX_READ_ATTEMPTS) {
                  context.resources.recordCorruptSection(
                      context.specification.prefix(), descriptor.index());
                  throw describeFailure(segment, "is corrupt: " + corruption.getMessage());
                }
                fetchRange(segment, range, onRead, onFinished, attempt + 1);
              });
        });
  }

  private void downloadData(Segment segment, SegmentIndex index, Consumer<byte[]> onRead) {
    SegmentRange<byte[]> range = SegmentRange.ofData(segment.descriptor, index);
    Consumer<byte[]> onFetched =
        data ->
            cache.writeSegment(segment, () -> joinContent(data, index), () -> onRead.accept(data));

    Runnable fetch = () -> fetchRange(segment, range, onFetched, () -> {});
    RateLimiter budget = context.resources.restoreBytes;
    if (range.length() <= context.settings.segmentBytes() / SMALL_SEGMENT_DIVISOR) {
      budget.chargeUnits(context.getNanos(), range.length());
      budget = context.resources.smallSegmentBytes;
    }
    awaitByteBudget(budget, budget.reserveUnits(context.getNanos(), range.length()), fetch);
  }

  /** Polls, since the budget may be raised meanwhile. */
  private void awaitByteBudget(RateLimiter budget, long ticket, Runnable action) {
    long nowNanos = context.getNanos();
    long waitNanos = budget.computeWaitNanos(nowNanos, ticket);
    if (waitNanos == 0) {
      action.run();
    } else {
      context.scheduleAction(
          nowNanos + Math.min(waitNanos, BYTE_BUDGET_POLL_NANOS),
          () -> awaitByteBudget(budget, ticket, action));
    }
  }

  private void queueIndexFetch(Segment segment) {
    segment.isIndexFetchQueued = true;
    queuedIndexFetches.addFetch(segment.indexPriority, segment);
  }

  private void completeIndexRead(Segment segment, SegmentIndex index) {
    if (!segment.isRetired) {
      segment.setIndex(index);
      takeIndexWaiters(segment).forEach(waiter -> waiter.handleRead(index));
    }
  }

  private List<Waiter<SegmentIndex>> takeIndexWaiters(Segment segment) {
    return Objects.requireNonNullElse(indexWaiters.remove(segment), List.of());
  }

  /** Not permanent: the next epoch skips the checkpoints that reference the object. */
  private IllegalStateException describeFailure(Segment segment, String problem) {
    return new IllegalStateException(
        "object " + context.getFullName(segment.descriptor.getObject()) + " " + problem);
  }

  private static byte[] joinContent(byte[] data, SegmentIndex index) {
    byte[] content = Arrays.copyOf(data, data.length + index.getBytes().length);
    System.arraycopy(index.getBytes(), 0, content, data.length, index.getBytes().length);
    return content;
  }
}
