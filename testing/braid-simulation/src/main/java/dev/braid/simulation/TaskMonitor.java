package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static java.util.Objects.requireNonNull;

import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.Rescale;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.SourceOffsets;
import dev.braid.core.plan.DropPhase;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.simulation.checker.FencingChecker;
import dev.braid.simulation.checker.LocalRecoveryChecker;
import dev.braid.simulation.cluster.TaskObserver;
import dev.braid.simulation.cluster.TaskRegistry;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.StoreSpecification;
import dev.braid.state.store.LostSegmentException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows all tasks as an operator's monitoring does, and passes what it sees to the checkers. */
public final class TaskMonitor implements TaskObserver {
  private static final long POLL_INTERVAL_NANOS = 250 * MILLISECOND;
  private static final List<TaskMetric> COVERED_METRICS =
      List.of(
          TaskMetric.BACKFILLED_RECORDS,
          TaskMetric.RECORDS_READ_IN_PARALLEL,
          TaskMetric.REPLAYED_BUFFER_BYTES,
          TaskMetric.CHECKPOINTS,
          TaskMetric.EXPIRED_EVENTS,
          TaskMetric.SPILLED_EDGES);

  /** A repair can reopen an aggregate switch, which lowers the count of update steps. */
  private static final Comparator<JobTopology> STEP_ORDER =
      Comparator.<JobTopology>comparingLong(job -> job.repairs().countChanges())
          .thenComparingLong(TaskMonitor::countUpdateSteps);

  private record Epoch(TaskId task, int number) {}

  private final Simulation simulation;
  private final SimulationContext context;
  private final TaskRegistry registry = new TaskRegistry();
  private final Map<TaskId, TaskStatistics> latestStatistics = new HashMap<>();

  /** A parent and its first child have the same id, but not the same storage prefix. */
  private final Map<Epoch, Parallelism> parallelismsByEpoch = new HashMap<>();

  private @Nullable JobTopology topology;
  private boolean isRetentionEnabled;

  TaskMonitor(Simulation simulation, SimulationContext context) {
    this.simulation = simulation;
    this.context = context;
  }

  public TaskRegistry getRegistry() {
    return registry;
  }

  /** Returns the newest topology that any worker has applied. */
  @Nullable JobTopology findTopology() {
    return topology;
  }

  /** Makes Kafka delete input as soon as a source's retention margin says that it may. */
  public void enableRetention() {
    isRetentionEnabled = true;
  }

  /**
   * Lets retention, if it is enabled, delete all input that the job has published. {@code
   * cancelled} has final checkpoints, and is ignored if the job has resumed since.
   */
  public void deletePublishedInput(JobPlacement cancelled) {
    if (isRetentionEnabled
        && cancelled.getTopology().listTasks().stream()
            .allMatch(task -> registry.getEpoch(task) <= cancelled.getEpoch(task))) {
      context.coverage().countPath("input deleted after final checkpoints");
      simulation
          .getCheckers()
          .getFinalCheckpoint()
          .recordCancellation()
          .forEach(
              (partition, offset) ->
                  simulation.getKafka().getInputLogs().get(partition).deleteRecordsBefore(offset));
    }
  }

  /** Returns the last value that the task's newest epoch reported, or -1. */
  public long getMetric(TaskId task, TaskMetric metric) {
    TaskStatistics statistics = latestStatistics.get(task);
    return statistics == null || statistics.epoch() != registry.getEpoch(task)
        ? -1
        : statistics.values().getOrDefault(metric, -1L);
  }

  /** Returns the sink backlogs of known age in the task's latest statistics. */
  public List<TaskStatistics.SinkBacklog> listSinkBacklogs(TaskId task) {
    TaskStatistics statistics = latestStatistics.get(task);
    return statistics == null ? List.of() : statistics.sinkBacklogs();
  }

  /** Returns the problems in the task's latest statistics. */
  public List<DeliveryProblem> listProblems(TaskId task) {
    TaskStatistics statistics = latestStatistics.get(task);
    return statistics == null ? List.of() : statistics.problems();
  }

  @Override
  public void handleAssignment(WorkerLoop loop, HostAssignment assignment) {
    for (JobPlacement job : assignment.jobs()) {
      if (topology != null && STEP_ORDER.compare(job.getTopology(), topology) < 0) {
        continue;
      }
      if (topology == null
          || STEP_ORDER.compare(job.getTopology(), topology) > 0
          || (topology.awaitsStart() && !job.getTopology().awaitsStart())
          || countSwitchChanges(job.getTopology()) > countSwitchChanges(topology)
          || measureRescales(job.getTopology()) > measureRescales(topology)
          || job.getTopology().countTasks() > topology.countTasks()) {
        topology = job.getTopology();
        simulation.getProducer().applySwitches(topology.ruleSwitches());
        simulation.getCheckers().recordTopology(topology);
      }
    }
    for (TaskAssignment task : assignment.tasks()) {
      parallelismsByEpoch.putIfAbsent(
          new Epoch(task.task(), task.epoch()),
          assignment.jobs().get(0).getTopology().parallelism());
      Rescale rescale = assignment.jobs().get(0).getTopology().parallelism().rescale();
      if (rescale != null
          && task.task().kind() == TaskKind.AGGREGATE
          && registry.getEpoch(task.task()) < rescale.getFirstChildEpoch(task.task())) {
        simulation.getCheckers().getExpiry().recordSplit(task.task());
      }
      countMove(loop, task);
      registry.handleAssignment(loop, task);
      simulation
          .getCheckers()
          .getLocalRecovery()
          .checkAssignment(assignment.jobs().get(0).getTopology(), loop, task);
    }
    for (PreloadAssignment preload : assignment.preloads()) {
      registry.handlePreload(loop, preload.task());
      simulation
          .getCheckers()
          .getLocalRecovery()
          .recordPreload(assignment.jobs().get(0).getTopology(), loop, preload);
    }
  }

  @Override
  public void handleTaskReport(WorkerLoop loop, TaskReport report) {
    String taskName = simulation.getTopology().getTaskName(report.task());
    String cause = report.cause() == null ? "" : ": " + report.cause();
    context
        .trace()
        .recordEvent(
            loop.getThread().getName(),
            taskName + " epoch " + report.epoch() + " " + report.state() + cause);
    if (report.state().isPublishing() && !registry.isRunning(report.task()) && report.epoch() > 1) {
      context.coverage().countPath("recovery of " + report.task().kind());
      simulation.getClient().readOwnedKeys(loop, report.task());
    }
    JobTopology job = simulation.getTopology();
    job =
        job.withParallelism(
            parallelismsByEpoch.getOrDefault(
                new Epoch(report.task(), report.epoch()), job.parallelism()));
    String storagePrefix = job.getStoragePrefix(report.task());
    if (report.state() == TaskState.CATCHING_UP) {
      Optional<RestoredCheckpoint> checkpoint = loop.findRestoredCheckpoint(storagePrefix);
      if (checkpoint.isPresent()) {
        countRestore(report.task(), checkpoint.get());
      }
    }
    boolean isSuperseded = report.epoch() < registry.getEpoch(report.task());
    simulation.getCheckers().getFinalCheckpoint().checkReport(taskName, report);
    // An epoch has to restart if a fault has destroyed the rows that it had spilled to the disk.
    boolean hasLostSpilledRows =
        report.state() != TaskState.FAILED
            && cause.contains(LostSegmentException.class.getSimpleName())
            && loop.getWorker().getDisk().getDamagedNames().stream().anyMatch(cause::contains);
    if (!hasLostSpilledRows) {
      simulation.getCheckers().getTaskFailure().checkReport(taskName, report, isSuperseded);
    }
    checkFencing(job, loop, report);
    simulation
        .getCheckers()
        .getLocalRecovery()
        .recordReport(simulation.getTopology(), report, context.getNanos());
    registry.handleTaskReport(loop, report);
  }

  @Override
  public Consumer<RemoteService.Request> handleStoreOpened(
      WorkerLoop loop, StoreSpecification store) {
    LocalRecoveryChecker checker = simulation.getCheckers().getLocalRecovery();
    checker.checkOpenedStore(loop, store);
    context.coverage().countPath("store opened");
    return request -> {
      checker.checkStoreRequest(store, request);
      simulation.getCheckers().getFencing().checkStoreRequest(store, request);
      if (request.operation().equals("put") && request.target().endsWith(".run")) {
        context.coverage().countPath("run segment written");
      } else if (request.operation().equals("getRange")) {
        context.coverage().countPath("ranged read of an object");
      }
    };
  }

  void startPolling() {
    simulation.getCheckers().getFencing().checkLeases();
    for (WorkerProcess worker : simulation.getCluster().listWorkers()) {
      for (WorkerLoop loop : worker.getLoops()) {
        loop.callHost(
            host -> host.collectStatistics().forEach(task -> handleStatistics(loop, task)));
      }
    }
    context.scheduler().schedule(POLL_INTERVAL_NANOS, this::startPolling);
  }

  /** Returns a number that rises with an upgrade, and with each stored switch. */
  private static long countSwitchChanges(JobTopology job) {
    return job.ruleSwitches().offsets().values().stream()
        .mapToLong(offset -> offset == PartitionRules.PENDING_OFFSET ? 1 : 2)
        .sum();
  }

  /** Returns a number that rises with each stored step of a drop or of an aggregate switch. */
  private static long countUpdateSteps(JobTopology job) {
    long stepCount = countDropSteps(job);
    for (AggregateSwitch change : job.ruleSwitches().aggregateSwitches()) {
      stepCount +=
          1
              + change.offsets().stream()
                  .mapToLong(offset -> offset == PartitionRules.PENDING_OFFSET ? 1 : 2)
                  .sum();
    }
    return stepCount;
  }

  private static long countDropSteps(JobTopology job) {
    return Stream.concat(
            job.plan().views().stream().map(ViewPlan::drop),
            job.plan().sinks().stream().map(SinkPlan::drop))
        .mapToLong(phase -> phase == null ? 0 : 1 + List.of(DropPhase.values()).indexOf(phase))
        .sum();
  }

  /** Returns a number that rises with each stored step of a rescale. */
  private static long measureRescales(JobTopology job) {
    Rescale rescale = job.parallelism().rescale();
    long stepCount =
        rescale == null
            ? Integer.MAX_VALUE
            : rescale.countSplitParents() + (rescale.areChildrenIndependent() ? 1 : 0);
    return ((long) job.parallelism().aggregateCount() << Integer.SIZE) + stepCount;
  }

  /**
   * A child's start fences its parent (R16). An epoch that only preloads the parent has no state.
   */
  private void checkFencing(JobTopology job, WorkerLoop loop, TaskReport report) {
    FencingChecker checker = simulation.getCheckers().getFencing();
    if (job.inheritsState(report.task()) && report.state() == TaskState.CATCHING_UP) {
      TaskId parent = requireNonNull(job.parallelism().rescale()).getParent(report.task());
      checker.recordChildStart(job.deriveParentJob().getStoragePrefix(parent), report.epoch());
      context.coverage().countPath("child started");
    }
    if (!job.parallelism().awaitsSplit(report.task())) {
      checker.checkReport(job.getStoragePrefix(report.task()), loop, report);
    }
  }

  private void countMove(WorkerLoop loop, TaskAssignment task) {
    TaskRegistry.Instance previous = registry.findInstance(task.task());
    if (previous != null
        && task.epoch() > previous.epoch()
        && !previous.loop().getWorker().equals(loop.getWorker())
        && registry.getSuccessor(task.task()).equals(loop.getWorker())) {
      context
          .coverage()
          .countPath(
              previous.state() == TaskState.STOPPED
                  ? "planned move of " + task.task().kind()
                  : "failover to a preloading worker");
    }
  }

  private void countRestore(TaskId task, RestoredCheckpoint checkpoint) {
    context
        .coverage()
        .countPath(
            checkpoint.isNewest()
                ? "restore of the newest checkpoint"
                : "fallback to an older checkpoint");
    if (task.kind() == TaskKind.SOURCE && hasEmitLimit(task, checkpoint)) {
      context.coverage().countPath("restore of an emit limit");
    }
  }

  private boolean hasEmitLimit(TaskId source, RestoredCheckpoint checkpoint) {
    return MetadataCodec.decodeMetadata(checkpoint.metadata(), simulation.getTopology(), source)
            instanceof SourceMetadata metadata
        && metadata.offsets().emitLimit() != SourceOffsets.NO_EMIT_LIMIT;
  }

  private void handleStatistics(WorkerLoop loop, TaskStatistics statistics) {
    if (statistics.jobId() != simulation.getTopology().id()) {
      return;
    }
    TaskId task = statistics.task();
    if (statistics.epoch() == registry.getEpoch(task)) {
      for (TaskMetric metric : COVERED_METRICS) {
        long value = statistics.values().getOrDefault(metric, 0L);
        context
            .coverage()
            .countPath("metric " + metric, value - Math.max(0, getMetric(task, metric)));
      }
      latestStatistics.put(task, statistics);
      simulation.getCheckers().getExpiry().checkStatistics(statistics);
    }
    Long rejectedCount = statistics.values().get(TaskMetric.REJECTED_RECORDS);
    if (rejectedCount != null) {
      simulation.getCheckers().getExactlyOnce().checkRejectedCount(task.index(), rejectedCount);
    }
    Long marginOffsets = statistics.values().get(TaskMetric.RETENTION_MARGIN_OFFSETS);
    if (marginOffsets != null && isRetentionEnabled) {
      simulation.getKafka().applyRetention(loop.getThread(), task.index(), marginOffsets);
    }
  }
}
