package dev.braid.core.task;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.channel.DeltaFrame;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.NoticeBatch;
import dev.braid.core.channel.SourceProgress;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.TaskStatistics;
import java.util.List;
import java.util.Optional;

/**
 * One epoch of a task, after its checkpoint was restored. It is a single-threaded state machine. An
 * exception from any method ends the epoch.
 */
public interface Task {
  /**
   * Declares that every earlier epoch is fenced and that the restored checkpoint is the newest
   * (R6). Until then the task may read and replay, but it publishes, writes and acknowledges
   * nothing.
   */
  void start();

  void handleMessage(Message message);

  /** Takes an entry of a source's {@link NoticeBatch}. Only a receiver of deltas gets one. */
  default void handleNotice(int partition, DeltaFrame notice, SourceProgress progress) {
    throw new FormatException("a task without delta edges got a notice of partition " + partition);
  }

  /** Called after {@link TaskContext#getPlacement} has changed. */
  void handlePlacement();

  /**
   * Does a bounded amount of work and returns the time of the next call. It is called only while
   * the worker holds its lease, and also after each message and callback.
   */
  long step(long nowNanos);

  /** Returns whether the task has passed its barrier (R7). */
  boolean isPublishing();

  /**
   * Returns whether a publishing task has worked off the input that accumulated during its restart.
   * That requires the same of all its senders. It is true in the first epoch, and never turns
   * false.
   */
  boolean isCurrent();

  /**
   * Prepares to stop for a planned move, and returns whether a successor would now have little to
   * redo. It is called before each step of a publishing task from {@code requestNanos} on, and the
   * task works as usual meanwhile.
   */
  boolean prepareHandover(long requestNanos);

  /**
   * Prepares for the stop of the whole job, and returns how far that is. It is called around each
   * step from then on. A source reads nothing beyond its head, and every task checkpoints at once.
   */
  default FinalCheckpoint prepareFinalCheckpoint() {
    return FinalCheckpoint.COMPLETE;
  }

  /** Ends the effect of {@link #prepareFinalCheckpoint}, because the job continues after all. */
  default void abandonFinalCheckpoint() {}

  /** Returns a source's position, or the sum of an owner's cursors. */
  default long sumInputOffsets() {
    return 0;
  }

  /** Returns a number that rises while a sink task reads its topic or compares rows with it. */
  default long countScanSteps() {
    return 0;
  }

  /** Returns what the cluster state is to record of this task's checkpoints. */
  default CheckpointRecord describeCheckpoints() {
    return CheckpointRecord.NONE;
  }

  /** Adds the task's measurements to the collections of {@code statistics}. */
  void collectStatistics(TaskStatistics statistics);

  /** Returns the losses of expired rows that an owner has found and that are not accepted yet. */
  default List<ResultLoss> listResultLosses() {
    return List.of();
  }

  /**
   * Offers the task to outlive a failure, and returns whether it does. A source that has lost input
   * then counts as failed, but still gets messages and steps (R14).
   */
  default boolean tryHalt(Diagnosis diagnosis) {
    return false;
  }

  /** Returns the current diagnosis, once {@link #tryHalt} has succeeded. */
  default Optional<Diagnosis> findHaltDiagnosis() {
    return Optional.empty();
  }

  /** Releases Kafka clients and buffer memory. */
  default void close() {}

  /**
   * Returns whether the task's backup has the counts of expired events that the next step of the
   * current rescale needs (R16). For a parent and a partial task, that step is the split. For a
   * child, it is the deletion of the parent.
   */
  default boolean isPreparedForRescale() {
    return false;
  }
}
