package dev.braid.core.warmup;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Callback;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.HostEnvironment;
import dev.braid.core.host.HostListener;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskExecutors;
import dev.braid.core.host.TaskHost;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.Lease;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.store.DiskCache;
import dev.braid.state.store.LogStructuredStores;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Callable;

/**
 * Runs a small copy of a job on the latest records of one partition, and restarts all its tasks in
 * each of several rounds. The copy has its own host, store, network and lease, so no other task or
 * client can observe it. All its work runs in {@link #step}, so it stops as soon as its caller
 * does.
 */
public final class WarmUpJob implements WarmUp {
  static final int ROUND_COUNT = 8;
  private static final long MAX_OFFSETS_PER_ROUND = 16_384;
  private static final Endpoint ENDPOINT = new Endpoint("warm-up", 0);
  private static final Parallelism PARALLELISM = new Parallelism(2, 2, 2);

  /** A first epoch has nothing to recover. */
  private static final int FIRST_EPOCH = 2;

  private static final Lease LEASE =
      new Lease() {
        @Override
        public boolean isValid() {
          return true;
        }

        @Override
        public boolean isGrantedAfter(long nanos) {
          return true;
        }

        @Override
        public long getConfirmedWallMillis() {
          return 1;
        }

        @Override
        public long getLatestWallMillis() {
          return 1;
        }
      };

  private enum Phase {
    LOADING,
    CATCHING_UP,
    STOPPING
  }

  private record Placement(JobTopology topology, int epoch) implements JobPlacement {
    @Override
    public JobTopology getTopology() {
      return topology;
    }

    @Override
    public int countWorkers() {
      return 1;
    }

    @Override
    public int getEpoch(TaskId task) {
      return epoch;
    }

    @Override
    public Endpoint getEndpoint(TaskId task) {
      return ENDPOINT;
    }

    /** The copy has no earlier release and no consumer group, so its owners check no offsets. */
    @Override
    public CheckpointRecord getCheckpointRecord(TaskId task) {
      return topology.sealsWindows(task)
          ? CheckpointRecord.NO_EXPIRED_WINDOWS
          : CheckpointRecord.NONE;
    }
  }

  private final WarmUpEnvironment environment;
  private final Queue<Runnable> pendingActions = new ArrayDeque<>();
  private final JobTopology topology;
  private final long startOffset;
  private final long offsetCount;
  private final WarmUpConnectors connectors;
  private final MemoryObjectStore store;
  private final StoreResources resources;
  private final TaskHost host;
  private final Map<TaskId, TaskState> states = new LinkedHashMap<>();
  private int completedRoundCount;
  private boolean hasFailedTask;
  private Phase phase = Phase.LOADING;

  /** {@code input} is any partition of {@code job}, and has the bounds {@code offsets}. */
  public WarmUpJob(
      WarmUpEnvironment environment,
      JobTopology job,
      InputPartition input,
      PartitionOffsets offsets) {
    this.environment = environment;
    this.startOffset =
        Math.max(
            offsets.startOffset(), offsets.stableOffset() - ROUND_COUNT * MAX_OFFSETS_PER_ROUND);
    this.offsetCount = offsets.stableOffset() - startOffset;
    this.topology = copyTopology(job.selectGroup(job.findPrimaryGroup()), startOffset);
    this.connectors = new WarmUpConnectors(input, pendingActions::add, startOffset);
    this.store = new MemoryObjectStore(pendingActions::add);
    BackgroundExecutor background = new QueuedExecutor();
    this.resources =
        new StoreResources(
            StoreSettings.forMemoryBudget(environment.memoryBytes()), DiskCache.NONE);
    this.host =
        new TaskHost(
            new HostEnvironment(
                ENDPOINT,
                environment.clock(),
                environment.random(),
                this::sendPacket,
                pendingActions::add,
                new LogStructuredStores(
                    store, environment.clock(), environment.random(), background, resources),
                background,
                connectors,
                new StateRecorder(),
                new MemoryBudget(area -> environment.memoryBytes()),
                new ChunkBudget(1, 1),
                TaskSettings.DEFAULT,
                TaskExecutors.UNTRACKED));
    startRound();
  }

  public int getCompletedRoundCount() {
    return completedRoundCount;
  }

  boolean hasFailedTask() {
    return hasFailedTask;
  }

  @Override
  public boolean isFinished() {
    return completedRoundCount == ROUND_COUNT
        || connectors.hasLostInput()
        || hasFailedTask()
        || store.getWrittenByteCount() > environment.memoryBytes();
  }

  @Override
  public long step(long nowNanos) {
    for (int remaining = pendingActions.size(); remaining > 0; remaining--) {
      pendingActions.remove().run();
    }
    long deadlineNanos = host.step();
    if (phase == Phase.LOADING) {
      assignTasks(Phase.CATCHING_UP);
    } else if (phase == Phase.CATCHING_UP
        && states.values().stream().allMatch(TaskState::isPublishing)) {
      for (int view : topology.plan().listActiveViews()) {
        host.read(new ReadRequest(topology.id(), view, List.of(new byte[1]), 0, 0), results -> {});
      }
      assignTasks(Phase.STOPPING);
    } else if (phase == Phase.STOPPING
        && states.values().stream().allMatch(TaskState.STOPPED::equals)) {
      completedRoundCount++;
      startRound();
    } else if (pendingActions.isEmpty()) {
      return deadlineNanos;
    }
    return nowNanos;
  }

  @Override
  public void close() {
    host.close();
  }

  private void startRound() {
    // Half of the rounds restore by lookups, as a task does whose state exceeds its memory.
    resources.setPreloadEnabled(completedRoundCount / 2 % 2 == 0);
    connectors.setEndOffset(
        startOffset + offsetCount * Math.min(ROUND_COUNT, completedRoundCount + 1) / ROUND_COUNT);
    assignTasks(Phase.LOADING);
  }

  /**
   * A handover stores a checkpoint. Every second round only the source has one, and then backfills.
   */
  private void assignTasks(Phase newPhase) {
    phase = newPhase;
    int epoch = FIRST_EPOCH + completedRoundCount;
    List<TaskAssignment> tasks =
        topology.listTasks().stream()
            .filter(
                task -> phase != Phase.STOPPING || epoch % 2 == 0 || task.kind() == TaskKind.SOURCE)
            .map(
                task ->
                    new TaskAssignment(
                        topology.id(),
                        task,
                        epoch,
                        phase != Phase.LOADING,
                        phase == Phase.STOPPING))
            .toList();
    host.applyAssignment(
        new HostAssignment(LEASE, List.of(new Placement(topology, epoch)), tasks, List.of()));
  }

  private void sendPacket(Endpoint destination, byte[] packet) {
    pendingActions.add(() -> host.handlePacket(packet));
  }

  private static JobTopology copyTopology(JobTopology job, long startOffset) {
    return new JobTopology(
        job.id(),
        job.name() + " (warm-up)",
        job.uniqueName(),
        job.plan(),
        PARALLELISM,
        job.hotKeyPolicy(),
        new InputTopic(job.input().topicId(), List.of(startOffset)),
        Collections.nCopies(job.results().size(), new ResultTopic("", List.of(0L), 1)));
  }

  private final class QueuedExecutor implements BackgroundExecutor {
    @Override
    public <T> void submit(Callable<T> work, Callback<T> callback) {
      pendingActions.add(() -> BackgroundExecutor.runWork(work, callback).run());
    }
  }

  private final class StateRecorder implements HostListener {
    @Override
    public void handleTaskReport(TaskReport report) {
      states.put(report.task(), report.state());
      hasFailedTask |= report.state() == TaskState.FAILED;
    }

    @Override
    public void handlePartitionCount(int jobId, int topicIndex, int partitionCount) {}

    @Override
    public void handleSwitchProposal(SwitchProposal proposal) {}

    @Override
    public void handlePreload(int jobId, TaskId task) {}
  }
}
