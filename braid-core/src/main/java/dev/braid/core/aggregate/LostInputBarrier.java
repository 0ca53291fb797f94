package dev.braid.core.aggregate;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.VersionQuery;
import dev.braid.core.channel.VersionReply;
import dev.braid.core.connector.BatchChecksum;
import dev.braid.core.edge.DeltaReceiver;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.task.TaskContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Withholds a recovered owner's rows from reads while a result topic may show, or has shown, that
 * they lack published events (R7). After a truncation, that topic can be the only evidence. It may
 * be the topic of another owner or view, so an owner waits for the version checks of all owners.
 */
final class LostInputBarrier {
  /** Without this limit, a sink that is down would keep its owners from recovering. */
  private static final long SINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * Applies if another owner has kept running. The owner is then part of a partial failure, in
   * which a sink that is down must delay no read by 2 s (P3).
   */
  private static final long PARTIAL_FAILURE_SINK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final TaskContext context;
  private final DeltaReceiver deltas;
  private SinkOutput[] outputs;
  private final OwnedRows ownedRows;
  private long deadlineNanos = Clock.NEVER;
  private boolean hasStartedAfterLoss;
  private boolean hasRequiredVersionChecks;
  private boolean isComparisonOver;

  LostInputBarrier(
      TaskContext context, DeltaReceiver deltas, SinkOutput[] outputs, OwnedRows ownedRows) {
    this.context = context;
    this.deltas = deltas;
    this.outputs = outputs;
    this.ownedRows = ownedRows;
  }

  /** Takes the outputs that remain after the drop of a sink. */
  void setOutputs(SinkOutput[] remainingOutputs) {
    outputs = remainingOutputs;
  }

  void start() {
    hasStartedAfterLoss = hasUnlocatedLoss();
  }

  /** Must be called once the owner publishes, before each step of its {@link SinkOutput}s. */
  void updateVersionChecks() {
    if (!deltas.hasRecoveredAfterLeaderChange()) {
      return;
    }
    if (!hasRequiredVersionChecks) {
      hasRequiredVersionChecks = true;
      for (SinkOutput output : outputs) {
        output.requireVersionChecks(deltas.getPartitionsWithNewLeader());
      }
    }
    if (Arrays.stream(outputs).allMatch(SinkOutput::areSnapshotsConfirmed)) {
      deltas.recordVersionCheck();
    }
  }

  /** Answers the entries before the first one that has no result yet, and starts to load all. */
  void handleVersionQuery(Message message, OwnedRows.ChangeListener onWithheldRow) {
    VersionQuery query = VersionQuery.readFrom(message.payload());
    if (query.subscription().senderEpoch() != context.getEpoch()) {
      return;
    }
    List<Boolean> lowerVersionFlags = new ArrayList<>();
    boolean hasPendingEntry = false;
    for (VersionQuery.Entry entry : query.entries()) {
      Boolean isLower = ownedRows.checkLowerVersion(entry.key(), entry.version(), onWithheldRow);
      if (isLower == null) {
        hasPendingEntry = true;
      } else if (!hasPendingEntry) {
        lowerVersionFlags.add(isLower);
      }
    }
    if (!lowerVersionFlags.isEmpty()) {
      // The timeout is for a sink that is down, so it starts again.
      deltas.sendCheckProgress();
      deadlineNanos = Clock.NEVER;
      context.sendMessage(
          message.origin(),
          context.createHeader(MessageType.VERSION_REPLY),
          message.header().sender(),
          new VersionReply(query.subscription().id(), query.firstIndex(), lowerVersionFlags));
    }
  }

  /** May be called once the owner publishes. Returns the time of the next call. */
  long step(long nowNanos) {
    if (!isWaitingForSinks()) {
      return Clock.NEVER;
    }
    long timeoutNanos =
        deltas.hasRecoveredWithAllOwners()
            ? SINK_TIMEOUT_NANOS
            : PARTIAL_FAILURE_SINK_TIMEOUT_NANOS;
    if (deltas.pollCheckProgress()) {
      deadlineNanos = Clock.NEVER;
    }
    boolean areChecksPassed =
        Arrays.stream(outputs).allMatch(SinkOutput::areSnapshotsConfirmed)
            && (deltas.haveAllOwnersPassedVersionCheck() || !mayHaveOtherEvidence());
    deadlineNanos =
        deltas.mayFollowUncleanElection() && !areChecksPassed
            ? Clock.NEVER
            : Math.min(deadlineNanos, nowNanos + timeoutNanos);
    isComparisonOver = nowNanos >= deadlineNanos || areChecksPassed;
    return isComparisonOver ? nowNanos : deadlineNanos;
  }

  boolean isWaitingForSinks() {
    return !isComparisonOver && deltas.hasRecoveredAfterLeaderChange();
  }

  boolean permitsReads() {
    boolean mayLackEvents = hasStartedAfterLoss || deltas.hasRecoveredAfterLeaderChange();
    return !mayLackEvents || !(isWaitingForSinks() || hasUnlocatedLoss());
  }

  /** Returns whether the job has a result topic, or views with other sources. */
  private boolean mayHaveOtherEvidence() {
    JobTopology topology = context.getTopology();
    return !topology.plan().listActiveSinks().isEmpty() || topology.listActiveGroups().size() > 1;
  }

  /** A source that knows where its loss begins keeps an owner without those records recovering. */
  private boolean hasUnlocatedLoss() {
    var losses = context.getPlacement().listInputLosses();
    return !losses.isEmpty() && losses.stream().anyMatch(this::isUnlocated);
  }

  private boolean isUnlocated(InputLoss loss) {
    TaskId task = loss.task();
    if (task.kind() != TaskKind.SOURCE) {
      return task.kind() == TaskKind.SINK;
    }
    TaskId ownSource = deltas.getSender(task.index());
    if (task.equals(ownSource)) {
      return BatchChecksum.isMismatch(loss.diagnosis());
    }
    // The owner's source has yet to stop, or to report that the loss does not affect it.
    return loss.diagnosis().isTruncation()
        && deltas.isAwaitingChecks(task.index())
        && context.getPlacement().findInputLoss(ownSource).isEmpty();
  }
}
