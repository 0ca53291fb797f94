package dev.braid.core.aggregate;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.braid.base.runtime.Clock;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.edge.RowSender;
import dev.braid.core.edge.UnconfirmedRows;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.stream.IntStream;

/** Measures how far one sink's result topic is behind an owner's rows. */
final class SinkProgress {
  /** A sink task that confirms no frame for this long, beyond its commit interval, is stalled. */
  private static final long STALL_MILLIS = 20_000;

  private final TaskContext context;
  private final int sink;
  private final RowSender sender;
  private final UnconfirmedRows rows;
  private final BacklogAge[] ages;

  /** Before this time the owner withheld some or all keys, so no sink task is to blame. */
  private long publishingSinceNanos = Clock.NEVER;

  SinkProgress(TaskContext context, int sink, RowSender sender) {
    this.context = context;
    this.sink = sink;
    this.sender = sender;
    this.rows = sender.getRows();
    this.ages = new BacklogAge[sender.getEdgeCount()];
    Arrays.setAll(ages, edge -> new BacklogAge());
  }

  void setCompleteThrough(long completeThroughMillis) {
    for (BacklogAge age : ages) {
      age.setCompleteThrough(completeThroughMillis);
    }
  }

  void recordPublishing(long nowNanos) {
    publishingSinceNanos = Math.min(publishingSinceNanos, nowNanos);
  }

  /** While {@code hasUnqueuedRows}, the topic also lacks rows of a fill, or oversized ones. */
  void observeEdges(long nowNanos, boolean hasUnqueuedRows) {
    for (int edge = 0; edge < ages.length && !hasUnqueuedRows; edge++) {
      if (!hasUnconfirmedRows(edge)) {
        ages[edge].recordEmpty(nowNanos);
      } else if (ages[edge].isSampleDue(nowNanos)) {
        ages[edge].addSample(nowNanos, getReachedOffsets(edge), rows.computeScanOffsets(edge));
      }
    }
  }

  /** Returns the time before which the sink has confirmed all acknowledged events, or else 0. */
  long getTopicCompleteThroughMillis() {
    return Arrays.stream(ages).mapToLong(BacklogAge::getTopicCompleteThroughMillis).min().orElse(0);
  }

  void collectStatistics(TaskStatistics statistics) {
    long nowNanos = context.getNanos();
    long ageNanos =
        Arrays.stream(ages)
            .mapToLong(age -> age.findAgeNanos(nowNanos).orElse(Long.MAX_VALUE))
            .max()
            .orElse(0);
    if (ageNanos != Long.MAX_VALUE) {
      long completeThroughMillis = getTopicCompleteThroughMillis();
      statistics
          .sinkBacklogs()
          .add(
              new TaskStatistics.SinkBacklog(
                  sink, NANOSECONDS.toMillis(ageNanos), completeThroughMillis));
    }
    IntStream.range(0, ages.length)
        .filter(this::hasUnconfirmedRows)
        .boxed()
        .min(Comparator.comparingLong(sender::getProgressNanos))
        .flatMap(
            edge ->
                findStall(
                    edge,
                    nowNanos
                        - Math.max(
                            sender.getProgressNanos(edge),
                            Math.min(nowNanos, publishingSinceNanos))))
        .ifPresent(statistics.problems()::add);
  }

  /** Returns the problem of an owner that has waited {@code waitNanos} to feed an added sink. */
  static Optional<DeliveryProblem> findUnfedSink(long waitNanos) {
    return waitNanos < MILLISECONDS.toNanos(STALL_MILLIS)
        ? Optional.empty()
        : DeliveryProblem.createIfLasting(
            DeliveryProblem.Cause.SINK_STALLED,
            waitNanos,
            "This task waits for the restart after which it feeds an added sink");
  }

  private Optional<DeliveryProblem> findStall(int edge, long waitNanos) {
    SinkPlan plan = context.getTopology().plan().sinks().get(sink);
    if (waitNanos < MILLISECONDS.toNanos(STALL_MILLIS + plan.commitIntervalMillis())) {
      return Optional.empty();
    }
    return DeliveryProblem.createIfLasting(
        DeliveryProblem.Cause.SINK_STALLED,
        waitNanos,
        "Task %s has not confirmed this task's rows for topic '%s'"
            .formatted(context.getTopology().getTaskName(sender.getReceiver(edge)), plan.topic()));
  }

  /**
   * Until the sink's first status, a restored edge has its scan offsets as confirmed offsets. Its
   * restored scan raises those of all spilled rows, but not beyond the confirmed position.
   */
  private long[] getReachedOffsets(int edge) {
    ResultPosition position = rows.getConfirmedPosition(edge);
    return position.isNone() ? rows.getConfirmedOffsets(edge) : position.offsets();
  }

  private boolean hasUnconfirmedRows(int edge) {
    return rows.countRows(edge) > 0 || rows.getSpilledEdges().get(edge);
  }
}
