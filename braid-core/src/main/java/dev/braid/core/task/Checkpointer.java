package dev.braid.core.task;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.ChildMetadata;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.TaskStore;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a task checkpoints, and confirms each checkpoint against the lease (R11). At most
 * one checkpoint is unconfirmed.
 */
public final class Checkpointer {

  private static final long NOT_STORED = -1;
  private static final long MAX_NORMAL_WRITE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** How much a task needs a checkpoint. */
  public enum Urgency {
    /** Both retained checkpoints cover all progress. */
    NONE,
    /** There is progress to save when the last checkpoint is old. */
    BY_AGE,
    /** A receiver's replay would exceed its budget, as may that of all others in the job. */
    BY_REPLAY,
    /** The task needs one as soon as the minimum interval has passed. */
    BY_VOLUME,
    /** The task cannot proceed for long without a checkpoint. */
    IMMEDIATE
  }

  /** The task whose state is saved. */
  public interface Subject {
    Urgency getUrgency();

    /**
     * Returns false while Kafka may lack the input that replaces unreadable checkpoints. New
     * checkpoints would delete those, although they may become readable again (R15).
     */
    boolean mayCheckpoint();

    /**
     * Returns all state that is not in the store's tables. The tables are captured at the same
     * instant.
     */
    TaskMetadata captureMetadata();

    /** Called when the checkpoint that was captured last counts. */
    void handleConfirmation();
  }

  private final TaskContext context;
  private final TaskStore store;
  private final Subject subject;
  private final CheckpointSchedule schedule;
  private boolean isUnconfirmed;
  private boolean isRequested;
  private long capturedNanos = Long.MIN_VALUE;
  private long storedNanos = NOT_STORED;
  private long confirmedNanos;
  private long confirmedCount;

  public Checkpointer(TaskContext context, TaskStore store, Subject subject) {
    this.context = context;
    this.store = store;
    this.subject = subject;
    this.schedule = new CheckpointSchedule(context.getSettings(), context.getName().hashCode());
    this.confirmedNanos = context.getNanos();
    scheduleNextCheckpoint(confirmedNanos);
  }

  /** Returns the metadata of the restored checkpoint, or else the task's initial metadata. */
  public static TaskMetadata restoreMetadata(TaskContext context, TaskStore store) {
    JobTopology job = context.getPlacement().getTopology();
    RestoredCheckpoint checkpoint = store.getRestoredCheckpoint().orElse(null);
    if (checkpoint == null) {
      return TaskMetadata.createInitial(job, context.getId());
    }
    try {
      return store.isRestoredFromParent()
          ? ChildMetadata.decodeMetadata(checkpoint.metadata(), job, context.getId())
          : MetadataCodec.decodeMetadata(checkpoint.metadata(), job, context.getId());
    } catch (FormatException e) {
      throw new PermanentFailureException(
          checkpoint.id() + " cannot be restored: " + e.getMessage(), e);
    }
  }

  /** May be called only after {@link Task#start}. Returns the time of the next call. */
  public long step(long nowNanos) {
    if (isUnconfirmed) {
      if (storedNanos == NOT_STORED) {
        return Clock.NEVER;
      }
      if (!context.getLease().isGrantedAfter(storedNanos)) {
        return nowNanos + 2 * context.getSettings().retryIntervalNanos();
      }
      confirmCheckpoint(nowNanos);
      return nowNanos;
    }
    if (!subject.mayCheckpoint()) {
      return Clock.NEVER;
    }
    Urgency urgency = subject.getUrgency();
    CheckpointBudget budget = context.getCheckpointBudget();
    long dueNanos = schedule.computeDueNanos(urgency, budget, nowNanos);
    if (nowNanos >= dueNanos
        && store.isObjectStoreSlow()
        && schedule.trySkipTick(urgency, budget, nowNanos)) {
      return nowNanos;
    }
    if (nowNanos < dueNanos && !isRequested && !store.isCheckpointNeeded()) {
      return dueNanos;
    }
    writeCheckpoint(nowNanos);
    return Clock.NEVER;
  }

  /** Returns whether a checkpoint captured at {@code nanos} or later is stored, or asks for one. */
  public boolean requestCheckpointAfter(long nanos) {
    isRequested = capturedNanos < nanos;
    return !isRequested && storedNanos != NOT_STORED;
  }

  public void collectStatistics(TaskStatistics statistics) {
    statistics.values().put(TaskMetric.CHECKPOINTS, confirmedCount);
    statistics
        .values()
        .put(
            TaskMetric.CHECKPOINT_AGE_MILLIS,
            TimeUnit.NANOSECONDS.toMillis(context.getNanos() - confirmedNanos));
    long writeNanos =
        isUnconfirmed && storedNanos == NOT_STORED ? context.getNanos() - capturedNanos : 0;
    if (writeNanos > MAX_NORMAL_WRITE_NANOS) {
      DeliveryProblem.createIfLasting(
              DeliveryProblem.Cause.STORE_STALLED,
              writeNanos,
              "The object store has not taken the task's checkpoint")
          .ifPresent(statistics.problems()::add);
    }
  }

  private void writeCheckpoint(long nowNanos) {
    byte[] metadata = MetadataCodec.encodeMetadata(subject.captureMetadata());
    isUnconfirmed = true;
    isRequested = false;
    capturedNanos = context.getNanos();
    storedNanos = NOT_STORED;
    scheduleNextCheckpoint(nowNanos);
    store.writeCheckpoint(
        metadata, () -> context.handleEvent(() -> storedNanos = context.getNanos()));
  }

  private void confirmCheckpoint(long nowNanos) {
    isUnconfirmed = false;
    confirmedNanos = nowNanos;
    confirmedCount++;
    store.confirmCheckpoint();
    subject.handleConfirmation();
  }

  private void scheduleNextCheckpoint(long nowNanos) {
    schedule.recordCapture(nowNanos, context.getServices().random().nextDouble());
  }
}
