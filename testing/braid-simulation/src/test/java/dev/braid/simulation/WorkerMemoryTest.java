package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.memory.MemoryBudget;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.checker.MemoryChecker;
import dev.braid.simulation.cluster.ClusterShape;
import dev.braid.simulation.cluster.NodeLimits;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Runs inputs of several times a worker's budget, and measures the workers' objects throughout. */
class WorkerMemoryTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final long BUDGET_BYTES = MemoryBudget.forHeap(HEAP_BYTES).getTotalLimitBytes();
  private static final long CHECK_INTERVAL_NANOS = 50 * MILLISECOND;
  private static final String LONG_SUFFIX = "x".repeat(16_000);

  private Simulation simulation;

  @Test
  void backlogOfLongKeysInManyPartitions() {
    createSimulation(null, 64, 20);
    produceEvents(4000, LONG_SUFFIX);
    startJob();
    assertConvergesWithinBudget();
  }

  @Test
  void burstOfEventsThatAreIn1440WindowsEach() {
    createSimulation(new WindowShape(60_000, 1440, 0), 8, 4);
    startJob();
    produceEvents(64, "x".repeat(600));
    assertConvergesWithinBudget();
  }

  @Test
  void longKeysChangeWhileTheSinksAreDown() {
    createSimulation(null, 8, 20);
    startJob();
    holdTasks(TaskKind.SINK, 5 * SECOND);
    produceEvents(4000, LONG_SUFFIX);
    assertConvergesWithinBudget();
  }

  @Test
  void hundredsOfSinkTasksGetABacklogAtOnce() {
    createSimulation(null, 2, 3, 64);
    startJob();
    holdTasks(TaskKind.SINK, SECOND);
    produceEvents(200, LONG_SUFFIX);

    assertConvergesWithinBudget();
  }

  private void createSimulation(WindowShape window, int partitionCount, int aggregateCount) {
    createSimulation(window, partitionCount, aggregateCount, 1);
  }

  private void createSimulation(
      WindowShape window, int partitionCount, int aggregateCount, int sinkCount) {
    JobShape job =
        new JobShape(
            1,
            sinkCount,
            1,
            false,
            window,
            partitionCount,
            0,
            Parallelism.ofAggregateCount(aggregateCount),
            HotKeyPolicy.DEFAULT,
            4,
            4);
    simulation =
        new Simulation(
            new Scenario(
                new ClusterShape(1, 2, 1, 1, 0),
                job,
                NodeLimits.forHeap(HEAP_BYTES),
                30 * MILLISECOND,
                2),
            SimulationContext.createContext(1, null, false));
  }

  private void produceEvents(int keyCount, String keySuffix) {
    EventProducer producer = simulation.getProducer();
    int partitionCount = simulation.getKafka().getInputLogs().size();
    for (int index = 0; index < keyCount; index++) {
      producer.produceEvent(
          index % partitionCount, List.of(producer.getEventKey(0, index + keySuffix)), false);
    }
  }

  private void startJob() {
    simulation.submitJob();
    simulation.runUntilAllTasksRun();
  }

  private List<TaskId> listTasks(TaskKind kind) {
    return simulation.getTopology().listTasks().stream()
        .filter(task -> task.kind() == kind)
        .toList();
  }

  private void holdTasks(TaskKind kind, long holdNanos) {
    listTasks(kind).forEach(task -> simulation.getFaults().restartTask(task, holdNanos));
  }

  private boolean hasDeliveredInput(TaskId owner, long producedMillis) {
    TaskMonitor monitor = simulation.getMonitor();
    return monitor.getMetric(owner, TaskMetric.COMPLETE_THROUGH_MILLIS) > producedMillis
        && monitor.getMetric(owner, TaskMetric.UNCONFIRMED_ROWS) <= 0
        && monitor.getMetric(owner, TaskMetric.SPILLED_EDGES) <= 0;
  }

  /** The final read of all keys at once is not measured, since a real worker would refuse it. */
  private void assertConvergesWithinBudget() {
    long producedMillis = simulation.getContext().getWallMillis();
    long maxMeasuredBytes = 0;
    for (TaskId owner : listTasks(TaskKind.AGGREGATE)) {
      while (!hasDeliveredInput(owner, producedMillis)) {
        assertThat(simulation.getContext().getNanos())
            .as("time until all rows are delivered")
            .isLessThan(120 * SECOND);
        simulation.runFor(CHECK_INTERVAL_NANOS);
        maxMeasuredBytes =
            Math.max(maxMeasuredBytes, MemoryChecker.checkWorkers(simulation.getCluster()));
      }
    }
    assertThat(simulation.runUntilConverged()).isTrue();
    assertThat(maxMeasuredBytes)
        .as("the input has filled a good part of the budget")
        .isGreaterThan(BUDGET_BYTES / 3);
  }
}
