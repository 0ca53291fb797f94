package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.state.TaskStore;
import java.util.concurrent.TimeUnit;

/**
 * Releases emit limits through flags in the object store while the cluster state does not release
 * them, so that a source does not depend on a coordinator's write (R7).
 */
final class ReleaseFlags {
  /** Exceeds the interval for which the coordinators of 40,000 tasks collect records. */
  private static final long RECORD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TaskStore store;
  private final EmitLimit emitLimit;
  private long lastRecordedLimit;
  private long recordDeadlineNanos = Clock.NEVER;
  private boolean isWriting;
  private boolean isReading;

  ReleaseFlags(TaskStore store, EmitLimit emitLimit) {
    this.store = store;
    this.emitLimit = emitLimit;
  }

  /**
   * Runs {@code onReleased} if {@code inheritedLimit} has a flag. Call it after the fence: the
   * predecessor has sent past that limit only if it had stored the flag before.
   */
  void checkInheritedLimit(long inheritedLimit, Runnable onReleased) {
    if (inheritedLimit == EmitLimit.NONE) {
      return;
    }
    isReading = true;
    store.readFlag(
        formatFlagName(inheritedLimit),
        isReleased -> {
          isReading = false;
          if (isReleased) {
            onReleased.run();
          }
        });
  }

  boolean isCheckingInheritedLimit() {
    return isReading;
  }

  /**
   * Writes the flag of the limit at {@code position} if its record is overdue, and returns the time
   * of the next call.
   *
   * @param recordedLimit the highest limit that the cluster state has released
   */
  long maybeWriteFlag(long recordedLimit, long position, long nowNanos) {
    boolean isRecorded = recordedLimit >= emitLimit.getReleasableLimit();
    if (isRecorded || recordedLimit > lastRecordedLimit || recordDeadlineNanos == Clock.NEVER) {
      recordDeadlineNanos = isRecorded ? Clock.NEVER : nowNanos + RECORD_TIMEOUT_NANOS;
      lastRecordedLimit = recordedLimit;
    }
    if (nowNanos < recordDeadlineNanos) {
      return recordDeadlineNanos;
    }
    long limit = emitLimit.getLimit();
    if (!isWriting && position >= limit && limit <= emitLimit.getReleasableLimit()) {
      isWriting = true;
      store.writeFlag(
          formatFlagName(limit),
          () -> {
            isWriting = false;
            emitLimit.releaseLimits(limit, position);
          });
    }
    return Clock.NEVER;
  }

  private static String formatFlagName(long limit) {
    return "released-emit-limit-" + limit;
  }
}
