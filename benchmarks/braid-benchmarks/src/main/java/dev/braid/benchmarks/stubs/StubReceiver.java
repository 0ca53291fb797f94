package dev.braid.benchmarks.stubs;

import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.DeltaStatus;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.Outbox;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.channel.Subscription;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.TaskId;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The delta edges of a stub's owner or partial task. It tracks its cursors and discards the deltas.
 * It acknowledges no checkpoint, so the sources keep all batches.
 */
final class StubReceiver {
  private static final int CREDIT_BYTES = 1 << 30;

  private final TaskAssignment task;
  private final long[] cursors;
  private final int[] leaderEpochs;
  private final int[] sourceEpochs;
  private final int[] serialNumbers;
  private final long[] completeThroughMillis;
  private final BitSet unansweredPartitions = new BitSet();

  StubReceiver(TaskAssignment task, int partitionCount) {
    this.task = task;
    cursors = new long[partitionCount];
    leaderEpochs = new int[partitionCount];
    Arrays.fill(leaderEpochs, -1);
    sourceEpochs = new int[partitionCount];
    serialNumbers = new int[partitionCount];
    completeThroughMillis = new long[partitionCount];
  }

  int getEpoch() {
    return task.epoch();
  }

  /** Subscribes to each source that has a new epoch. */
  void followSources(JobPlacement job, Outbox outbox) {
    for (int partition = 0; partition < cursors.length; partition++) {
      int epoch = job.getEpoch(TaskId.ofSource(partition));
      if (epoch > sourceEpochs[partition]) {
        sourceEpochs[partition] = epoch;
        replaceSubscription(partition);
        addStatus(job, partition, outbox);
      }
    }
  }

  void addUnansweredStatuses(JobPlacement job, Outbox outbox) {
    unansweredPartitions.stream().forEach(partition -> addStatus(job, partition, outbox));
  }

  void addAllStatuses(JobPlacement job, Outbox outbox) {
    for (int partition = 0; partition < cursors.length; partition++) {
      addStatus(job, partition, outbox);
    }
  }

  /** Returns the partition's complete_through time that {@code frame} has replaced, or 0. */
  long applyFrame(int partition, DeltaFrame frame, SourceProgress progress) {
    if (frame.subscription() != getSubscriptionId(partition)) {
      return 0;
    }
    unansweredPartitions.clear(partition);
    if (frame.toOffset() > cursors[partition]) {
      if (frame.fromOffset() != cursors[partition]) {
        replaceSubscription(partition);
        return 0;
      }
      cursors[partition] = frame.toOffset();
      leaderEpochs[partition] = frame.leaderEpoch();
    }
    long previousMillis = completeThroughMillis[partition];
    if (cursors[partition] < progress.completeThroughOffset()
        || progress.completeThroughMillis() <= previousMillis) {
      return 0;
    }
    completeThroughMillis[partition] = progress.completeThroughMillis();
    return previousMillis;
  }

  private void replaceSubscription(int partition) {
    serialNumbers[partition]++;
    unansweredPartitions.set(partition);
  }

  private long getSubscriptionId(int partition) {
    return ((2L * task.epoch() + 1) << Integer.SIZE) + serialNumbers[partition];
  }

  private void addStatus(JobPlacement job, int partition, Outbox outbox) {
    TaskId source = TaskId.ofSource(partition);
    Endpoint endpoint = job.getEndpoint(source);
    if (endpoint != null) {
      outbox.addMessage(
          endpoint,
          new MessageHeader(MessageType.DELTA_STATUS, task.jobId(), task.task()),
          source,
          new DeltaStatus(
              new Subscription(job.getEpoch(source), getSubscriptionId(partition)),
              cursors[partition],
              leaderEpochs[partition],
              CREDIT_BYTES,
              /* retainedCursor= */ 0,
              DeltaStatus.NO_BACKUP,
              DeltaStatus.NO_BACKUP,
              /* isRecovering= */ false,
              /* mayBeTruncated= */ false,
              /* isCheckingVersions= */ false,
              /* isAwaitingChecks= */ false,
              /* hasCheckProgress= */ false,
              /* isRestoring= */ false,
              /* slotPosition= */ null,
              /* checksum= */ null));
    }
  }
}
