package dev.braid.blackbox.scenario;

import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** The named scenarios. All checkers apply to each, beside its own expectations. */
public enum Scenario {
  PAUSED_WORKER(NodeScenarios::pauseWorkerUntilTasksMove),
  SOURCE_HELD(TaskScenarios::holdSource),
  PARTIAL_HELD(TaskScenarios::holdPartialAndRestartOwner),
  LOCAL_RECOVERY(TaskScenarios::traceRecoveryReads),
  CHECKPOINT_CORRUPT(TaskScenarios::corruptNewestCheckpoints),
  SINK_KILLED(NodeScenarios::killSinkInTransaction),
  COORDINATOR_LOST(NodeScenarios::loseEachCoordinator),
  MAJORITY_LOST(NodeScenarios::loseMajority),
  STORAGE_OUTAGE(NodeScenarios::removeStorageForTwoMinutes),
  BACKLOG(BacklogScenario::failTasksDuringBacklog),
  PARTITIONS_ADDED(TopicScenarios::addAndSuspendPartitions),
  OFFSETS_DELETED(TopicScenarios::deleteUnreadOffsets),
  INPUT_RECREATED(TopicScenarios::recreateInputTopic),
  INPUT_COMPACTED(TopicScenarios::compactInputTopic),
  RESULT_PARTITIONS_ADDED(TopicScenarios::addResultPartitions);

  private static final long STEADY_STATE_MILLIS = 8000;

  @SuppressWarnings("ImmutableEnumChecker") // A reference to a static method has no state.
  private final LocalRun.Script script;

  Scenario(LocalRun.Script script) {
    this.script = script;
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
