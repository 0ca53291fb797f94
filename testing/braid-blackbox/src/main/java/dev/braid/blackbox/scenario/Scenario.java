package dev.braid.blackbox.scenario;

import dev.braid.blackbox.cluster.ClusterSettings;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** The named scenarios. All checkers apply to each, beside its own expectations. */
public enum Scenario {
  PAUSED_WORKER(NodeScenarios::pauseWorkerUntilTasksMove),
  SOURCE_HELD(TaskScenarios::holdSource),
  PARTIAL_HELD(TaskScenarios::holdPartialAndRestartOwner),
  SHORT_OUTAGES(NodeScenarios::holdTasksAndKillWorker),
  LOCAL_RECOVERY(TaskScenarios::traceRecoveryReads),
  CHECKPOINT_CORRUPT(TaskScenarios::corruptNewestCheckpoints),
  TASKS_REBUILT(TaskScenarios::rebuildTasks),
  BACKUPS_RESTORED(TaskScenarios::restoreBackups),
  SINK_KILLED(NodeScenarios::killSinkInTransaction),
  COORDINATOR_LOST(NodeScenarios::loseEachCoordinator),
  MAJORITY_LOST(NodeScenarios::loseMajority),
  WORKERS_CUT_OFF(CutScenario::cutOffWorkers, CutScenario.FIVE_WORKERS),
  ROLLING_RESTART(NodeScenarios::restartEachNode),
  STORAGE_OUTAGE(NodeScenarios::removeStorageForTwoMinutes),
  BACKLOG(BacklogScenario::failTasksDuringBacklog),
  PARTITIONS_ADDED(TopicScenarios::addAndSuspendPartitions),
  OFFSETS_DELETED(TopicScenarios::deleteUnreadOffsets),
  INPUT_RECREATED(TopicScenarios::recreateInputTopic),
  INPUT_COMPACTED(TopicScenarios::compactInputTopic),
  RESULT_PARTITIONS_ADDED(TopicScenarios::addResultPartitions),
  LARGE_STATE(LargeStateScenarios::returnToColdKeys, LargeStateScenarios.THREE_WORKERS),
  DISK_FAULTS(LargeStateScenarios::damageDisks, LargeStateScenarios.THREE_WORKERS),
  RACKS_LOST(LargeStateScenarios::loseTwoRacks, LargeStateScenarios.THREE_RACKS),
  WORKERS_ADDED_AND_DRAINED(
      LargeStateScenarios::addAndDrainWorkers, LargeStateScenarios.REBALANCED_WORKERS);

  private static final long STEADY_STATE_MILLIS = 8000;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final LocalRun.Script script;

  @SuppressWarnings("ImmutableEnumChecker") // Its list is unmodifiable.
  private final ClusterSettings clusterSettings;

  Scenario(LocalRun.Script script) {
    this(script, new ClusterSettings(4, 1, false, List.of()));
  }

  Scenario(LocalRun.Script script, ClusterSettings clusterSettings) {
    this.script = script;
    this.clusterSettings = clusterSettings;
  }

  public ClusterSettings getClusterSettings() {
    return clusterSettings;
  }

  /** Runs the scenario after a time without faults, which gives the normal freshness. */
  public void runScript(LocalRun run) throws Exception {
    TimeUnit.MILLISECONDS.sleep(STEADY_STATE_MILLIS);
    script.runScript(run);
  }

  /** Returns the name on the command line. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
