package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.OperationException;
import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.placement.TopicClaim;
import dev.braid.simulation.checker.TaskFailureChecker;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shows that a converged job holds on to no input, and that a deleted one leaves nothing behind.
 */
final class LeakCheck {
  private final Simulation simulation;
  private final JobTopology topology;

  LeakCheck(Simulation simulation) {
    this.simulation = simulation;
    this.topology = simulation.getTopology();
  }

  /** Takes a few checkpoint intervals, since tasks acknowledge the older of two checkpoints. */
  void runUntilBuffersAreEmpty() {
    TaskMonitor monitor = simulation.getMonitor();
    monitor.enableRetention();
    new BackupOperator(simulation).backUpIdleJob();
    for (InputLog log : simulation.getKafka().getInputLogs()) {
      runUntil("retention may delete all input", () -> log.getStartOffset() == log.getEndOffset());
    }
    for (TaskId task : topology.listTasks()) {
      for (TaskMetric metric :
          List.of(TaskMetric.BUFFER_BYTES, TaskMetric.UNCONFIRMED_ROWS, TaskMetric.SPILLED_EDGES)) {
        runUntil(
            metric + " of " + topology.getTaskName(task) + " is zero",
            () -> monitor.getMetric(task, metric) <= 0);
      }
    }
    simulation.getContext().coverage().countPath("buffers emptied");
  }

  /** Runs until all windows up to now have expired, which takes events with later times. */
  void runUntilWindowsExpire(WindowShape window) {
    SimulatedCluster cluster = simulation.getCluster();
    Stream.concat(cluster.listWorkerMachines().stream(), cluster.listCoordinatorMachines().stream())
        .map(machine -> cluster.getProcess(machine).getClock())
        .forEach(clock -> clock.shiftWallClock(Math.max(0, -clock.getWallErrorMillis())));
    long nowMillis = simulation.getContext().getWallMillis();
    long endMillis = nowMillis + window.getSizeMillis();
    // The horizon moves in steps of up to a slide and a part of the retention.
    long eventMillis = endMillis + window.getSizeMillis() + 2 * window.retentionMillis();
    // If the coordinators confirm a worker's wrong clock, only the event times bound the horizon.
    if (cluster.areCoordinatorClocksAhead()
        && cluster.listWorkers().stream()
            .anyMatch(worker -> worker.getProcess().getClock().getWallErrorMillis() > 0)) {
      simulation.runFor((eventMillis - nowMillis) * MILLISECOND);
    }
    verifyClaims();
    advanceEventTime(eventMillis);
    for (TaskId task : topology.listTasks()) {
      if (task.kind() == TaskKind.AGGREGATE) {
        runUntil(
            "the windows of " + topology.getTaskName(task) + " have expired",
            () ->
                simulation.getMonitor().getMetric(task, TaskMetric.EXPIRY_HORIZON_MILLIS)
                    >= endMillis);
      }
    }
    simulation.getContext().coverage().countPath("all windows expired");
  }

  /**
   * No window is sealed after a takeover until the claims are verified, which the server's threads
   * do.
   */
  private void verifyClaims() {
    TopicClaim unverifiedClaim = TopicClaim.INITIAL.withState(TopicClaim.State.UNVERIFIED);
    IntStream.range(0, topology.results().size())
        .forEach(
            sink ->
                simulation
                    .getCluster()
                    .listCoordinators()
                    .get(0)
                    .callCoordinator(
                        coordinator ->
                            coordinator
                                .getCommands()
                                .replaceClaim(
                                    topology.id(),
                                    sink,
                                    unverifiedClaim,
                                    TopicClaim.INITIAL,
                                    Callback.of(claim -> {}, conflict -> {}))));
  }

  private void advanceEventTime(long timeMillis) {
    EventProducer producer = simulation.getProducer();
    // A record that the released rules reject has no event time.
    producer.setNeedsNewRules(() -> false);
    for (int partition = 0; partition < simulation.getKafka().getInputLogs().size(); partition++) {
      String name = "last-" + partition;
      List<KeyHistory> keys =
          IntStream.range(0, topology.plan().views().size())
              .mapToObj(view -> producer.getEventKey(view, name))
              .toList();
      for (int index = 0; index < 5; index++) {
        producer.produceEvent(partition, keys, false, timeMillis);
      }
    }
  }

  void deleteJob() {
    deleteJobOfSharedCluster();
    for (WorkerProcess worker : simulation.getCluster().listWorkers()) {
      for (MemoryArea area : MemoryArea.values()) {
        checkZero(
            "bytes of " + area + " on " + worker.getMachine(),
            worker.getMemory().getPool(area).getUsedBytes());
      }
    }
  }

  /** Leaves out the workers' memory, which other jobs use too. */
  void deleteJobOfSharedCluster() {
    // A write that lands after the deletion leaves an object that nothing could know of.
    simulation.getBucket().getService().applyLateRequests();
    simulation.runFor(RemoteService.TIMEOUT_NANOS);
    simulation.getContext().trace().recordEvent("operator", "deletes the job");
    AtomicBoolean isDeleted = new AtomicBoolean();
    requestDeletion(isDeleted, /* isRetry= */ false);
    runUntil("the deletion completes", isDeleted::get);
    simulation.runFor(SECOND);
    checkZero("open Kafka clients", simulation.getKafka().countOpenClients());

    checkZero(
        "objects",
        simulation.getBucket().listObjects("jobs/" + topology.uniqueName() + "/").size());
    simulation.getContext().coverage().countPath("job deleted");
  }

  /** Repeats the request while its outcome is unknown. An earlier one may have deleted the job. */
  private void requestDeletion(AtomicBoolean isDeleted, boolean isRetry) {
    Callback<Boolean> callback =
        Callback.of(
            unused -> isDeleted.set(true),
            failure -> {
              Reason reason =
                  failure instanceof OperationException refusal ? refusal.getReason() : null;
              if (reason == Reason.UNAVAILABLE) {
                simulation.getContext().coverage().countPath("deletion repeated");
                simulation
                    .getContext()
                    .scheduler()
                    .schedule(SECOND, () -> requestDeletion(isDeleted, /* isRetry= */ true));
              } else if (reason == Reason.NOT_FOUND && isRetry) {
                isDeleted.set(true);
              }
            });
    simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(topology.name(), CancelMode.DELETE_STATE, callback));
  }

  /** A corrupt checkpoint may still stop a task, and then its input is rightly kept. */
  private void runUntil(String description, BooleanSupplier condition) {
    TaskFailureChecker failures = simulation.getCheckers().getTaskFailure();
    simulation.runUntil(
        description, () -> condition.getAsBoolean() || !failures.getPermittedFailures().isEmpty());
  }

  private static void checkZero(String description, long count) {
    if (count != 0) {
      throw new Violation(LeakCheck.class, "a deleted job has left " + count + " " + description);
    }
  }
}
