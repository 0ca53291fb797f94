package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One store's access to the disk cache. A failed or corrupt read counts as a miss. */
final class SegmentCache {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentCache.class);
  private static final int MAX_BATCH_READS = 128;
  private static final int MAX_BATCH_BYTES = 512 << 10;
  private static final int MAX_RUNNING_BATCHES = 4;

  private final StoreContext context;
  private final DiskCache disk;
  private final ArrayDeque<Read<?>> queuedReads = new ArrayDeque<>(0);
  private int runningBatchCount;

  /** These run one at a time, so that a lookup's read finds a free background thread. */
  private final ArrayDeque<Read<?>> queuedLargeReads = new ArrayDeque<>(0);

  private boolean isLargeReadRunning;

  private record Read<T>(
      Segment segment, SegmentRange<T> range, Consumer<T> onHit, Runnable onMiss) {}

  SegmentCache(StoreContext context) {
    this.context = context;
    this.disk = context.resources.diskCache;
  }

  /** Queues a read for the next step. {@code onMiss} may run during this call. */
  <T> void readRange(Segment segment, SegmentRange<T> range, Consumer<T> onHit, Runnable onMiss) {
    if (segment.mayBeCached) {
      (range.length() > MAX_BATCH_BYTES ? queuedLargeReads : queuedReads)
          .add(new Read<>(segment, range, onHit, onMiss));
    } else {
      onMiss.run();
    }
  }

  /** Submits the queued reads in batches, since a hand-over costs more than a small read. */
  void submitReads() {
    while (!queuedReads.isEmpty() && runningBatchCount < MAX_RUNNING_BATCHES) {
      List<Supplier<Runnable>> batch = new ArrayList<>();
      long batchBytes = 0;
      while (!queuedReads.isEmpty()
          && batch.size() < MAX_BATCH_READS
          && batchBytes < MAX_BATCH_BYTES) {
        Read<?> read = queuedReads.remove();
        batch.add(prepareRead(read));
        batchBytes += read.range().length();
      }
      runningBatchCount++;
      context.runInBackground(
          () -> batch.stream().map(Supplier::get).toList(),
          continuations -> {
            runningBatchCount--;
            continuations.forEach(Runnable::run);
          });
    }
    if (!queuedLargeReads.isEmpty() && !isLargeReadRunning) {
      isLargeReadRunning = true;
      context.runInBackground(
          prepareRead(queuedLargeReads.remove())::get,
          continuation -> {
            isLargeReadRunning = false;
            continuation.run();
          });
    }
  }

  /** Writes the segment that {@code content} supplies in the background, if the disk takes it. */
  void writeSegment(Segment segment, Supplier<byte[]> content, Runnable onFinished) {
    String name = segment.cacheEntryName;
    context.runInBackground(
        () -> {
          try {
            disk.write(name, content.get());
            return true;
          } catch (IOException exception) {
            LOGGER.debug("disk cache cannot write {}", name, exception);
            return false;
          }
        },
        isWritten -> {
          segment.mayBeCached = isWritten;
          segment.cacheWriteCount++;
          onFinished.run();
        });
  }

  void deleteSegment(Segment segment) {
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

  /** Returns the background part of a read, which returns the part for the event loop. */
  private <T> Supplier<Runnable> prepareRead(Read<T> read) {
    Segment segment = read.segment();
    String name = segment.cacheEntryName;
    int cacheWriteCount = segment.cacheWriteCount;
    return () -> {
      try {
        byte[] bytes = disk.read(name, read.range().offset(), read.range().length());
        if (bytes != null) {
          T result = read.range().decoder().apply(bytes);
          return () -> read.onHit().accept(result);
        }
      } catch (IOException | FormatException exception) {
        LOGGER.debug("disk cache cannot read {}", name, exception);
      }
      return () -> {
        if (segment.cacheWriteCount == cacheWriteCount) {
          segment.mayBeCached = false;
          read.onMiss().run();
        } else {
          readRange(segment, read.range(), read.onHit(), read.onMiss());
        }
      };
    };
  }
}
