package dev.braid.core.coordinator;

import dev.braid.core.job.TaskId;
import java.util.List;

/**
 * The recovery of the tasks of one job that one worker lost at once. Each phase time counts from
 * the start until all those tasks had completed the phase, and is {@link #INCOMPLETE} until then.
 *
 * @param startWallMillis the lost worker's last heartbeat, or the report that the task had stopped
 * @param committedAfterMillis when its sink tasks had also committed the rows that waited for them
 * @param hasExactTimes false if this coordinator was down, paused or cut off during the recovery,
 *     so that the times tell only when it learned of each phase
 */
public record Recovery(
    Cause cause,
    String workerId,
    List<TaskId> tasks,
    long startWallMillis,
    long placedAfterMillis,
    long fencedAfterMillis,
    long restoredAfterMillis,
    long runningAfterMillis,
    long committedAfterMillis,
    boolean hasExactTimes) {
  public static final long INCOMPLETE = -1;

  /** Why the tasks needed new epochs. */
  public enum Cause {
    WORKER_LOST,
    TASK_RESTART,
    /** A drain, rebalancing or a rescale. The time until they run is the pause of the handover. */
    PLANNED_MOVE
  }
}
