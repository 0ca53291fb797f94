package dev.braid.simulation.scale;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.task.TaskSettings;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.Infrastructure;
import dev.braid.simulation.cluster.NodeLimits;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.simulation.workload.IdentityJob;
import dev.braid.state.store.StoreSettings;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;

/**
 * The phases of a large run with production's settings. Computation takes no simulated time, so
 * delays show the protocol alone, and the counts show what real machines would have to process.
 */
final class ScaleSimulation {
  private static final long TIMEOUT_NANOS = 60 * SECOND;
  private static final long STOP_TIMEOUT_NANOS = 300 * SECOND;
  private static final long STORE_ONE_WAY_LATENCY_NANOS = 25 * MILLISECOND;
  private static final int MAX_FETCH_OFFSET_COUNT = 10_000;
  private static final long MEMORY_BUDGET_BYTES = 1L << 30;

  /** The events of one phase. */
  private record Window(String name, int fromEvent, int toEvent, Set<TaskId> lostTasks) {}

  private final ScaleShape shape;
  private final PrintWriter output;
  private final SimulationContext context;
  private final IdentityJob job =
      new IdentityJob(ScaleShape.VIEW_COUNT, ScaleShape.VIEW_COUNT, 1, false, null);
  private final TaskTracker tasks = new TaskTracker();
  private final UniqueKeyLoad load;
  private final SimulatedKafka kafka;
  private final SimulatedCluster cluster;
  private final TrafficMeter meter;
  private final JobSubmission submission;
  private final long taskCount;
  private final List<Window> windows = new ArrayList<>();

  ScaleSimulation(ScaleShape shape, long seed, PrintWriter output) {
    this.shape = shape;
    this.output = output;
    context = SimulationContext.createContext(seed, null, false);
    load = new UniqueKeyLoad(context, job);
    kafka =
        new SimulatedKafka(
            context,
            MAX_FETCH_OFFSET_COUNT,
            (sink, partition, key, value) -> load.handleResult(sink, key, value));
    for (int partition = 0; partition < shape.sourceCount(); partition++) {
      kafka.addInputPartition(0);
    }
    cluster =
        new SimulatedCluster(
            new Infrastructure(
                context,
                new SimulatedNetwork(context),
                new SimulatedBucket(context, STORE_ONE_WAY_LATENCY_NANOS),
                kafka),
            shape.createClusterShape(),
            new NodeLimits(
                ControlSettings.DEFAULT,
                CoordinatorSettings.DEFAULT,
                TaskSettings.DEFAULT,
                StoreSettings.forMemoryBudget(MEMORY_BUDGET_BYTES),
                MEMORY_BUDGET_BYTES),
            tasks);
    cluster.startMissingNodes();
    meter = new TrafficMeter(cluster);
    submission = shape.createJobShape().createSubmission(job.getPlan());
    taskCount =
        submission.input().startOffsets().size()
            + JobTopology.countViewAndSinkTasks(
                submission.plan(), submission.parallelism(), submission.results());
  }

  long getTaskCount() {
    return taskCount;
  }

  void joinWorkers() {
    runPhase(
        "join",
        Set.of(),
        () -> {
          while (!cluster.listWorkers().stream().allMatch(WorkerProcess::isReady)
              || !cluster.listCoordinators().stream().allMatch(CoordinatorProcess::isReady)) {
            checkCondition(context.getNanos() < TIMEOUT_NANOS, "all nodes are ready");
            context.scheduler().runFor(100 * MILLISECOND);
          }
        });
  }

  /** Starts the job, or resumes it. */
  void startJob(String phaseName) {
    Callback<JobTopology> callback =
        Callback.of(
            topology -> {},
            failure -> {
              throw new Violation(ScaleSimulation.class, "cannot submit the job: " + failure);
            });
    findCoordinator().callCoordinator(node -> node.getCommands().submitJob(submission, callback));
    runPhase(phaseName, Set.of(), this::runUntilAllTasksRun);
  }

  void runSteadyPhase(String name, long durationNanos) {
    runPhase(
        name,
        Set.of(),
        () -> {
          for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += SECOND) {
            context.scheduler().runFor(SECOND);
            meter.recordSecond();
          }
        });
  }

  /** Cancels the job, and requires that its state and its result topics are complete. */
  void cancelJob() {
    List<JobDefinition.Phase> phases = new ArrayList<>();
    tasks.setCancelling(true);
    findCoordinator()
        .callCoordinator(
            node ->
                node.getCommands()
                    .cancelJob(
                        submission.name(),
                        CancelMode.CHECKPOINT,
                        // The request may time out, while the cancellation continues.
                        Callback.of(hasFinalCheckpoint -> {}, failure -> {})));
    runPhase(
        "cancellation",
        Set.of(),
        () -> runUntil("all tasks stop", () -> tasks.countRunningTasks() == 0, STOP_TIMEOUT_NANOS));
    findCoordinator()
        .callCoordinator(
            node ->
                phases.add(
                    Objects.requireNonNull(node.getClusterState().findJob(submission.name()))
                        .getDefinition()
                        .phase()));
    runUnmeasured();
    if (!phases.equals(List.of(JobDefinition.Phase.CANCELLED_AFTER_DELIVERY))) {
      throw new Violation(ScaleSimulation.class, "the cancellation has ended in " + phases);
    }
    tasks.setCancelling(false);
  }

  void startLoad() {
    load.startProducing(kafka.getInputLogs(), shape.eventsPerSecond());
  }

  /** Kills the worker of the first task of {@code kind}. Its connections close. */
  void killWorker(TaskKind kind) {
    TaskId task = new TaskId(kind, 0, 0);
    String machine = tasks.getMachine(task);
    cluster.closeConnections(machine);
    crashMachines(
        "kill of the worker of " + tasks.getTopology().getTaskName(task), List.of(machine));
  }

  /** Crashes all workers in the rack of a source, without closing their connections. */
  void loseRack() {
    String rack = cluster.getRack(tasks.getMachine(TaskId.ofSource(0)));
    crashMachines(
        "silent loss of a rack",
        cluster.listWorkerMachines().stream()
            .filter(machine -> cluster.getRack(machine).equals(rack))
            .toList());
  }

  /** Waits until every event is in the result topics, and prints each phase's delays. */
  void finishLoad() {
    load.stopProducing();
    runUntil("every event is published", load::isFullyPublished);
    output.printf("%,d events are in the result topics exactly once%n", load.countEvents());
    for (Window window : windows) {
      if (window.toEvent() > window.fromEvent()) {
        output.printf(
            "  %s: %s%n",
            window.name(),
            load.describeFreshness(
                tasks.getTopology(), window.fromEvent(), window.toEvent(), window.lostTasks()));
      }
    }
  }

  private void crashMachines(String name, List<String> machines) {
    Set<TaskId> lostTasks = tasks.removeTasks(machines);
    machines.forEach(machine -> cluster.getProcess(machine).crash());
    runPhase(name + " (" + lostTasks.size() + " tasks)", lostTasks, this::runUntilAllTasksRun);
    runUnmeasured();
  }

  /** Lets the last events of a phase reach the result topics before the next failure hits them. */
  void runUnmeasured() {
    context.scheduler().runFor(SECOND);
  }

  private void runPhase(String name, Set<TaskId> lostTasks, Runnable phase) {
    long startNanos = context.getNanos();
    int fromEvent = load.countEvents();
    meter.startWindow();
    phase.run();
    windows.add(new Window(name, fromEvent, load.countEvents(), lostTasks));
    output.printf("%s: %,d ms%n", name, (context.getNanos() - startNanos) / MILLISECOND);
    meter.printWindow(output, tasks.listSourceMachines());
  }

  private void runUntilAllTasksRun() {
    runUntil("all tasks run", () -> tasks.countRunningTasks() == taskCount);
  }

  private void runUntil(String description, BooleanSupplier condition) {
    runUntil(description, condition, TIMEOUT_NANOS);
  }

  private void runUntil(String description, BooleanSupplier condition, long timeoutNanos) {
    for (long elapsedNanos = 0;
        !context.scheduler().runUntil(condition, SECOND);
        elapsedNanos += SECOND) {
      meter.recordSecond();
      checkCondition(elapsedNanos + SECOND < timeoutNanos, description);
    }
  }

  private CoordinatorProcess findCoordinator() {
    return cluster.listCoordinators().get(0);
  }

  private static void checkCondition(boolean isInTime, String description) {
    if (!isInTime) {
      throw new Violation(ScaleSimulation.class, "timeout while waiting until " + description);
    }
  }
}
