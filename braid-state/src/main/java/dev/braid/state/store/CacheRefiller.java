package dev.braid.state.store;

import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Downloads the segments that the disk cache has lost or refused, once it has room for them.
 * Lookups would otherwise send GETs for them until a compaction replaces them. It downloads one
 * segment at a time, within the restore budget and behind all restores.
 */
final class CacheRefiller {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int MAX_BACKOFF_EXPONENT = 8;

  private final StoreContext context;
  private final SegmentCache cache;
  private final SegmentReader segments;

  /** {@link Clock#NEVER} while no segment is missing. */
  private long nextAttemptNanos = Clock.NEVER;

  /** The segment in progress holds a permit of the worker. */
  private boolean isRunning;

  CacheRefiller(StoreContext context, SegmentCache cache, SegmentReader segments) {
    this.context = context;
    this.cache = cache;
    this.segments = segments;
  }

  /** Starts a download if one is due, and returns the time of the next call. */
  long refillNextSegment(long nowNanos) {
    if (isRunning) {
      return Clock.NEVER;
    }
    if (nowNanos >= nextAttemptNanos) {
      nextAttemptNanos = Clock.NEVER;
      Segment segment = cache.streamUncachedSegments().findFirst().orElse(null);
      if (segment != null && context.resources.cacheRefills.tryAcquirePermit()) {
        isRunning = true;
        checkRoom(segment);
        return Clock.NEVER;
      }
    }
    if (nextAttemptNanos == Clock.NEVER && cache.mayHaveUncachedSegments()) {
      nextAttemptNanos = nowNanos + POLL_INTERVAL_NANOS;
    }
    return nextAttemptNanos;
  }

  void close() {
    context.resources.cacheRefills.releasePermits(isRunning ? 1 : 0);
  }

  private void checkRoom(Segment segment) {
    int sizeBytes = segment.descriptor.getSizeBytes();
    context.runInBackground(
        () -> context.resources.diskCache.hasRoom(sizeBytes),
        hasRoom -> {
          if (hasRoom) {
            context.downloads.addDownload(
                DownloadQueue.PRELOAD_POSITION,
                segment.descriptor.dataBytes(),
                /* isUrgent= */ false,
                /* isBudgeted= */ true,
                onArrived -> downloadSegment(segment, onArrived));
          } else {
            finishAttempt(POLL_INTERVAL_NANOS);
          }
        });
  }

  private void downloadSegment(Segment segment, Runnable onArrived) {
    int sizeBytes = segment.descriptor.getSizeBytes();
    context.memory.addBufferBytes(sizeBytes);
    Runnable onFinished =
        () -> {
          context.memory.addBufferBytes(-sizeBytes);
          finishAttempt(computeBackoffNanos(segment));
        };
    segments.fetchRange(
        segment,
        SegmentRange.ofContent(segment.descriptor),
        content -> {
          if (!segment.isRetired) {
            writeSegment(segment, content.bytes(), onFinished);
          }
        },
        () -> {
          onArrived.run();
          if (segment.isRetired) {
            onFinished.run();
          }
        });
  }

  private void writeSegment(Segment segment, byte[] content, Runnable onFinished) {
    cache.writeSegment(
        segment,
        content,
        () -> {
          if (segment.isRetired) {
            cache.deleteSegment(segment);
          }
          onFinished.run();
        });
  }

  /** A disk that reports room but keeps refusing or losing a segment must not cost endless GETs. */
  private static long computeBackoffNanos(Segment segment) {
    int repeatedRefillCount = segment.cacheWriteCount - 2;
    return segment.mayBeCached && repeatedRefillCount <= 0
        ? 0
        : POLL_INTERVAL_NANOS << Math.min(MAX_BACKOFF_EXPONENT, Math.max(0, repeatedRefillCount));
  }

  private void finishAttempt(long delayNanos) {
    isRunning = false;
    context.resources.cacheRefills.releasePermits(1);
    nextAttemptNanos = context.getNanos() + delayNanos;
  }
}
