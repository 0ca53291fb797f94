package dev.braid.core.placement;

import dev.braid.base.runtime.Clock;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.plan.SamplePlans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A cluster state and a load table, without coordinators. */
abstract class PlacementFixture {
  static final int SPEED = 1000;

  final Map<Integer, Double> foreignUtilizations = new HashMap<>();
  final Set<Integer> newSessionIds = new HashSet<>();
  final LoadTable loads =
      new LoadTable(
          new Clock() {
            @Override
            public long getNanos() {
              return 0;
            }

            @Override
            public long getWallMillis() {
              return 0;
            }
          },
          sessionId -> newSessionIds.contains(sessionId) ? 0 : Long.MAX_VALUE);
  ClusterState state = ClusterState.EMPTY;
  int sinkTaskCount = 4;
  long ownerStateBytes;

  /** Moves tasks to the session until it has its share, and returns them. */
  List<TaskId> rebalanceTasks(int sessionId) {
    List<TaskId> movedTasks = new ArrayList<>();
    List<TaskPlacement> moves;
    do {
      moves =
          new Rebalancer(state, state.listActiveSessions(), loads, task -> true, 1)
              .selectTasks(state.findSession(sessionId), task -> false, 8);
      StateDraft draft = new StateDraft(state);
      moves.forEach(draft::putTask);
      moves.forEach(move -> movedTasks.add(move.task()));
      state = draft.getState();
    } while (!moves.isEmpty());
    return movedTasks;
  }

  /** Each pair of a worker with owners and one of their sink tasks has packets of its own. */
  long countWorkerAndSinkPairs() {
    return state.listPlacements().stream()
        .filter(task -> task.task().kind() == TaskKind.AGGREGATE)
        .map(
            task ->
                List.of(task.session(), task.task().stage(), task.task().index() % sinkTaskCount))
        .distinct()
        .count();
  }

  static boolean usesKafka(TaskId task) {
    return task.kind() == TaskKind.SOURCE || task.kind() == TaskKind.SINK;
  }

  TaskPlacer createPlacer() {
    return new TaskPlacer(state, state.listActiveSessions(), loads);
  }

  TaskPlacement findSource(int sessionId) {
    return state.listPlacements().stream()
        .filter(task -> task.session() == sessionId && task.task().kind() == TaskKind.SOURCE)
        .findFirst()
        .orElseThrow();
  }

  Map<Integer, Long> countRestores() {
    return state.listPlacements().stream()
        .filter(task -> task.epoch() > 1)
        .collect(Collectors.groupingBy(TaskPlacement::session, Collectors.counting()));
  }

  void reportLoad(int sessionId, int speed, ToDoubleFunction<TaskPlacement> getCores) {
    List<TaskLoad> tasks =
        state.listPlacements().stream()
            .filter(task -> task.session() == sessionId)
            .map(
                task ->
                    new TaskLoad(
                        task.getKey(),
                        task.loop(),
                        getCores.applyAsDouble(task),
                        getCores.applyAsDouble(task),
                        task.task().kind() == TaskKind.AGGREGATE ? ownerStateBytes : 0))
            .toList();
    loads.recordMeasurement(
        sessionId,
        new LoadMeasurement(
            speed, 2, 1, 0, 0, foreignUtilizations.getOrDefault(sessionId, 0.0), tasks),
        state);
  }

  void addWorkers(int workerCount, int rackCount, int loopCount) {
    addWorkers(workerCount, index -> "rack-" + index % rackCount, loopCount);
  }

  void addSourceWorkers(int workerCount) {
    addWorkers(workerCount, index -> "sources-" + index, 2);
  }

  void addWorkers(int workerCount, IntFunction<String> getRack, int loopCount) {
    StateDraft draft = new StateDraft(state);
    for (int index = 0; index < workerCount; index++) {
      NodeInfo node = new NodeInfo("worker", "address", getRack.apply(index), "url");
      draft.addSession(new WorkerRegistration(node, loopCount, 1, index, false));
    }
    draft.setExpectedWorkerCount(draft.getState().listActiveSessions().size());
    state = draft.getState();
  }

  void addJob(int sourceCount, int aggregateCount) {
    StateDraft draft = new StateDraft(state);
    ResultTopic results =
        new ResultTopic("results", Collections.nCopies(sinkTaskCount, 0L), sinkTaskCount);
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

  void revokeAndPlace(Predicate<WorkerSession> isLost) {
    StateDraft draft = new StateDraft(state);
    draft.revokeSessions(state.getSessions().stream().filter(isLost).toList());
    state = draft.getState();
    placeTasks();
  }

  void placeTasks() {
    while (state.findJob(1).needsPlacement()) {
      StateDraft draft = new StateDraft(state);
      createPlacer().placeTasks(task -> !task.isAssigned(), 2048).forEach(draft::putTask);
      state = draft.getState();
    }
  }

  /** Counts the tasks of the first stage of {@code kind} in each group. */
  Map<Object, Long> countTasks(TaskKind kind, Function<TaskPlacement, Object> getGroup) {
    return state.listPlacements().stream()
        .filter(placement -> placement.task().kind() == kind && placement.task().stage() == 0)
        .collect(Collectors.groupingBy(getGroup, Collectors.counting()));
  }

  String getLoopName(TaskPlacement placement) {
    return placement.session() + "/" + placement.loop();
  }

  String getRack(TaskPlacement placement) {
    return state.findSession(placement.session()).getNode().rack();
  }
}
