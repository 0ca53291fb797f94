package dev.braid.core.source;

import dev.braid.base.runtime.Clock;
import dev.braid.state.TaskStore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Releases an emit limit that the cluster state does not release in time, so that a source does not
 * depend on a coordinator's write (R7). It deletes the checkpoints that hold the limit, and backs
 * up a later one. No successor restores a checkpoint before the backup, so the limit cannot return
 * unless the store loses the backup and also undoes a deletion.
 */
final class OverdueRelease {
  /** Exceeds the interval for which the coordinators of 40,000 tasks collect records. */
  private static final long RECORD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final TaskStore store;
  private final EmitLimit emitLimit;
  private long lastRecordedLimit;
  private long recordDeadlineNanos = Clock.NEVER;
  private boolean isDeleting;

  /** The limit that is released once the deletion has ended and the backup holds a later one. */
  private @Nullable PendingRelease pendingRelease;

  private record PendingRelease(long limit, long backupSequence) {}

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
    if (pendingRelease == null
        && isOverdue(position, nowNanos)
        && emitLimit.getStoredLimit() <= unretainedLimit) {
      isDeleting = true;
      pendingRelease = new PendingRelease(unretainedLimit, store.getBackup().requestBackup());
      store.deleteSupersededCheckpoints(() -> isDeleting = false);
    }
    if (pendingRelease != null
        && !isDeleting
        && store.getBackup().hasBackup(pendingRelease.backupSequence())) {
      emitLimit.releaseLimits(pendingRelease.limit(), position);
      pendingRelease = null;
      return nowNanos;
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
