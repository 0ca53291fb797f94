package dev.braid.core.source;

import dev.braid.core.channel.MessageHeader;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.Shard;
import java.util.BitSet;

/** Numbers a source's receivers: for each view, its aggregate tasks and then its partial tasks. */
public record ReceiverIndex(int firstView, int viewCount, int aggregateCount, int partialCount) {
  public static ReceiverIndex of(JobTopology topology) {
    return of(topology, 0);
  }

  /** Numbers the receivers of a group whose views have the stages from {@code firstView} on. */
  static ReceiverIndex of(JobTopology topology, int firstView) {
    Parallelism parallelism = topology.parallelism();
    return new ReceiverIndex(
        firstView,
        topology.plan().views().size(),
        parallelism.aggregateCount(),
        parallelism.partialCount());
  }

  public int size() {
    return viewCount * countTasksPerView();
  }

  public int getReceiver(TaskId task) {
    int firstReceiver = (task.stage() - firstView) * countTasksPerView();
    return firstReceiver + task.index() + (task.kind() == TaskKind.PARTIAL ? aggregateCount : 0);
  }

  /**
   * Returns the subscriber of {@code header}, and then its other children if it is a parent (R16).
   */
  int[] listCoveredReceivers(Parallelism parallelism, MessageHeader header) {
    int[] receivers = new int[Shard.countCoveredReceivers(parallelism, header)];
    for (int child = 0; child < receivers.length; child++) {
      receivers[child] = getReceiver(header.sender()) + child * (aggregateCount / receivers.length);
    }
    return receivers;
  }

  public TaskId getTask(int receiver) {
    int view = firstView + receiver / countTasksPerView();
    int index = receiver % countTasksPerView();
    return index < aggregateCount
        ? new TaskId(TaskKind.AGGREGATE, view, index)
        : new TaskId(TaskKind.PARTIAL, view, index - aggregateCount);
  }

  /** Returns the receivers of the views in {@code viewMask}, in which bit 0 is the first view. */
  BitSet selectReceivers(long viewMask) {
    BitSet receivers = new BitSet(0);
    for (long remaining = viewMask; remaining != 0; remaining &= remaining - 1) {
      int view = Long.numberOfTrailingZeros(remaining);
      receivers.set(view * countTasksPerView(), (view + 1) * countTasksPerView());
    }
    return receivers;
  }

  boolean isAggregate(int receiver) {
    return receiver % countTasksPerView() < aggregateCount;
  }

  private int countTasksPerView() {
    return aggregateCount + partialCount;
  }
}
