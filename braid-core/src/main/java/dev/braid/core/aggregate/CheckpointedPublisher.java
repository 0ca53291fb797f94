package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.read.ReadResult;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * An experiment: an owner publishes only what a confirmed checkpoint holds, and so needs no
 * barrier. It copies only the rows that readers have asked for, which is a lower bound of the cost
 * of a second version of the table. See journal/publishing.md.
 */
final class CheckpointedPublisher {
  private static final long INTERVAL_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Long.getLong("braid.publishIntervalMillis", 0));
  static final boolean IS_ENABLED = INTERVAL_NANOS > 0;

  private static final int IDLE_KEY_CHECKPOINT_COUNT = 3;

  private final Map<ByteBuffer, Long> lastReadCheckpoints = new LinkedHashMap<>();
  private Map<ByteBuffer, ReadResult> confirmedRows = Map.of();
  private Map<ByteBuffer, ReadResult> capturedRows = Map.of();
  private long checkpointCount;
  private List<Runnable> capturedFrames = List.of();
  private boolean isCurrent;
  private long nextCaptureNanos = Long.MIN_VALUE;

  /** A task that has caught up checkpoints at once. */
  void markCurrent() {
    if (!isCurrent) {
      isCurrent = true;
      nextCaptureNanos = Long.MIN_VALUE;
    }
  }

  boolean isCaptureDue(long nowNanos) {
    return nowNanos >= nextCaptureNanos;
  }

  long getDeadlineNanos(long nowNanos) {
    return isCaptureDue(nowNanos) ? Clock.NEVER : nextCaptureNanos;
  }

  /** The first read of a key waits for the next checkpoint. */
  ReadResult readKey(byte[] key) {
    lastReadCheckpoints.put(ByteBuffer.wrap(key), checkpointCount);
    return confirmedRows.getOrDefault(ByteBuffer.wrap(key), ReadResult.UNAVAILABLE);
  }

  void captureOutput(long nowNanos, List<Runnable> frames, Function<byte[], ReadResult> keyReader) {
    nextCaptureNanos = nowNanos + INTERVAL_NANOS;
    capturedFrames = frames;
    checkpointCount++;
    lastReadCheckpoints
        .values()
        .removeIf(last -> checkpointCount - last > IDLE_KEY_CHECKPOINT_COUNT);
    capturedRows = new LinkedHashMap<>();
    lastReadCheckpoints
        .keySet()
        .forEach(key -> capturedRows.put(key, keyReader.apply(key.array())));
  }

  void publishCapturedOutput() {
    confirmedRows = capturedRows;
    capturedFrames.forEach(Runnable::run);
    capturedFrames = List.of();
  }
}
