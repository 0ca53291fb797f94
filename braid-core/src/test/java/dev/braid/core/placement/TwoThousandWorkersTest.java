package dev.braid.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskKind;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The placement of 40,000 tasks on 1,950 workers of one loop and a few large ones. A machine has 12
 * small workers, or 3, and is a rack.
 */
class TwoThousandWorkersTest extends PlacementFixture {
  private static final Logger LOG = LoggerFactory.getLogger(TwoThousandWorkersTest.class);
  private static final int SMALL_WORKER_COUNT = 1950;
  private static final int WORKERS_PER_MACHINE = 12;
  private static final int SOURCE_COUNT = 200;

  @ParameterizedTest
  @CsvSource({"32, 8", "40, 8", "50, 4"})
  void sourcesAndSinksStayEvenOnTheLargeWorkersThroughALossAndItsReplacement(
      int largeCount, int loopCount) {
    startJob(largeCount, loopCount);
    assertPoolIsEven(largeCount, 1);

    reportLoads();
    revokeAndFence(session -> session.id() == SMALL_WORKER_COUNT + 1);
    assertPoolIsEven(largeCount - 1, 2);

    addWorkers(1, index -> "sources-0", loopCount);
    reportLoads();
    rebalanceTasks(state.getHeader().lastSessionId());
    assertPoolIsEven(largeCount, 2);
  }

  @Test
  void lostOwnersOfNineteenMachinesFillTheReplacementsWithoutAPlannedMove() {
    startJob(40, 8);
    long initialPairCount = countWorkerAndSinkPairs();

    for (int machine = 0; machine < 19; machine++) {
      reportLoads();
      String rack = "rack-" + 7 * machine;
      Map<Integer, Long> restoreCounts =
          revokeAndFence(session -> session.getNode().rack().equals(rack));
      assertThat(restoreCounts.values()).hasSizeGreaterThan(150).allMatch(count -> count <= 2);
      assertThat(restoreCounts.keySet()).noneMatch(newSessionIds::contains);
      newSessionIds.clear();
      addWorkers(WORKERS_PER_MACHINE, index -> rack, 1);
      IntStream.range(0, WORKERS_PER_MACHINE)
          .forEach(index -> newSessionIds.add(state.getHeader().lastSessionId() - index));
    }

    Map<Integer, Integer> taskCounts = state.countTasksBySession();
    LOG.info(
        "workersByTaskCount={} initialPairCount={} pairCount={}",
        new TreeMap<>(
            taskCounts.values().stream()
                .collect(Collectors.groupingBy(count -> count, Collectors.counting()))),
        initialPairCount,
        countWorkerAndSinkPairs());
    assertThat(taskCounts.values()).allMatch(count -> count <= 25);
    assertThat(taskCounts.keySet())
        .containsAll(listSessionIds(1991, 1990 + 17 * WORKERS_PER_MACHINE));
    assertThat(countWorkerAndSinkPairs()).isLessThan(initialPairCount * 5 / 4);
    assertPoolIsEven(40, 1);
  }

  @Test
  void lostOwnersAvoidContendedWorkers() {
    startJob(40, 8);
    reportLoads();
    IntStream.rangeClosed(1, SMALL_WORKER_COUNT / 2).forEach(loads::recordContention);

    assertThat(revokeAndFence(session -> session.getNode().rack().equals("rack-0")).keySet())
        .isNotEmpty()
        .noneMatch(loads::isContended);
  }

  @Test
  void lostOwnersDoNotCrowdOnTheOnlyUncontendedMachine() {
    startJob(40, 8);
    reportLoads();
    IntStream.rangeClosed(1 + 2 * WORKERS_PER_MACHINE, SMALL_WORKER_COUNT)
        .forEach(loads::recordContention);

    assertThat(revokeAndFence(session -> session.getNode().rack().equals("rack-0")).values())
        .hasSizeGreaterThan(150)
        .allMatch(count -> count <= 4);
  }

  private void startJob(int largeCount, int loopCount) {
    sinkTaskCount = 250;
    addWorkers(
        SMALL_WORKER_COUNT,
        index -> index < 1800 ? "rack-" + index / WORKERS_PER_MACHINE : "small-" + index / 3,
        1);
    addWorkers(largeCount, index -> "sources-" + index, loopCount);
    addJob(SOURCE_COUNT, 19_500);
  }

  private void reportLoads() {
    Map<Integer, List<TaskPlacement>> tasksBySession =
        state.listPlacements().stream().collect(Collectors.groupingBy(TaskPlacement::session));
    for (WorkerSession session : state.listActiveSessions()) {
      List<TaskLoad> tasks = new ArrayList<>();
      for (TaskPlacement task : tasksBySession.getOrDefault(session.id(), List.of())) {
        double cores =
            switch (task.task().kind()) {
              case SOURCE -> 0.25;
              case SINK -> 0.04;
              case AGGREGATE, PARTIAL -> 0.01;
            };
        tasks.add(new TaskLoad(task.getKey(), task.loop(), cores, cores, 5 << 20));
      }
      loads.recordMeasurement(
          session.id(),
          LoadMeasurement.ofTasks(SPEED, session.registration().loopCount(), tasks),
          state);
    }
  }

  /** Returns by session how many of the lost tasks it has got. */
  private Map<Integer, Long> revokeAndFence(Predicate<WorkerSession> isLost) {
    ClusterState previous = state;
    long startNanos = System.nanoTime();
    revokeAndPlace(isLost);
    LOG.info("placementMillis={}", (System.nanoTime() - startNanos) / 1_000_000);
    StateDraft draft = new StateDraft(state);
    state.getSessions().stream()
        .filter(WorkerSession::isRevoked)
        .forEach(session -> draft.fenceSession(session.id()));
    state = draft.getState();
    return state.listPlacements().stream()
        .filter(task -> task.epoch() > previous.findPlacement(task.getKey()).epoch())
        .collect(Collectors.groupingBy(TaskPlacement::session, Collectors.counting()));
  }

  /**
   * Two workers' counts of sources differ by at most 1, and those of sinks by {@code sinkSpread}.
   */
  private void assertPoolIsEven(int workerCount, int sinkSpread) {
    assertThat(state.listPlacements())
        .allMatch(
            task ->
                usesKafka(task.task())
                    == state.findSession(task.session()).registration().loopCount() > 1);
    for (TaskKind kind : List.of(TaskKind.SOURCE, TaskKind.SINK)) {
      Map<Integer, Long> counts =
          state.listPlacements().stream()
              .filter(task -> task.task().kind() == kind)
              .collect(Collectors.groupingBy(TaskPlacement::session, Collectors.counting()));
      assertThat(counts).as("%s tasks", kind).hasSize(workerCount);
      assertThat(Collections.max(counts.values()) - Collections.min(counts.values()))
          .as("%s tasks: %s", kind, counts)
          .isLessThanOrEqualTo(kind == TaskKind.SOURCE ? 1 : sinkSpread);
    }
  }

  private static List<Integer> listSessionIds(int firstId, int lastId) {
    return IntStream.rangeClosed(firstId, lastId).boxed().toList();
  }
}
