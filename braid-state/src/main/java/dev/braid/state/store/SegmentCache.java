package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One store's access to the disk cache. A failed or corrupt read counts as a miss, unless the
 * object store does not have the segment yet.
 */
final class SegmentCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCache.class);
  private static final int MAX_BATCH_READS = 128;
  private static final int MAX_BATCH_BYTES = 1 << 20;
  private static final int MAX_RUNNING_BATCHES = 4;

  /** Lookups must not starve compactions, without which each lookup reads ever more runs. */
  private static final int MIN_BACKGROUND_BATCHES = 2;

  /** A segment that is only on the disk counts as lost after this many failed reads. */
  private static final int MAX_LOCAL_READ_ATTEMPTS = 20;

  private static final long LOCAL_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final StoreContext context;
  private final DiskCache disk;
  private final ReadQueue urgentReads = new ReadQueue();
  private final ReadQueue backgroundReads = new ReadQueue();

  /** These run one at a time, so that a lookup's read finds a free background thread. */
  private final ArrayDeque<Read<?>> queuedLargeReads = new ArrayDeque<>(0);

  /** The segments that the disk is known to lack, and perhaps some retired ones. */
  private final Set<Segment> uncachedSegments = new LinkedHashSet<>(0);

  private boolean isLargeReadRunning;
  private boolean hasFailedWrite;

  private static final class ReadQueue {
    final FetchQueue<Read<?>> reads = new FetchQueue<>();
    int runningBatchCount;
  }

  /** A read of a range. One whose priority was raised is in the queue twice, and runs once. */
  static final class Read<T> {
    private final Segment segment;
    private final SegmentRange<T> range;
    private final Consumer<T> onHit;
    private final Runnable onMiss;
    private boolean isQueued;
    private int failureCount;

    /** The segment's {@link Segment#cacheWriteCount} when the current attempt began. */
    private int cacheWriteCount;

    private Read(Segment segment, SegmentRange<T> range, Consumer<T> onHit, Runnable onMiss) {
      this.segment = segment;
      this.range = range;
      this.onHit = onHit;
      this.onMiss = onMiss;
    }
  }

  SegmentCache(StoreContext context) {
    this.context = context;
    this.disk = context.resources.diskCache;
  }

  /**
   * Finds the segments that the disk lacks, in one job. On an empty disk, each would otherwise cost
   * its first lookup a turn in the queue and on a background thread.
   */
  void probeSegments(List<Segment> segments) {
    context.runInBackground(
        () -> segments.stream().filter(segment -> !isCached(segment.cacheEntryName)).toList(),
        missing ->
            missing.stream()
                .filter(segment -> segment.cacheWriteCount == 0)
                .forEach(segment -> setMayBeCached(segment, false)));
  }

  boolean mayHaveUncachedSegments() {
    return !uncachedSegments.isEmpty();
  }

  /** Returns the segments that only the object store has, except those of a running restore. */
  Stream<Segment> streamUncachedSegments() {
    uncachedSegments.removeIf(segment -> segment.isRetired);
    return uncachedSegments.stream()
        .filter(segment -> !segment.isDownloadPending && !segment.isUploadPending)
        .filter(segment -> segment.getData() == null);
  }

  /** Queues a read for the next step. {@code onMiss} may run during this call. */
  <T> Read<T> readRange(
      Segment segment,
      SegmentRange<T> range,
      LookupPriority priority,
      Consumer<T> onHit,
      Runnable onMiss) {
    Read<T> read = new Read<>(segment, range, onHit, onMiss);
    queueRead(read, priority);
    return read;
  }

  /** Keeps the segment's entry from eviction, or ends that. */
  void setPinned(Segment segment, boolean isPinned) {
    disk.setPinned(segment.cacheEntryName, isPinned);
  }

  void raisePriority(@Nullable Read<?> read, LookupPriority priority) {
    if (read != null && read.isQueued) {
      urgentReads.reads.addFetch(priority, read);
    }
  }

  /** Submits the queued reads in batches, since a hand-over costs more than a small read. */
  void submitReads() {
    submitBatches(urgentReads, MAX_RUNNING_BATCHES);
    submitBatches(
        backgroundReads,
        Math.max(MIN_BACKGROUND_BATCHES, MAX_RUNNING_BATCHES - urgentReads.runningBatchCount));
    while (!queuedLargeReads.isEmpty() && !isLargeReadRunning) {
      Read<?> read = queuedLargeReads.remove();
      if (!claimRead(read)) {
        continue;
      }
      isLargeReadRunning = true;
      runBatch(List.of(read), () -> isLargeReadRunning = false);
    }
  }

  /** Writes the segment in the background, if the disk takes it. */
  void writeSegment(Segment segment, byte[] content, Runnable onFinished) {
    writeSegment(segment, content, new byte[0], onFinished);
  }

  /** Writes a segment whose content is {@code head} followed by {@code tail}. */
  void writeSegment(Segment segment, byte[] head, byte[] tail, Runnable onFinished) {
    String name = segment.cacheEntryName;
    context.runInBackground(
        () -> {
          try {
            disk.write(name, head, tail);
            return true;
          } catch (IOException exception) {
            LOGGER.debug("disk cache cannot write {}", name, exception);
            return false;
          }
        },
        isWritten -> {
          if (!isWritten && !hasFailedWrite) {
            LOGGER.warn(
                "The disk cache has refused {}, so lookups read the object store until it has room",
                name);
          }
          hasFailedWrite = !isWritten;
          setMayBeCached(segment, isWritten);
          segment.cacheWriteCount++;
          onFinished.run();
        });
  }

  void deleteSegment(Segment segment) {
    if (context.specification.isInherited(segment.descriptor.getObject().epoch())) {
      // A sibling on this worker may still read the file.
      return;
    }
    String name = segment.cacheEntryName;
    context.runInBackground(
        () -> {
          try {
            disk.delete(name);
          } catch (IOException exception) {
            LOGGER.debug("disk cache cannot delete {}", name, exception);
          }
          return name;
        },
        deleted -> {});
  }

  /** Deletes what an earlier epoch or process has left under this store's prefix. */
  void deleteOtherEntries(List<Run> runs) {
    List<String> names =
        runs.stream()
            .flatMap(run -> run.segments.stream())
            .map(each -> each.cacheEntryName)
            .toList();
    String prefix = context.specification.prefix();
    context.runInBackground(
        () -> {
          try {
            disk.retainEntries(prefix, names);
          } catch (IOException exception) {
            LOGGER.debug("disk cache cannot delete the unused entries of {}", prefix, exception);
          }
          return prefix;
        },
        deleted -> {});
  }

  private void setMayBeCached(Segment segment, boolean mayBeCached) {
    segment.mayBeCached = mayBeCached;
    if (mayBeCached) {
      uncachedSegments.remove(segment);
    } else {
      uncachedSegments.add(segment);
    }
  }

  private void submitBatches(ReadQueue queue, int maxBatchCount) {
    while (!queue.reads.isEmpty() && queue.runningBatchCount < maxBatchCount) {
      List<Read<?>> batch = new ArrayList<>();
      long batchBytes = 0;
      while (!queue.reads.isEmpty()
          && batch.size() < MAX_BATCH_READS
          && batchBytes < MAX_BATCH_BYTES) {
        Read<?> read = queue.reads.removeFirst();
        if (claimRead(read)) {
          batch.add(read);
          batchBytes += read.range.length();
        }
      }
      if (batch.isEmpty()) {
        break;
      }
      queue.runningBatchCount++;
      runBatch(batch, () -> queue.runningBatchCount--);
    }
  }

  private void queueRead(Read<?> read, LookupPriority priority) {
    read.isQueued = read.segment.mayBeCached;
    if (!read.isQueued) {
      read.onMiss.run();
    } else if (read.range.length() > MAX_BATCH_BYTES) {
      queuedLargeReads.add(read);
    } else if (priority != LookupPriority.BACKGROUND) {
      urgentReads.reads.addFetch(priority, read);
    } else {
      // A compaction or an upload waits for each whole segment, so it precedes queued blocks.
      boolean isWhole = read.range.length() >= read.segment.descriptor.dataBytes();
      backgroundReads.reads.addFetch(isWhole ? LookupPriority.ACTIVE : priority, read);
    }
  }

  private void retryLocalRead(Read<?> read) {
    if (++read.failureCount == MAX_LOCAL_READ_ATTEMPTS) {
      throw new LostSegmentException(read.segment);
    }
    context.scheduleAction(
        context.getNanos() + LOCAL_RETRY_NANOS, () -> queueRead(read, LookupPriority.ACTIVE));
  }

  /** Returns whether a read from the queue needs the disk. A known miss ends here. */
  private static boolean claimRead(Read<?> read) {
    if (!read.isQueued) {
      return false;
    }
    read.isQueued = false;
    if (read.segment.mayBeCached) {
      return true;
    }
    read.onMiss.run();
    return false;
  }

  private boolean isCached(String name) {
    try {
      return disk.read(name, 0, 0) != null;
    } catch (IOException exception) {
      LOGGER.debug("disk cache cannot read {}", name, exception);
      return false;
    }
  }

  private void runBatch(List<Read<?>> batch, Runnable onFinished) {
    List<DiskCache.Range> ranges = new ArrayList<>(batch.size());
    for (Read<?> read : batch) {
      read.cacheWriteCount = read.segment.cacheWriteCount;
      ranges.add(
          new DiskCache.Range(
              read.segment.cacheEntryName, read.range.offset(), read.range.length()));
    }
    context.runInBackground(
        () -> {
          List<byte @Nullable []> contents = disk.readRanges(ranges);
          List<Runnable> continuations = new ArrayList<>(batch.size());
          for (int index = 0; index < batch.size(); index++) {
            continuations.add(decodeContent(batch.get(index), contents.get(index)));
          }
          return continuations;
        },
        continuations -> {
          onFinished.run();
          continuations.forEach(Runnable::run);
        });
  }

  /** Runs in the background, and returns the part of {@code read} for the event loop. */
  private <T> Runnable decodeContent(Read<T> read, byte @Nullable [] content) {
    try {
      if (content != null) {
        T result = read.range.decoder().apply(content);
        return () -> read.onHit.accept(result);
      }
    } catch (FormatException exception) {
      LOGGER.debug("disk cache cannot read {}", read.segment.cacheEntryName, exception);
    }
    return () -> handleFailedRead(read);
  }

  private <T> void handleFailedRead(Read<T> read) {
    Segment segment = read.segment;
    if (segment.isUploadPending) {
      retryLocalRead(read);
    } else if (segment.cacheWriteCount == read.cacheWriteCount) {
      setMayBeCached(segment, false);
      read.onMiss.run();
    } else {
      readRange(segment, read.range, LookupPriority.ACTIVE, read.onHit, read.onMiss);
    }
  }
}
