package dev.braid.benchmarks.scale;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.benchmarks.scale.UniqueProbes.Channel;
import dev.braid.cli.Json;
import dev.braid.cli.client.TaskInfo;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FaultCheckerTest {
  private static final LoggedFault KILL =
      new LoggedFault("kill a", 10_000, 20_000, Set.of("a"), Set.of(), false, false);
  private static final TaskRecovery RECOVERY =
      new TaskRecovery("worker_lost", "a", List.of("source-0"), 9_900, 15_000);
  private static final TaskRecovery MOVE =
      new TaskRecovery("planned_move", "b", List.of("source-1"), 11_000, 15_000);

  private final PromiseViolations violations = new PromiseViolations();
  private Set<String> replacedWorkers = Set.of();

  @Test
  void faultExcusesTheRestartAndTheDelayOfItsOwnTask() {
    FaultChecker checker = createChecker(createLayout(2, 1), RECOVERY);

    assertThat(checker.checkRestarts(createLayout(1, 1))).contains("1 by faults, 0 without");
    assertThat(checker.checkDelays(createProbes(0, 11_000), Channel.HTTP))
        .contains("5 of 10 probes");
    assertThat(violations.getExitCode()).isZero();
  }

  @Test
  void plannedMoveDuringAFaultOfAnotherWorkerIsNotExcused() {
    FaultChecker checker = createChecker(createLayout(2, 2), RECOVERY, MOVE);

    assertThat(checker.checkRestarts(createLayout(1, 1)))
        .contains("1 without a fault {planned_move=1}; 1 of 4 tasks (25.00%)");
    assertThat(checker.checkDelays(createProbes(1, 11_000), Channel.HTTP)).endsWith("/2101");
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P3, Promise.P4);
    assertThat(violations.getExitCode()).isEqualTo(PromiseViolations.TIMING_EXIT_CODE);
  }

  @Test
  void replacementExcusesOneMoveToItButNoDelay() {
    replacedWorkers = Set.of("c");
    FaultChecker checker = createChecker(createLayout(2, 2), RECOVERY, MOVE);

    assertThat(checker.checkRestarts(createLayout(1, 1))).contains("1 moved to replacements");
    checker.checkDelays(createProbes(1, 11_000), Channel.HTTP);
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P3);
    assertThat(createChecker(createLayout(2, 3), RECOVERY).checkRestarts(createLayout(1, 1)))
        .contains("1 by faults, 1 without");
  }

  @Test
  void restartThatNoStatusShowedIsCounted() {
    assertThat(createChecker(createLayout(3, 1), RECOVERY).checkRestarts(createLayout(1, 1)))
        .contains("1 by faults, 1 without");
  }

  @Test
  void faultExcusesNothingLongAfterItsEnd() {
    FaultChecker checker =
        createChecker(
            createLayout(2, 2),
            RECOVERY,
            new TaskRecovery("worker_lost", "a", List.of("source-1"), 40_000, 41_000));

    assertThat(checker.checkRestarts(createLayout(1, 1))).endsWith("revoked: [a]");
    assertThat(checker.checkDelays(createProbes(0, 30_000), Channel.HTTP))
        .contains("10 of 10 probes");
    assertThat(violations.listViolatedPromises()).containsExactly(Promise.P3, Promise.P4);
  }

  @Test
  void collectorKeepsEvictedRecoveriesAndMergesRepeatedOnes() throws IOException {
    RecoveryCollector collector = new RecoveryCollector(5000);
    collector.addStatus(
        Json.MAPPER.readTree(
            """
        {"recoveries": [{"started_at": "1970-01-01T00:00:20Z", "tasks": ["repeated"]},
                        {"started_at": "1970-01-01T00:00:10Z", "tasks": ["evicted"], "running_after_ms": 1},
                        {"started_at": "1970-01-01T00:00:01Z", "tasks": ["earlier"]}]}
        """));
    collector.addStatus(
        Json.MAPPER.readTree(
            """
        {"recoveries": [{"started_at": "1970-01-01T00:00:20.030Z", "tasks": ["repeated"], "running_after_ms": 70}]}
        """));

    assertThat(
            collector
                .listRecoveries()
                .valueStream()
                .map(TaskRecovery::parseRecovery)
                .map(TaskRecovery::endMillis))
        .containsExactlyInAnyOrder(10_001L, 20_100L);
  }

  private FaultChecker createChecker(TaskLayout finalTasks, TaskRecovery... recoveries) {
    return new FaultChecker(
        List.of(KILL), List.of(recoveries), finalTasks, replacedWorkers, violations);
  }

  /** Returns ten probes in two partitions, of which only {@code lateProbe} exceeds the limit. */
  private static UniqueProbes createProbes(int lateProbe, long acknowledgementMillis) {
    UniqueProbes probes = new UniqueProbes(0, 10, 2);
    for (int probe = 0; probe < probes.size(); probe++) {
      probes.recordAcknowledgement(probe, acknowledgementMillis);
      probes.recordArrival(
          probe, Channel.HTTP, acknowledgementMillis + (probe == lateProbe ? 2101 : 100));
    }
    return probes;
  }

  private static TaskLayout createLayout(int firstSourceEpoch, int secondSourceEpoch) {
    return new TaskLayout(
        List.of(
            createTask("source-0", firstSourceEpoch),
            createTask("source-1", secondSourceEpoch),
            createTask("aggregate-sellers-0", 1),
            createTask("aggregate-items-0", 1)));
  }

  private static TaskInfo createTask(String id, int epoch) {
    return Json.MAPPER.convertValue(
        Map.of(
            "id",
            id,
            "kind",
            id.substring(0, id.indexOf('-')),
            "worker",
            "c",
            "epoch",
            epoch,
            "state",
            "running"),
        TaskInfo.class);
  }
}
