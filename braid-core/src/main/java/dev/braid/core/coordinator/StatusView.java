package dev.braid.core.coordinator;

import dev.braid.core.coordinator.ClusterStatus.CoordinatorStatus;
import dev.braid.core.coordinator.ClusterStatus.WorkerState;
import dev.braid.core.coordinator.ClusterStatus.WorkerStatus;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.report.PreloadTable;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the stored state with what this coordinator has heard from workers and peers. */
final class StatusView {
  private final FailureDetector detector;
  private final PeerTracker peers;
  private final ReportTable reports;
  private final PreloadTable preloads;
  private final LoadTable loads;
  private final IntPredicate isQuarantined;

  /** The last description of each job's tasks, which stays valid while {@link #inputs} do. */
  private final Map<Integer, JobTasks> tasksByJobId = new HashMap<>();

  private @Nullable Inputs inputs;
  private long countedVersion = -1;
  private Map<Integer, Integer> taskCounts = Map.of();

  private record Inputs(
      long stateVersion, long reportCount, long preloadCount, IntSet liveSessionIds) {}

  private record JobTasks(List<TaskStatus> tasks, List<TaskReport> failures) {}

  StatusView(
      FailureDetector detector,
      PeerTracker peers,
      ReportTable reports,
      PreloadTable preloads,
      LoadTable loads,
      IntPredicate isQuarantined) {
    this.detector = detector;
    this.peers = peers;
    this.reports = reports;
    this.preloads = preloads;
    this.loads = loads;
    this.isQuarantined = isQuarantined;
  }

  ClusterStatus describeCluster(ClusterState state, boolean isStoreReachable) {
    List<NodeInfo> nodes = state.listCoordinatorNodes();
    List<CoordinatorStatus> coordinators =
        IntStream.range(0, nodes.size())
            .mapToObj(slot -> new CoordinatorStatus(nodes.get(slot), peers.isReachable(slot)))
            .toList();
    if (countedVersion != state.getVersion()) {
      countedVersion = state.getVersion();
      taskCounts = state.countTasksBySession();
    }
    List<WorkerStatus> workers =
        state.getSessions().stream()
            .map(session -> describeWorker(session, taskCounts.getOrDefault(session.id(), 0)))
            .toList();
    return new ClusterStatus(
        state.getClusterId(), state.getVersion(), isStoreReachable, coordinators, workers);
  }

  JobStatus describeJob(ClusterState state, JobState job) {
    List<TaskStatus> tasks = describeTasks(state, job);
    int runningCount =
        (int) tasks.stream().filter(task -> task.state() == TaskState.RUNNING).count();
    JobStatus.State jobState =
        switch (job.getDefinition().phase()) {
          case RUNNING ->
              runningCount == tasks.size() ? JobStatus.State.RUNNING : classifyIncompleteJob(tasks);
          case CHECKPOINTING -> JobStatus.State.CANCELLING;
          case CANCELLED, CANCELLED_AFTER_CHECKPOINT, CANCELLED_AFTER_DELIVERY ->
              job.isFullyStopped() ? JobStatus.State.CANCELLED : JobStatus.State.CANCELLING;
          case DELETING -> JobStatus.State.DELETING;
        };
    return new JobStatus(
        job.getTopology(),
        jobState,
        tasks.size(),
        runningCount,
        job.getDefinition().resumeCount(),
        listTruncatedSources(state, job),
        job.getDefinition().finalOffsets());
  }

  /** Includes the losses that are reported but not stored yet. */
  private List<TaskId> listTruncatedSources(ClusterState state, JobState job) {
    return Stream.concat(
            job.listInputLosses().stream()
                .filter(loss -> loss.diagnosis().isTruncation())
                .map(InputLoss::task),
            reports.listInputLossReports(state).stream()
                .filter(report -> report.jobId() == job.getTopology().id())
                .filter(report -> report.diagnosis().isTruncation())
                .map(TaskReport::task))
        .filter(task -> task.kind() == TaskKind.SOURCE)
        .distinct()
        .toList();
  }

  List<TaskStatus> describeTasks(ClusterState state, JobState job) {
    return getJobTasks(state, job).tasks();
  }

  List<TaskReport> listFailures(ClusterState state, JobState job) {
    return getJobTasks(state, job).failures();
  }

  private JobTasks getJobTasks(ClusterState state, JobState job) {
    IntSet liveSessionIds = new IntOpenHashSet();
    for (WorkerSession session : state.getSessions()) {
      if (!detector.isUnreachable(session.id()) || detector.isHealthyAtPeer(session.id())) {
        liveSessionIds.add(session.id());
      }
    }
    Inputs current =
        new Inputs(
            state.getVersion(), reports.getReportCount(), preloads.getReadyCount(), liveSessionIds);
    if (!current.equals(inputs)) {
      inputs = current;
      tasksByJobId.clear();
    }
    return tasksByJobId.computeIfAbsent(
        job.getId(), jobId -> readJobTasks(state, job, liveSessionIds));
  }

  private JobTasks readJobTasks(ClusterState state, JobState job, IntSet liveSessionIds) {
    Int2ObjectMap<NodeInfo> nodes = new Int2ObjectOpenHashMap<>();
    state.getSessions().forEach(session -> nodes.put(session.id(), session.getNode()));
    List<TaskStatus> tasks = new ArrayList<>();
    List<TaskReport> failures = new ArrayList<>();
    for (TaskId task : job.getTopology().listTasks()) {
      TaskPlacement placement = job.getPlacement(task);
      TaskReport report = reports.findReport(placement);
      // A child that awaits its split has no keys, so only its failure concerns the job's state.
      if (!job.getTopology().parallelism().awaitsSplit(task)
          || (report != null && report.needsRepair())) {
        tasks.add(describeTask(placement, report, nodes, liveSessionIds));
      }
      if (report != null && report.needsRepair()) {
        failures.add(report);
      }
    }
    return new JobTasks(List.copyOf(tasks), List.copyOf(failures));
  }

  private WorkerStatus describeWorker(WorkerSession session, int taskCount) {
    WorkerState state = WorkerState.ACTIVE;
    if (session.isRevoked()) {
      state = WorkerState.REVOKED;
    } else if (detector.isUnreachable(session.id())) {
      state = WorkerState.SUSPECTED;
    } else if (session.isDraining()) {
      state = taskCount == 0 ? WorkerState.DRAINED : WorkerState.DRAINING;
    } else if (isQuarantined.test(session.id())) {
      state = WorkerState.QUARANTINED;
    }
    return new WorkerStatus(
        session.getNode(),
        session.id(),
        session.registration().loopCount(),
        state,
        taskCount,
        loads.findUtilization(session.id()));
  }

  private TaskStatus describeTask(
      TaskPlacement placement,
      @Nullable TaskReport report,
      Int2ObjectMap<NodeInfo> nodes,
      IntSet liveSessionIds) {
    TaskState reportedState = report == null ? TaskState.RESTORING : report.state();
    return new TaskStatus(
        placement.task(),
        nodes.get(placement.session()),
        placement.loop(),
        placement.epoch(),
        liveSessionIds.contains(placement.session()) ? reportedState : null,
        reports.findLastCause(placement),
        report == null ? 0 : report.restoredBytes(),
        nodes.get(placement.getSuccessorSession()),
        placement.isMoving(),
        preloads.isPreloaded(placement));
  }

  private static JobStatus.State classifyIncompleteJob(List<TaskStatus> tasks) {
    if (tasks.stream().anyMatch(task -> task.state() == TaskState.FAILED)) {
      return JobStatus.State.FAILED;
    }
    boolean hasLostEpoch =
        tasks.stream()
            .anyMatch(
                task ->
                    task.state() == TaskState.HELD
                        || task.state() == TaskState.STOPPED
                        || task.epoch() > (task.state() == null ? 0 : 1));
    return hasLostEpoch ? JobStatus.State.RECOVERING : JobStatus.State.STARTING;
  }
}
