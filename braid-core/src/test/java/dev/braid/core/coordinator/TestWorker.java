package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.TaskId;
import dev.braid.core.lease.Lease;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.load.TaskLoad;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.task.FinalCheckpoint;
import dev.braid.core.worker.WorkerAgent;
import dev.braid.state.store.DiskCache;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** A process that runs a {@link WorkerAgent}, whose tasks only report their states. */
final class TestWorker extends TestProcess {
  static final int LOOP_COUNT = 2;

  /** How long a task takes to stop after it has left the assignment. */
  private static final long STOP_DELAY_NANOS = TestScheduler.toNanos(200);

  final WorkerAgent agent;
  final TestProber prober = new TestProber(this);

  /** The epochs that have started here and have not ended. */
  final List<Epoch> epochs = new ArrayList<>();

  /** As in a real host, these report their stop once they are withdrawn. */
  private final List<Epoch> failedEpochs = new ArrayList<>();

  private final List<Epoch> heldEpochs = new ArrayList<>();

  /** What each event loop preloads, and whether those preloads complete. */
  final Map<Integer, List<PreloadAssignment>> preloads = new TreeMap<>();

  boolean completesPreloads = true;

  /** The job whose preloads never complete, or -1. */
  int stalledJobId = -1;

  /** The diagnosis of each task report. */
  Diagnosis diagnosis = Diagnosis.EXTERNAL;

  /** Whether a task stops when it is asked to hand over, and not only when it is withdrawn. */
  boolean completesHandovers = true;

  /** Whether a new epoch stays {@code RESTORING} although it is fenced. */
  boolean stallsRestores;

  private final Set<List<Object>> startedEpochs = new HashSet<>();

  static final class Epoch {
    final int loop;
    final Lease lease;
    TaskAssignment assignment;
    boolean isStopping;

    Epoch(int loop, Lease lease, TaskAssignment assignment) {
      this.loop = loop;
      this.lease = lease;
      this.assignment = assignment;
    }

    boolean canPublish() {
      return assignment.isFenced() && lease.isValid();
    }
  }

  TestWorker(TestCluster cluster, NodeInfo node, List<String> coordinatorAddresses) {
    super(cluster, node);
    agent =
        new WorkerAgent(
            createEnvironment(),
            node,
            LOOP_COUNT,
            coordinatorAddresses,
            new StoreResources(StoreSettings.forMemoryBudget(1 << 20), DiskCache.NONE),
            prober,
            this::applyAssignment);
  }

  @Override
  void handleMessage(byte[] message) {
    agent.handleMessage(message);
  }

  @Override
  long step() {
    if (completesPreloads) {
      preloads.values().stream()
          .flatMap(List::stream)
          .filter(preload -> preload.jobId() != stalledJobId)
          .forEach(preload -> agent.handlePreload(preload.jobId(), preload.task()));
    }
    return agent.step();
  }

  /** Reports that each task uses {@code getCores} of this worker's two cores. */
  void reportLoad(ToDoubleFunction<TaskId> getCores) {
    List<TaskLoad> tasks = new ArrayList<>();
    for (Epoch epoch : epochs) {
      TaskAssignment task = epoch.assignment;
      double cores = getCores.applyAsDouble(task.task());
      tasks.add(
          new TaskLoad(
              TaskPlacement.packKey(task.jobId(), task.task()), epoch.loop, cores, cores, 0));
    }
    submitAction(0, () -> agent.reportLoad(LoadMeasurement.ofTasks(1000, LOOP_COUNT, tasks)));
  }

  /** Ends an epoch from inside the worker, as a crash of the task does. */
  void endEpoch(Epoch epoch, TaskState state, String cause) {
    if (epochs.remove(epoch) || failedEpochs.remove(epoch) || heldEpochs.remove(epoch)) {
      if (state == TaskState.HELD) {
        heldEpochs.add(epoch);
      } else if (state == TaskState.FAILED) {
        failedEpochs.add(epoch);
      }
      reportState(epoch.assignment, state, cause);
    }
  }

  private void applyAssignment(int loop, HostAssignment assignment) {
    preloads.put(loop, assignment.preloads());
    Map<List<Object>, TaskAssignment> assigned = new LinkedHashMap<>();
    assignment.tasks().forEach(task -> assigned.put(identifyEpoch(task), task));
    for (Epoch epoch : List.copyOf(failedEpochs)) {
      if (epoch.loop == loop && !assigned.containsKey(identifyEpoch(epoch.assignment))) {
        endEpoch(epoch, TaskState.STOPPED, null);
      }
    }
    for (Epoch epoch : epochs) {
      if (epoch.loop != loop || epoch.isStopping) {
        continue;
      }
      TaskAssignment task = assigned.get(identifyEpoch(epoch.assignment));
      if (task == null || (task.isHandingOver() && completesHandovers)) {
        epoch.isStopping = true;
        submitAction(STOP_DELAY_NANOS, () -> endEpoch(epoch, TaskState.STOPPED, null));
      } else if (!task.equals(epoch.assignment)) {
        assertThat(task.isFenced() || !epoch.assignment.isFenced())
            .as("a fence is never taken back")
            .isTrue();
        epoch.assignment = task;
        reportState(
            task,
            task.isFenced() && !stallsRestores ? TaskState.RUNNING : TaskState.RESTORING,
            null);
      }
    }
    assigned.forEach(
        (identity, task) -> {
          if (startedEpochs.add(identity)) {
            cluster.recordEpochStart(identity);
            epochs.add(new Epoch(loop, assignment.lease(), task));
            reportState(
                task,
                task.isFenced() && !stallsRestores ? TaskState.RUNNING : TaskState.RESTORING,
                null);
          }
        });
  }

  /** Reports {@code checkpoints} for the first of this worker's tasks. */
  void reportCheckpoints(CheckpointRecord checkpoints) {
    reportState(epochs.get(0).assignment, TaskState.RUNNING, null, checkpoints);
  }

  private void reportState(TaskAssignment task, TaskState state, String cause) {
    reportState(task, state, cause, CheckpointRecord.NONE);
  }

  private void reportState(
      TaskAssignment task, TaskState state, String cause, CheckpointRecord checkpoints) {
    TaskReport report =
        new TaskReport(
            task.jobId(),
            task.task(),
            task.epoch(),
            state,
            7,
            cause,
            diagnosis,
            task.needsFinalCheckpoint() && state == TaskState.RUNNING
                ? new StopProgress(
                    task.stopRequestId(), FinalCheckpoint.DELIVERED, 0, Long.MAX_VALUE, 0)
                : StopProgress.NONE,
            0,
            false,
            /* preparedOwnerCount= */ 0,
            checkpoints,
            List.of());
    submitAction(0, () -> agent.handleTaskReport(report));
  }

  private static List<Object> identifyEpoch(TaskAssignment task) {
    return List.of(task.jobId(), task.task(), task.epoch());
  }
}
