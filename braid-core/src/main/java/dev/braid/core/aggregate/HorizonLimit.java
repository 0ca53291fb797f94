package dev.braid.core.aggregate;

import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.task.TaskContext;
import dev.braid.state.Horizon;
import dev.braid.state.TaskBackup;
import org.jspecify.annotations.Nullable;

/**
 * Limits an owner's horizon to the written time in the task's backup (R13), and requests the
 * backups that raise that limit. No successor restores a checkpoint before the backup, so each one
 * has the seal, the last rows and the counts of all windows that may have expired. The cluster
 * state records the limit before it applies, so a successor detects a backup that is lost or
 * outdated.
 */
final class HorizonLimit {
  /** A backup of checkpoint {@code sequence} or a later one holds {@code writtenMillis}. */
  private record Request(long sequence, long writtenMillis) {}

  private final TaskContext context;
  private final TaskBackup backup;
  private @Nullable Request request;
  private long backedUpMillis = Horizon.NO_TIME;
  private long nextRequestNanos = Long.MIN_VALUE;

  HorizonLimit(TaskContext context, TaskBackup backup) {
    this.context = context;
    this.backup = backup;
  }

  /**
   * Requests a backup of {@code writtenMillis}, unless one is pending. Two requests are half the
   * permitted expiry lag apart, unless the second {@code isUrgent}.
   */
  void maybeRequestBackup(long writtenMillis, boolean isUrgent, long nowNanos) {
    if (request != null && backup.hasBackup(request.sequence())) {
      backedUpMillis = request.writtenMillis();
      request = null;
    }
    if (request == null
        && writtenMillis > backedUpMillis
        && (isUrgent || nowNanos >= nextRequestNanos)) {
      request = new Request(backup.requestFreshBackup(), writtenMillis);
      nextRequestNanos = nowNanos + context.getSettings().getExpiryLagNanos() / 2;
    }
  }

  /** Declares that a result topic has lost rows that the backup may regard as written. */
  void discardWrittenTime() {
    request = null;
    backedUpMillis = Horizon.NO_TIME;
  }

  /** Returns the time that the cluster state has to record, or {@link Horizon#NO_TIME}. */
  long getBackedUpMillis() {
    return backedUpMillis;
  }

  long getMillis() {
    CheckpointRecord record = context.getPlacement().getCheckpointRecord(context.getId());
    return Math.min(backedUpMillis, record.getRecordedHorizonMillis());
  }
}
