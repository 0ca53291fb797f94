package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import dev.braid.state.UnreadableSegmentException;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SegmentIndex;
import dev.braid.state.store.SegmentRange.Content;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads the indexes and the data of segments from memory, the disk cache or the object store. */
final class SegmentReader {
  /** Corruption in transit is transient, so only repeated corruption is taken for the object's. */
  static final int MAX_READ_ATTEMPTS = 3;

  /**
   * Up to this size a GET's latency shows how loaded the path is. Its bytes are verified on the
   * event loop, which takes less time than waiting behind downloads for a background thread.
   */
  private static final int MAX_SMALL_GET_BYTES = 512 << 10;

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
      segment.indexCacheRead =
          cache.readRange(
              segment,
              SegmentRange.ofIndex(segment.descriptor),
              segment.indexPriority,
              loaded -> completeIndexRead(segment, loaded),
              () -> queueIndexFetch(segment));
    }
  }

  /** Like {@link #readIndex}, but {@code onRead} never runs if the segment is retired first. */
  void readIndexUnlessRetired(Segment segment, Consumer<SegmentIndex> onRead) {
    readIndex(
        segment,
        new Waiter<>() {
          @Override
          public void handleRead(SegmentIndex index) {
            onRead.accept(index);
          }

          @Override
          public void handleRetirement() {}
        });
  }

  int countIndexReads() {
    return indexWaiters.size();
  }

  /** Loads an index that has never been in memory, ahead of those with a lower priority. */
  void prefetchIndex(Segment segment, LookupPriority priority) {
    if (segment.hasLoadedIndex() || segment.isRetired || !priority.isAbove(segment.indexPriority)) {
      return;
    }
    segment.indexPriority = priority;
    cache.raisePriority(segment.indexCacheRead, priority);
    if (segment.isIndexFetchQueued) {
      queueIndexFetch(segment);
    } else {
      readIndexUnlessRetired(segment, index -> {});
    }
  }

  /**
   * Loads an array that starts with all blocks of a segment that cannot be retired meanwhile. A
   * restore's download waits for the byte budget. It is copied to the disk cache, and so is the
   * segment that arrived with the checkpoint object.
   */
  void readData(Segment segment, Consumer<byte[]> onRead) {
    byte[] content = segment.getData();
    if (content != null && segment.isUploadPending) {
      // The uploader has written it to the disk, and a failed second write would hide that copy.
      context.scheduleAction(context.getNanos(), () -> onRead.accept(content));
      context.requestStep();
      return;
    }
    if (content != null) {
      cache.writeSegment(segment, content, () -> onRead.accept(content));
      return;
    }
    SegmentRange<Content> range = SegmentRange.ofContent(segment.descriptor);
    Consumer<Content> onContent =
        loaded -> {
          completeIndexRead(segment, loaded.index());
          onRead.accept(loaded.bytes());
        };
    if (!segment.isDownloadPending) {
      cache.readRange(
          segment,
          range,
          LookupPriority.BACKGROUND,
          onContent,
          () -> fetchRange(segment, range, onContent, () -> {}));
      return;
    }
    Runnable queueDownload =
        () ->
            context.downloads.addDownload(
                segment, releaseSlot -> downloadData(segment, releaseSlot, onRead));
    if (!segment.mayBeCached) {
      queueDownload.run();
      return;
    }
    context.cachedSegmentReads.reserveBytes(
        range.length(),
        releaseBytes ->
            cache.readRange(
                segment,
                range,
                LookupPriority.BACKGROUND,
                loaded -> {
                  releaseBytes.run();
                  onContent.accept(loaded);
                },
                () -> {
                  releaseBytes.run();
                  queueDownload.run();
                }));
  }

  /** Queues a fetch that was left to the download, whose index was evicted before it ended. */
  void handleDownload(Segment segment) {
    if (segment.isIndexFetchQueued) {
      queueIndexFetch(segment);
    }
  }

  /**
   * Reads from the disk cache or else the object store. There may be no result once {@code segment}
   * is retired or {@code isCancelled} is true.
   */
  <T> void readRange(
      Segment segment, SegmentRange<T> range, BooleanSupplier isCancelled, Consumer<T> onRead) {
    cache.readRange(
        segment,
        range,
        LookupPriority.BACKGROUND,
        onRead,
        () -> fetchRange(segment, range, isCancelled, onRead, () -> {}, 1));
    context.requestStep();
  }

  /** Starts the index fetches and downloads that may start, and returns the next call's time. */
  long startFetches(long nowNanos) {
    long deadline = startIndexFetches(nowNanos);
    boolean isReaderWaiting =
        queuedIndexFetches.hasReaderFetch() && !queuedIndexFetches.getFirst().hasLoadedIndex();
    return Math.min(deadline, context.downloads.startDownloads(nowNanos, isReaderWaiting));
  }

  private long startIndexFetches(long nowNanos) {
    while (queuedIndexFetches.canStartFetch(runningIndexFetchCount)) {
      Segment segment = queuedIndexFetches.getFirst();
      LookupPriority priority = segment.indexPriority;
      if (!segment.isRetired && segment.isIndexFetchQueued && !segment.isLeftToDownload(priority)) {
        if (!context.slots.canStartLookup(segment, priority, nowNanos)) {
          return nowNanos + FetchSlots.POLL_NANOS;
        }
        Runnable releaseSlot = context.slots.acquireLookupSlot(segment, priority);
        runningIndexFetchCount++;
        fetchIndex(
            segment,
            () -> {
              runningIndexFetchCount--;
              releaseSlot.run();
            });
      }
      queuedIndexFetches.removeFirst();
    }
    return Clock.NEVER;
  }

  /**
   * Reads from the object store. {@code onRead} does not run if the segment is retired, but {@code
   * onFinished} does. A retired segment gets no further GET, since its retries would last for a
   * whole outage.
   */
  <T> void fetchRange(
      Segment segment, SegmentRange<T> range, Consumer<T> onRead, Runnable onFinished) {
    fetchRange(segment, range, () -> false, onRead, onFinished, 1);
  }

  void retireSegment(Segment segment) {
    segment.isRetired = true;
    segment.setIndex(null);
    takeIndexWaiters(segment).forEach(Waiter::handleRetirement);
  }

  private <T> void fetchRange(
      Segment segment,
      SegmentRange<T> range,
      BooleanSupplier isCancelled,
      Consumer<T> onRead,
      Runnable onFinished,
      int attempt) {
    BooleanSupplier isObsolete = () -> segment.isRetired || isCancelled.getAsBoolean();
    SegmentDescriptor descriptor = segment.descriptor;
    boolean isRestoring = segment.isDownloadPending;
    long startNanos = context.getNanos();
    context.getRange(
        descriptor.getObject(),
        descriptor.getOffset() + range.offset(),
        range.length(),
        isObsolete,
        content -> {
          if (isObsolete.getAsBoolean()) {
            onFinished.run();
            return;
          }
          byte[] bytes = content.orElseThrow(() -> describeFailure(segment, "does not exist"));
          context.addRestoredBytes(isRestoring ? bytes.length : 0);
          Consumer<T> onDecoded =
              result -> {
                onFinished.run();
                onRead.accept(result);
              };
          Consumer<FormatException> onCorrupt =
              corruption -> {
                checkAttempt(segment, attempt, corruption);
                fetchRange(segment, range, isCancelled, onRead, onFinished, attempt + 1);
              };
          if (range.length() > MAX_SMALL_GET_BYTES) {
            context.decodeInBackground(() -> range.decoder().apply(bytes), onDecoded, onCorrupt);
            return;
          }
          long nowNanos = context.getNanos();
          context.resources.fetchWindow.recordLatency(nowNanos, nowNanos - startNanos);
          range.decodeBytes(bytes, onDecoded, onCorrupt);
        });
  }

  private void checkAttempt(Segment segment, int attempt, FormatException corruption) {
    if (attempt == MAX_READ_ATTEMPTS) {
      context.resources.recordCorruptSegment(context.specification.prefix(), segment.descriptor);
      throw describeFailure(segment, "is corrupt: " + corruption.getMessage());
    }
  }

  /**
   * A small segment takes one GET. A large one's index is fetched apart, so that lookups need not
   * wait for its data. No byte is read twice. The slot in the window also bounds the segments that
   * wait for the disk.
   */
  private void downloadData(Segment segment, Runnable releaseSlot, Consumer<byte[]> onRead) {
    Consumer<byte[]> onWritten =
        data -> {
          releaseSlot.run();
          onRead.accept(data);
        };
    boolean isIndexUnrequested = segment.getIndex() == null && !segment.isIndexFetchRunning;
    if (isIndexUnrequested && segment.isSmall) {
      beginIndexFetch(segment);
      fetchRange(
          segment,
          SegmentRange.ofContent(segment.descriptor),
          content -> {
            segment.isIndexFetchRunning = false;
            completeIndexRead(segment, content.index());
            cache.writeSegment(segment, content.bytes(), () -> onWritten.accept(content.bytes()));
          },
          () -> {});
      return;
    }
    if (isIndexUnrequested) {
      fetchIndex(segment, () -> {});
    }
    readIndex(
        segment,
        index ->
            fetchRange(
                segment,
                SegmentRange.ofData(segment.descriptor, index),
                data ->
                    cache.writeSegment(
                        segment, data, index.getBytes(), () -> onWritten.accept(data)),
                () -> {}));
  }

  private void fetchIndex(Segment segment, Runnable onFinished) {
    beginIndexFetch(segment);
    fetchRange(
        segment,
        SegmentRange.ofIndex(segment.descriptor),
        index -> {
          segment.isIndexFetchRunning = false;
          completeIndexRead(segment, index);
        },
        onFinished);
  }

  /**
   * A restore's first fetch of an index counts against the byte budget but does not wait for it.
   * Repeated ones do not count, or they could starve the download.
   */
  private void beginIndexFetch(Segment segment) {
    segment.isIndexFetchQueued = false;
    segment.isIndexFetchRunning = true;
    if (segment.isDownloadPending && !segment.hasLoadedIndex()) {
      context.resources.restoreBytes.chargeUnits(
          context.getNanos(), segment.descriptor.index().length());
    }
  }

  /** A download may have fetched the index while the disk cache was searched for it. */
  private void queueIndexFetch(Segment segment) {
    if (segment.isIndexFetchRunning || !indexWaiters.containsKey(segment)) {
      return;
    }
    segment.isIndexFetchQueued = true;
    queuedIndexFetches.addFetch(segment.indexPriority, segment);
  }

  private void completeIndexRead(Segment segment, SegmentIndex index) {
    if (!segment.isRetired) {
      segment.isIndexFetchQueued = false;
      segment.indexCacheRead = null;
      segment.setIndex(index);
      takeIndexWaiters(segment).forEach(waiter -> waiter.handleRead(index));
    }
  }

  private List<Waiter<SegmentIndex>> takeIndexWaiters(Segment segment) {
    return Objects.requireNonNullElse(indexWaiters.remove(segment), List.of());
  }

  private UnreadableSegmentException describeFailure(Segment segment, String problem) {
    return new UnreadableSegmentException(
        "object " + context.getStoredName(segment.descriptor.getObject()) + " " + problem);
  }
}
