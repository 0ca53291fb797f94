package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.state.TaskStore;
import java.util.concurrent.TimeUnit;

/**
 * Releases an emit limit that the cluster state does not release in time, so that a source does not
 * depend on a coordinator's write (R7). It deletes the checkpoints that hold the limit, so no
 * deletion of other objects can make a successor restore it.
 */
final class OverdueRelease {
  /** Exceeds the interval for which the coordinators of 40,000 tasks collect records. */
  private static final long RECORD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TaskStore store;
  private final EmitLimit emitLimit;
  private long lastRecordedLimit;
  private long recordDeadlineNanos = Clock.NEVER;
  private boolean isDeleting;

  OverdueRelease(TaskStore store, EmitLimit emitLimit) {
    this.store = store;
    this.emitLimit = emitLimit;
  }

  /** Returns whether the release waits until the older retained checkpoint is replaced (R11). */
  boolean needsCheckpoint(long position, long nowNanos) {
    return isOverdue(position, nowNanos)
        && emitLimit.getStoredLimit() > emitLimit.getUnretainedLimit();
  }

  /**
   * Releases the limit at {@code position} if its record is overdue, and returns the time of the
   * next call.
   *
   * @param recordedLimit the highest limit that the cluster state has released
   */
  long maybeReleaseLimit(long recordedLimit, long position, long nowNanos) {
    boolean isRecorded = recordedLimit >= emitLimit.getReleasableLimit();
    if (isRecorded || recordedLimit > lastRecordedLimit || recordDeadlineNanos == Clock.NEVER) {
      recordDeadlineNanos = isRecorded ? Clock.NEVER : nowNanos + RECORD_TIMEOUT_NANOS;
      lastRecordedLimit = recordedLimit;
    }
    long unretainedLimit = emitLimit.getUnretainedLimit();
    if (!isDeleting
        && isOverdue(position, nowNanos)
        && emitLimit.getStoredLimit() <= unretainedLimit) {
      isDeleting = true;
      store.deleteSupersededCheckpoints(
          () -> {
            isDeleting = false;
            emitLimit.releaseLimits(unretainedLimit, position);
          });
    }
    return nowNanos < recordDeadlineNanos ? recordDeadlineNanos : Clock.NEVER;
  }

  private boolean isOverdue(long position, long nowNanos) {
    // After an abandoned stop, the source has no input left to read while it waits.
    return (nowNanos >= recordDeadlineNanos || emitLimit.isBoundByFinalLimit())
        && emitLimit.getLimit() <= position
        && emitLimit.getStoredLimit() <= emitLimit.getReleasableLimit();
  }
}
