package dev.braid.server.node;

import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.FinalCheckpoint;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The Kafka offsets at which a cancellation has stopped sources. This class is thread-safe. */
final class FinalOffsets {
  /** A commit is repeated, because it can fail or precede that of an added view's source. */
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Source(int jobId, int resumeCount, TaskId task) {}

  private record ReportedOffset(long offset, long reportNanos) {}

  private final Map<Source, ReportedOffset> offsetsBySource = new ConcurrentHashMap<>();

  /** Returns whether checkpoints cover all that a source has read before a cancellation. */
  static boolean hasFinalOffset(TaskReport report) {
    StopProgress progress = report.stopProgress();
    return report.task().kind() == TaskKind.SOURCE
        && progress.requestId() == StopProgress.CANCELLATION
        && progress.checkpoint().compareTo(FinalCheckpoint.COMPLETE) >= 0;
  }

  /** {@code report} must satisfy {@link #hasFinalOffset}. */
  void addReport(TaskReport report, int resumeCount, long nowNanos) {
    offsetsBySource.put(
        new Source(report.jobId(), resumeCount, report.task()),
        new ReportedOffset(JobOffsets.toKafkaOffset(report.stopProgress().offsetSum()), nowNanos));
  }

  /** Omits the offsets of earlier cancellations, which have a lower {@code resumeCount}. */
  Map<TaskId, Long> getOffsets(int jobId, int resumeCount) {
    Map<TaskId, Long> offsets = new HashMap<>();
    offsetsBySource.forEach(
        (source, reported) -> {
          if (source.jobId() == jobId && source.resumeCount() == resumeCount) {
            offsets.put(source.task(), reported.offset());
          }
        });
    return offsets;
  }

  boolean hasOffsets() {
    return !offsetsBySource.isEmpty();
  }

  void removeExpiredOffsets(long nowNanos) {
    offsetsBySource
        .values()
        .removeIf(reported -> nowNanos - reported.reportNanos() > RETENTION_NANOS);
  }
}
