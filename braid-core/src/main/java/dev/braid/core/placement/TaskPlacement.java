package dev.braid.core.placement;

import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The current epoch of one task.
 *
 * @param session where the epoch runs, or {@link WorkerSession#NONE} if it has ended and the task
 *     has no next epoch yet
 * @param unfencedSessions the revoked sessions that may still run an earlier epoch (R6)
 * @param successor never a revoked or draining session
 * @param crash null unless an epoch of the task has ended a worker
 * @param checkpoints what the task's checkpoints are known to hold
 */
public record TaskPlacement(
    int jobId,
    TaskId task,
    int epoch,
    int session,
    int loop,
    List<Integer> unfencedSessions,
    @Nullable Successor successor,
    @Nullable CrashRecord crash,
    CheckpointRecord checkpoints) {

  /** Returns a key that is unique among the tasks of all jobs. */
  public static long packKey(int jobId, TaskId task) {
    return (long) jobId << Integer.SIZE | Integer.toUnsignedLong(task.pack());
  }

  public long getKey() {
    return packKey(jobId, task);
  }

  public boolean isAssigned() {
    return session != WorkerSession.NONE;
  }

  public boolean isFenced() {
    return unfencedSessions.isEmpty();
  }

  /** Returns whether a planned move has begun. */
  public boolean isMoving() {
    return successor != null && !successor.isStandby();
  }

  public boolean isHandingOver() {
    return successor != null && (successor.phase() == Successor.Phase.HANDOVER || isForcedToStop());
  }

  public boolean isForcedToStop() {
    return successor != null && successor.phase() == Successor.Phase.FORCED_STOP;
  }

  public int getSuccessorSession() {
    return successor == null ? WorkerSession.NONE : successor.session();
  }

  public TaskPlacement withSuccessor(@Nullable Successor newSuccessor) {
    return new TaskPlacement(
        jobId, task, epoch, session, loop, unfencedSessions, newSuccessor, crash, checkpoints);
  }

  public TaskPlacement withEpoch(int newEpoch) {
    return new TaskPlacement(
        jobId, task, newEpoch, session, loop, unfencedSessions, successor, crash, checkpoints);
  }

  public TaskPlacement withCrash(CrashRecord newCrash) {
    return new TaskPlacement(
        jobId, task, epoch, session, loop, unfencedSessions, successor, newCrash, checkpoints);
  }

  public TaskPlacement withCheckpoints(CheckpointRecord newCheckpoints) {
    return new TaskPlacement(
        jobId, task, epoch, session, loop, unfencedSessions, successor, crash, newCheckpoints);
  }

  /** Lets a task that has ended workers run again, until it ends one more. */
  public TaskPlacement permitAttempt() {
    return crash == null ? this : withCrash(crash.permitAttempt());
  }

  /** Returns the next epoch. The current one must have stopped, or have been unassigned. */
  public TaskPlacement startNextEpoch(int newSession, int newLoop) {
    Successor next = newSession == session ? successor : null;
    return new TaskPlacement(
        jobId, task, epoch + 1, newSession, newLoop, unfencedSessions, next, crash, checkpoints);
  }

  /** Returns this task without a worker, after its worker has reported that the epoch ended. */
  public TaskPlacement unassignStopped() {
    return new TaskPlacement(
        jobId, task, epoch, WorkerSession.NONE, 0, unfencedSessions, null, crash, checkpoints);
  }

  /** Returns this task without a worker, after its session has been revoked. */
  public TaskPlacement unassignRevoked() {
    List<Integer> sessions = Stream.concat(unfencedSessions.stream(), Stream.of(session)).toList();
    return new TaskPlacement(
        jobId, task, epoch, WorkerSession.NONE, 0, sessions, successor, crash, checkpoints);
  }
}
