package dev.braid.core.placement;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.routing.KeyRouter;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of all running jobs by stage, and their load on the workers that may get tasks. A task
 * with a planned move already counts on its target.
 */
final class ClusterLoad {
  /** From this many workers on, sources get workers of their own, which bounds the connections. */
  static final int LARGE_CLUSTER_WORKER_COUNT = 256;

  /** Utilizations within one such step count as equal, so that noise does not override counts. */
  private static final double UTILIZATION_STEP = 0.1;

  private static final int RAMP_STEP_COUNT = 4;

  private final ClusterState state;
  private final LoadTable table;
  private final Int2ObjectLinkedOpenHashMap<WorkerLoad> workers =
      new Int2ObjectLinkedOpenHashMap<>();
  private final List<Stage> stages = new ArrayList<>();
  private final int[] rackSizes;

  /** Null in a small cluster, where every worker runs tasks of every kind. */
  private final @Nullable SourcePool sourcePool;

  ClusterLoad(ClusterState state, List<WorkerSession> candidates, LoadTable table) {
    this.state = state;
    this.table = table;
    table.updateMedianSpeed();
    List<String> racks =
        candidates.stream().map(session -> session.getNode().rack()).distinct().sorted().toList();
    rackSizes = new int[racks.size()];
    double maxRampFactor =
        candidates.stream()
            .mapToDouble(session -> table.computeRampFactor(session.id()))
            .max()
            .orElse(1);
    for (WorkerSession session : candidates) {
      int rackIndex = Collections.binarySearch(racks, session.getNode().rack());
      rackSizes[rackIndex]++;
      workers.put(session.id(), createWorker(session, rackIndex, maxRampFactor));
    }
    boolean isLargeCluster = isLargeCluster(state);
    for (JobState job : state.getJobs()) {
      if (job.isRunning()) {
        Int2ObjectLinkedOpenHashMap<Stage> jobStages = new Int2ObjectLinkedOpenHashMap<>();
        for (TaskPlacement placement : job.listPlacements()) {
          countExistingTask(
              jobStages.computeIfAbsent(
                  TaskTable.getStageKey(placement.task()),
                  key ->
                      new Stage(
                          isLargeCluster ? countGroups(job.getTopology(), placement.task()) : 1,
                          racks.size(),
                          workers.size())),
              placement);
        }
        stages.addAll(jobStages.values());
      }
    }
    stages.sort(Comparator.comparing(stage -> stage.getKind() != TaskKind.SOURCE));
    sourcePool = isLargeCluster ? createSourcePool(state) : null;
  }

  /** Returns the step of utilizations that contains {@code utilization}. */
  static double quantizeUtilization(double utilization) {
    return Math.floor(Math.max(0, utilization) / UTILIZATION_STEP);
  }

  /** Returns the stages, those of sources first. */
  List<Stage> getStages() {
    return stages;
  }

  List<WorkerLoad> listWorkers() {
    return List.copyOf(workers.values());
  }

  int countWorkers() {
    return workers.size();
  }

  @Nullable WorkerLoad findWorker(int sessionId) {
    return workers.get(sessionId);
  }

  int getRackSize(WorkerLoad worker) {
    return rackSizes[worker.getRackIndex()];
  }

  boolean isLargeCluster() {
    return sourcePool != null;
  }

  boolean isPooled(Stage stage) {
    return sourcePool != null && sourcePool.hostsKind(stage.getKind());
  }

  boolean isInSourcePool(WorkerLoad worker) {
    return sourcePool != null && sourcePool.contains(worker);
  }

  /** Returns the workers that may get a task of {@code stage}, which is never none. */
  List<WorkerLoad> listTargets(Stage stage, boolean isLost) {
    if (sourcePool == null) {
      return listWorkers();
    }
    if (!isPooled(stage)) {
      return sourcePool.getReceivers();
    }
    return isLost || stage.getKind() == TaskKind.SINK
        ? sourcePool.getLostSourceTargets()
        : sourcePool.getNewSourceTargets();
  }

  /**
   * Returns the indexes of the racks that {@code task} should avoid. A sink that is lost with one
   * of its owners reads its topic back to that owner's checkpoint. Only a large cluster keeps those
   * owners in few racks.
   */
  BitSet findAvoidedRacks(TaskPlacement task) {
    BitSet rackIndexes = new BitSet();
    if (!isLargeCluster() || task.task().kind() != TaskKind.SINK) {
      return rackIndexes;
    }
    JobTopology job = Objects.requireNonNull(state.findJob(task.jobId())).getTopology();
    int sink = task.task().stage();
    TaskId firstOwner = new TaskId(TaskKind.AGGREGATE, job.plan().sinks().get(sink).view(), 0);
    for (Stage stage : stages) {
      TaskPlacement first = stage.getTasks().get(0);
      if (first.jobId() == task.jobId() && first.task().equals(firstOwner)) {
        ResultTopic topic = job.results().get(sink);
        int groupCount = new KeyRouter(job).countOwnerGroups(sink);
        IntStream.iterate(
                task.task().index(),
                partition -> partition < topic.startOffsets().size(),
                partition -> partition + topic.taskCount())
            .map(partition -> partition % groupCount)
            .distinct()
            .forEach(group -> stage.collectRacks(group, groupCount, rackIndexes));
      }
    }
    return rackIndexes;
  }

  TaskCost getCost(TaskPlacement placement) {
    return computeCost(table.findTask(placement.getKey()));
  }

  /** A large cluster stays one while it has lost workers, up to half of the minimum. */
  static boolean isLargeCluster(ClusterState state) {
    int workerCount = state.listActiveSessions().size();
    return Math.max(workerCount, state.getHeader().expectedWorkerCount())
            >= LARGE_CLUSTER_WORKER_COUNT
        && 2 * workerCount >= LARGE_CLUSTER_WORKER_COUNT;
  }

  /** The owners of a view with several sinks are grouped for the first one. */
  private static int countGroups(JobTopology job, TaskId task) {
    return IntStream.range(0, task.kind() == TaskKind.AGGREGATE ? job.results().size() : 0)
        .filter(sink -> job.plan().sinks().get(sink).view() == task.stage())
        .filter(sink -> !job.plan().sinks().get(sink).isDropped())
        .map(new KeyRouter(job)::countOwnerGroups)
        .findFirst()
        .orElse(1);
  }

  private SourcePool createSourcePool(ClusterState state) {
    List<TaskPlacement> sources =
        stages.stream()
            .filter(stage -> stage.getKind() == TaskKind.SOURCE)
            .flatMap(stage -> stage.getTasks().stream())
            .toList();
    Set<Integer> sessionIds =
        sources.stream()
            .map(source -> source.isMoving() ? source.getSuccessorSession() : source.session())
            .filter(state::isSessionActive)
            .collect(Collectors.toSet());
    return new SourcePool(listWorkers(), state.listActiveSessions(), sessionIds, sources.size());
  }

  /** Takes a task that is to move off its current worker, if that is a candidate. */
  private void removeTask(Stage stage, TaskPlacement placement) {
    WorkerLoad worker = findWorker(placement.session());
    if (worker != null) {
      worker.removeTask(placement.loop(), getCost(placement));
      stage.addToCounts(placement.task(), worker, placement.loop(), -1);
    }
  }

  /** Returns the task's next epoch on {@code worker}, and counts it there instead. */
  TaskPlacement assignTask(Stage stage, TaskPlacement placement, WorkerLoad worker) {
    removeTask(stage, placement);
    TaskCost cost = getCost(placement);
    Successor successor = placement.successor();
    int loop =
        successor != null && successor.session() == worker.getSessionId()
            ? successor.loop()
            : selectLoop(stage, worker, cost);
    worker.addTask(placement.task(), loop, cost);
    worker.countRestore(stage, cost);
    stage.addToCounts(placement.task(), worker, loop, 1);
    return placement.startNextEpoch(worker.getSessionId(), loop);
  }

  /** Tasks of unknown cost never raise a loop's utilization, so they are spread by their counts. */
  private static int selectLoop(Stage stage, WorkerLoad worker, TaskCost cost) {
    boolean isMeasured = !cost.equals(TaskCost.UNKNOWN);
    return IntStream.range(0, worker.getLoopCount())
        .boxed()
        .min(
            Comparator.<Integer>comparingDouble(
                    loop -> isMeasured ? quantizeUtilization(worker.getLoopUtilization(loop)) : 0)
                .thenComparingInt(loop -> stage.countTasks(worker, loop))
                .thenComparingInt(loop -> worker.getTaskCount(loop)))
        .orElseThrow();
  }

  /** The ramp is relative to the oldest worker and rounded up, so a new cluster has none. */
  private WorkerLoad createWorker(WorkerSession session, int rackIndex, double maxRampFactor) {
    LoadMeasurement measurement =
        Objects.requireNonNullElseGet(
            table.findWorker(session.id()),
            () -> LoadMeasurement.ofTasks(0, session.registration().loopCount(), List.of()));
    double rampFactor =
        Math.ceil(RAMP_STEP_COUNT * table.computeRampFactor(session.id()) / maxRampFactor)
            / RAMP_STEP_COUNT;
    return new WorkerLoad(
        session,
        workers.size(),
        rackIndex,
        measurement,
        table.computeRelativeSpeed(measurement.speed()),
        rampFactor,
        table.isContended(session.id()));
  }

  private void countExistingTask(Stage stage, TaskPlacement placement) {
    stage.getTasks().add(placement);
    Successor move = placement.isAssigned() && placement.isMoving() ? placement.successor() : null;
    WorkerLoad worker = findWorker(move == null ? placement.session() : move.session());
    if (worker == null) {
      return;
    }
    int loop = move == null ? placement.loop() : move.loop();
    LoadTable.MeasuredTask measured = table.findTask(placement.getKey());
    TaskCost cost = computeCost(measured);
    worker.addTask(placement.task(), loop, cost);
    stage.addToCounts(placement.task(), worker, loop, 1);
    boolean hasJustArrived = measured != null && measured.session() != worker.getSessionId();
    if (move != null || hasJustArrived || !placement.isFenced()) {
      worker.countRestore(stage, cost);
    }
  }

  private TaskCost computeCost(LoadTable.@Nullable MeasuredTask measured) {
    if (measured == null) {
      return TaskCost.UNKNOWN;
    }
    double speed = table.computeRelativeSpeed(measured.speed());
    TaskLoad load = measured.load();
    return new TaskCost(speed * load.loopCores(), speed * load.totalCores(), load.stateBytes());
  }
}
