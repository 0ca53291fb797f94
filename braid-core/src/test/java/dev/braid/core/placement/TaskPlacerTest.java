package dev.braid.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.SamplePlans;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class TaskPlacerTest {
  private ClusterState state = ClusterState.EMPTY;

  @Test
  void everyStageIsBalancedOverWorkersAndOverTheirLoops() {
    addWorkers(4, 2, 4);
    addJob(8, 32);

    assertThat(countTasks(TaskKind.SOURCE, this::getLoopName).values()).hasSize(8).containsOnly(1L);
    assertThat(countTasks(TaskKind.AGGREGATE, this::getLoopName).values())
        .hasSize(16)
        .containsOnly(2L);
    assertThat(countTasks(TaskKind.PARTIAL, TaskPlacement::session).values())
        .hasSize(4)
        .containsOnly(1L);
    assertThat(state.countTasksBySession().values()).containsOnly(22);
  }

  @Test
  void workerWithMoreLoopsGetsMoreTasks() {
    addWorkers(1, 1, 6);
    addWorkers(1, 1, 2);
    addJob(1, 16);

    assertThat(countTasks(TaskKind.AGGREGATE, this::getLoopName).values())
        .hasSize(8)
        .containsOnly(2L);
  }

  @Test
  void partialTasksOfAViewAreInDifferentRacks() {
    addWorkers(16, 4, 2);
    addJob(3, 8);

    assertThat(countTasks(TaskKind.PARTIAL, this::getRack)).hasSize(4);
  }

  @Test
  void placingChangesNoEarlierSnapshot() {
    addWorkers(2, 2, 2);
    addJob(2, 300);
    JobState before = state.findJob(1);
    List<TaskPlacement> expected = before.listPlacements();

    revokeAndPlace(session -> session.id() == 1);

    assertThat(before.listPlacements()).isEqualTo(expected);
    assertThat(state.listPlacements()).allMatch(placement -> placement.session() == 2);
  }

  @Test
  void largeClusterPacksSourcesAndSpreadsALostRackOverSurvivors() {
    addWorkers(2000, 125, 4);
    addJob(1000, 19_000);
    Set<Object> sourceWorkers = countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet();
    Map<Object, Long> aggregateCounts = countTasks(TaskKind.AGGREGATE, TaskPlacement::session);
    assertThat(sourceWorkers).hasSize(100).doesNotContainAnyElementsOf(aggregateCounts.keySet());
    assertThat(countTasks(TaskKind.SOURCE, this::getRack)).hasSize(100);
    assertThat(aggregateCounts.values()).hasSize(1900).containsOnly(10L);
    long lostCount =
        state.listPlacements().stream().filter(task -> getRack(task).equals("rack-0")).count();

    revokeAndPlace(session -> session.getNode().rack().equals("rack-0"));

    List<TaskPlacement> moved =
        state.listPlacements().stream().filter(task -> task.epoch() > 1).toList();
    assertThat(moved).hasSize((int) lostCount).noneMatch(TaskPlacement::isFenced);
    assertThat(moved.stream().collect(Collectors.groupingBy(TaskPlacement::session)).values())
        .allMatch(tasks -> tasks.size() <= 2);
  }

  @Test
  void largeClusterPacksSourcesOnItsLargestWorkers() {
    addWorkers(300, 40, 1);
    addWorkers(32, 32, 4);
    addJob(128, 600);

    assertThat(countTasks(TaskKind.SOURCE, TaskPlacement::session).keySet())
        .hasSize(32)
        .allMatch(session -> (int) session > 300);
  }

  private void addWorkers(int workerCount, int rackCount, int loopCount) {
    StateDraft draft = new StateDraft(state);
    for (int index = 0; index < workerCount; index++) {
      NodeInfo node = new NodeInfo("worker", "address", "rack-" + index % rackCount, "url");
      draft.addSession(new WorkerRegistration(node, loopCount, 1, index, false));
    }
    state = draft.getState();
  }

  private void addJob(int sourceCount, int aggregateCount) {
    StateDraft draft = new StateDraft(state);
    ResultTopic results = new ResultTopic("results", Collections.nCopies(4, 0L), 4);
    JobTopology topology =
        new JobTopology(
            draft.allocateJobId(),
            "job",
            "job-0",
            SamplePlans.createMainJob(),
            Parallelism.ofAggregateCount(aggregateCount),
            HotKeyPolicy.DEFAULT,
            new InputTopic("input", Collections.nCopies(sourceCount, 0L)),
            List.of(results, results));
    draft.putJob(JobDefinition.of(topology, JobDefinition.Phase.RUNNING));
    state = draft.getState();
    placeTasks();
  }

  private void revokeAndPlace(Predicate<WorkerSession> isLost) {
    StateDraft draft = new StateDraft(state);
    draft.revokeSessions(state.getSessions().stream().filter(isLost).toList());
    state = draft.getState();
    placeTasks();
  }

  private void placeTasks() {
    while (state.findJob(1).needsPlacement()) {
      StateDraft draft = new StateDraft(state);
      new TaskPlacer(state, state.listActiveSessions()).placeTasks(2048).forEach(draft::putTask);
      state = draft.getState();
    }
  }

  /** Counts the tasks of the first stage of {@code kind} in each group. */
  private Map<Object, Long> countTasks(TaskKind kind, Function<TaskPlacement, Object> getGroup) {
    return state.listPlacements().stream()
        .filter(placement -> placement.task().kind() == kind && placement.task().stage() == 0)
        .collect(Collectors.groupingBy(getGroup, Collectors.counting()));
  }

  private String getLoopName(TaskPlacement placement) {
    return placement.session() + "/" + placement.loop();
  }

  private String getRack(TaskPlacement placement) {
    return state.findSession(placement.session()).getNode().rack();
  }
}
