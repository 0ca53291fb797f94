package dev.braid.core.placement;

import dev.braid.core.job.TaskKind;
import java.util.Arrays;

/** The task counts of one worker's event loops: in total, and for the stage being placed. */
final class WorkerLoad {
  private final WorkerSession session;
  private final int[] loopTaskCounts;
  private final int[] loopStageCounts;
  private int taskCount;
  private int stageCount;
  private boolean wasEmpty = true;
  private boolean hostsSource;

  WorkerLoad(WorkerSession session) {
    this.session = session;
    loopTaskCounts = new int[session.registration().loopCount()];
    loopStageCounts = new int[loopTaskCounts.length];
  }

  int getSessionId() {
    return session.id();
  }

  String getRack() {
    return session.getNode().rack();
  }

  int getLoopCount() {
    return loopTaskCounts.length;
  }

  int getTaskCount() {
    return taskCount;
  }

  int getStageCount() {
    return stageCount;
  }

  double getStageTasksPerLoop() {
    return (double) stageCount / loopTaskCounts.length;
  }

  double getTasksPerLoop() {
    return (double) taskCount / loopTaskCounts.length;
  }

  /** Returns whether the worker had a task before this round of placement. */
  boolean hadTasks() {
    return !wasEmpty;
  }

  boolean hostsSource() {
    return hostsSource;
  }

  void countExistingTask(TaskPlacement placement) {
    wasEmpty = false;
    countTask(placement);
  }

  void removeTask(TaskPlacement placement) {
    loopTaskCounts[placement.loop()]--;
    taskCount--;
  }

  void clearStageCounts() {
    Arrays.fill(loopStageCounts, 0);
    stageCount = 0;
  }

  void countStageTask(TaskPlacement placement) {
    loopStageCounts[placement.loop()]++;
    stageCount++;
  }

  /** Starts the task's next epoch on the loop with the fewest tasks of its stage, then in total. */
  TaskPlacement assignTask(TaskPlacement unassigned) {
    int bestLoop = 0;
    for (int loop = 1; loop < loopTaskCounts.length; loop++) {
      int stageDifference = loopStageCounts[loop] - loopStageCounts[bestLoop];
      if (stageDifference < 0
          || (stageDifference == 0 && loopTaskCounts[loop] < loopTaskCounts[bestLoop])) {
        bestLoop = loop;
      }
    }
    TaskPlacement placement = unassigned.startNextEpoch(session.id(), bestLoop);
    countTask(placement);
    countStageTask(placement);
    return placement;
  }

  private void countTask(TaskPlacement placement) {
    loopTaskCounts[placement.loop()]++;
    taskCount++;
    hostsSource |= placement.task().kind() == TaskKind.SOURCE;
  }
}
