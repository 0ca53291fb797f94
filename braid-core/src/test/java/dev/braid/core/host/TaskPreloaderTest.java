package dev.braid.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.coordinator.KafkaAddresses;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.state.store.DiskCache;
import dev.braid.state.store.LogStructuredStores;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TaskPreloaderTest {
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);

  private final List<TaskId> readyTasks = new ArrayList<>();
  private final Queue<Runnable> pendingCallbacks = new ArrayDeque<>();

  @ParameterizedTest
  @EnumSource(
      value = TaskKind.class,
      names = {"SOURCE", "SINK"})
  void failureEndsOnlyThePreloadAndTheTaskMayMove(TaskKind kind) {
    TaskId task = new TaskId(kind, 0, 0);
    TaskPreloader preloader = createPreloader(task);

    for (int stepCount = 0; stepCount < 5; stepCount++) {
      preloader.step(Clock.NEVER - 1);
      while (!pendingCallbacks.isEmpty()) {
        pendingCallbacks.remove().run();
      }
    }

    assertThat(readyTasks).contains(task);
  }

  @Test
  void newKafkaAddressOutdatesThePreload() {
    TaskPreloader preloader = createPreloader(TaskId.ofSource(0));
    JobPlan plan = TOPOLOGY.plan();
    JobPlan moved =
        new JobPlan(
            plan.source().withBootstrapServers("moved.invalid:9092"), plan.views(), plan.sinks());

    assertThat(preloader.isOutdated(KafkaAddresses.adoptAddresses(TOPOLOGY, plan))).isFalse();
    assertThat(preloader.isOutdated(KafkaAddresses.adoptAddresses(TOPOLOGY, moved))).isTrue();
  }

  private TaskPreloader createPreloader(TaskId task) {
    Clock clock = new TimeSliceTest.ManualClock();
    SplittableRandom random = new SplittableRandom(1);
    StoreResources resources =
        new StoreResources(StoreSettings.forMemoryBudget(1 << 20), DiskCache.NONE);
    HostEnvironment environment =
        new HostEnvironment(
            new Endpoint("worker", 0),
            clock,
            random,
            (destination, packet) -> {},
            Runnable::run,
            new LogStructuredStores(null, clock, random, null, resources),
            null,
            new FailingConnectors(),
            new PreloadRecorder(),
            new MemoryBudget(area -> 1 << 20),
            new ChunkBudget(1, 1),
            TaskSettings.DEFAULT,
            TaskExecutors.UNTRACKED);
    return new TaskPreloader(
        environment, TOPOLOGY, new PreloadAssignment(TOPOLOGY.id(), task, false));
  }

  private final class FailingConnectors implements Connectors, InputPartition {
    @Override
    public InputPartition openInputPartition(JobTopology job, int partition) {
      return this;
    }

    @Override
    public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
      throw new PermanentFailureException("the result topic belongs to another cluster");
    }

    @Override
    public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
      throw new PermanentFailureException("the warm-up cannot start");
    }

    @Override
    public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
      pendingCallbacks.add(() -> callback.handleSuccess(new PartitionOffsets(0, 100, 100, 4)));
    }

    @Override
    public void close() {}
  }

  private final class PreloadRecorder implements HostListener {
    @Override
    public void handleTaskReport(TaskReport report) {}

    @Override
    public void handlePartitionCount(int jobId, int topicIndex, int partitionCount) {}

    @Override
    public void handleSwitchProposal(SwitchProposal proposal) {}

    @Override
    public void handlePreload(int jobId, TaskId task) {
      readyTasks.add(task);
    }
  }
}
