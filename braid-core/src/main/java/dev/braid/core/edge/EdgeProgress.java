package dev.braid.core.edge;

import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.TaskId;
import dev.braid.core.task.TaskContext;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Detects an input edge that does not advance, whatever the cause. It counts rounds, each of which
 * ends once every edge has advanced.
 */
public final class EdgeProgress {
  /** It exceeds the timeouts of the problems that name a cause. */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(25);

  private final TaskContext context;
  private final BitSet advancedEdges = new BitSet();
  private long roundStartNanos;

  public EdgeProgress(TaskContext context) {
    this.context = context;
    this.roundStartNanos = context.getNanos();
  }

  public void recordProgress(int edge, int edgeCount) {
    advancedEdges.set(edge);
    if (advancedEdges.nextClearBit(0) >= edgeCount) {
      advancedEdges.clear();
      roundStartNanos = context.getNanos();
    }
  }

  /** {@code getSender} returns the sender of an edge. There must be at least one edge. */
  public Optional<DeliveryProblem> findStall(IntFunction<TaskId> getSender) {
    long roundNanos = context.getNanos() - roundStartNanos;
    if (roundNanos < STALL_TIMEOUT_NANOS) {
      return Optional.empty();
    }
    TaskId sender = getSender.apply(advancedEdges.nextClearBit(0));
    return DeliveryProblem.createIfLasting(
        DeliveryProblem.Cause.RESULTS_STALLED,
        roundNanos,
        "This task's input from task %s does not advance"
            .formatted(context.getTopology().getTaskName(sender)));
  }
}
