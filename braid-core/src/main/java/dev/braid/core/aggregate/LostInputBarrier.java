package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * Withholds a recovered owner's rows from reads while a result topic may show, or has shown, that
 * they lack published events (R7). After a truncation, that topic can be the only evidence.
 */
final class LostInputBarrier {
  /** Without this limit, a sink that is down would keep its owners from recovering. */
  private static final long SINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final TaskContext context;
  private final DeltaReceiver deltas;
  private final SinkOutput[] outputs;
  private long deadlineNanos = Clock.NEVER;
  private boolean hasStartedAfterLoss;
  private boolean isComparisonOver;

  LostInputBarrier(TaskContext context, DeltaReceiver deltas, SinkOutput[] outputs) {
    this.context = context;
    this.deltas = deltas;
    this.outputs = outputs;
  }

  void start() {
    hasStartedAfterLoss = hasSinkFoundLoss();
  }

  /** May be called once the owner publishes. Returns the time of the next call. */
  long step(long nowNanos) {
    if (!isWaitingForSinks()) {
      return Clock.NEVER;
    }
    deadlineNanos =
        deltas.mayFollowUncleanElection()
            ? Clock.NEVER
            : Math.min(deadlineNanos, nowNanos + SINK_TIMEOUT_NANOS);
    isComparisonOver =
        nowNanos >= deadlineNanos
            || Arrays.stream(outputs).allMatch(SinkOutput::areSnapshotsConfirmed);
    return isComparisonOver ? nowNanos : deadlineNanos;
  }

  boolean isWaitingForSinks() {
    return !isComparisonOver && deltas.hasRecoveredAfterLeaderChange();
  }

  boolean permitsReads() {
    boolean mayLackEvents = hasStartedAfterLoss || deltas.hasRecoveredAfterLeaderChange();
    return !mayLackEvents || !(isWaitingForSinks() || hasSinkFoundLoss());
  }

  private boolean hasSinkFoundLoss() {
    var losses = context.getPlacement().listInputLosses();
    return !losses.isEmpty()
        && losses.stream().anyMatch(loss -> loss.task().kind() == TaskKind.SINK);
  }
}
