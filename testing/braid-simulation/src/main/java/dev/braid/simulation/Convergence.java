package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.checker.ErasureChecker;
import dev.braid.simulation.checker.ExactlyOnceChecker;
import dev.braid.simulation.checker.ExpiryChecker;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.checker.PromiseCheckers;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The liveness check: what a cluster must reach once its faults and its input have ended. */
final class Convergence {
  private static final long POLL_INTERVAL_NANOS = 300 * MILLISECOND;
  private static final long MAX_COMPLETE_THROUGH_AGE_MILLIS = 2000;

  /** A healthy cluster has written the checkpoints for a skip long before so many repairs. */
  private static final int FINAL_REFUSAL_COUNT = 30;

  private final Simulation simulation;
  private final PromiseCheckers checkers;
  private final SimulatedCluster cluster;

  Convergence(Simulation simulation) {
    this.simulation = simulation;
    this.checkers = simulation.getCheckers();
    this.cluster = simulation.getCluster();
  }

  /** Returns false if a task has instead stopped for a cause that a fault permits. */
  boolean runUntilConverged() {
    SimulationContext context = simulation.getContext();
    context.trace().recordEvent("simulation", "waiting for convergence");
    checkers.getTaskFailure().resetRefusalCount();
    long deadlineNanos = context.getNanos() + Simulation.TIMEOUT_NANOS;
    for (Violation pending = findPendingWork(); pending != null; pending = findPendingWork()) {
      if (!checkers.getTaskFailure().getPermittedFailures().isEmpty()
          || checkers.getTaskFailure().getRefusalCount() >= FINAL_REFUSAL_COUNT) {
        return false;
      }
      if (context.getNanos() > deadlineNanos + Simulation.EXTENDED_TIMEOUT_NANOS) {
        throw pending;
      }
      if (context.getNanos() > deadlineNanos) {
        context.violations().reportViolation(pending);
      }
      simulation.runFor(POLL_INTERVAL_NANOS);
    }
    checkers.checkUnsplitKeys();
    return true;
  }

  /** Returns the violation that the present state amounts to if it lasts, or null. */
  private @Nullable Violation findPendingWork() {
    String problem = findUnhealthyPart();
    return problem != null ? new Violation(Convergence.class, problem) : findStaleResult();
  }

  private @Nullable String findUnhealthyPart() {
    JobTopology topology = simulation.getTopology();
    for (TaskId task : topology.listTasks()) {
      if (!simulation.getTasks().isRunning(task)) {
        return topology.getTaskName(task) + " does not run";
      }
    }
    if (topology.parallelism().rescale() != null) {
      return "the rescale is not complete: " + topology.parallelism().rescale();
    }
    if (!topology.listIncompleteSwitches().isEmpty()) {
      return "appended aggregates have not started: " + topology.listIncompleteSwitches();
    }
    if (topology.plan().hasIncompleteDrop()) {
      return "a drop is not complete";
    }
    for (WorkerProcess worker : cluster.listWorkers()) {
      if (!worker.isReady()) {
        return worker.getMachine() + " is not ready";
      }
    }
    for (CoordinatorProcess coordinator : cluster.listCoordinators()) {
      JobStatus.State state = coordinator.findJobState(topology.name());
      if (!coordinator.isReady() || state != JobStatus.State.RUNNING) {
        return coordinator.getThread() + " is not ready, or shows the job as " + state;
      }
    }
    return null;
  }

  private @Nullable Violation findStaleResult() {
    checkers.getExactlyOnce().forgetReads();
    long slowestWallMillis =
        cluster.listWorkers().stream()
            .mapToLong(worker -> worker.getProcess().getClock().getWallMillis())
            .reduce(cluster.getCoordinatorWallMillis(), Math::min);
    List<Observation.Read> reads = simulation.getClient().readAllKeys();
    long[] rejectedCounts =
        IntStream.range(0, simulation.getKafka().getInputLogs().size())
            .mapToObj(
                partition ->
                    TaskId.ofSource(simulation.getTopology().findPrimaryGroup(), partition))
            .mapToLong(
                source -> simulation.getMonitor().getMetric(source, TaskMetric.REJECTED_RECORDS))
            .toArray();
    String omission = checkers.getExactlyOnce().findOmission(rejectedCounts);
    if (omission != null) {
      return new Violation(ExactlyOnceChecker.class, omission);
    }
    String pendingErasure = checkers.getErasure().findPendingErasure(reads);
    if (pendingErasure != null) {
      return new Violation(ErasureChecker.class, pendingErasure);
    }
    String miscount =
        checkers
            .getExpiry()
            .findMiscount(
                simulation.getTopology(),
                task -> simulation.getMonitor().getMetric(task, TaskMetric.EXPIRED_EVENTS));
    if (miscount != null) {
      return new Violation(ExpiryChecker.class, miscount);
    }
    for (Observation.Read read : reads) {
      long ageMillis = slowestWallMillis - read.result().completeThroughMillis();
      if (!read.isExpired()
          && !read.row().isErased()
          && ageMillis > MAX_COMPLETE_THROUGH_AGE_MILLIS) {
        return new Violation(
            Convergence.class, read + " is complete through " + ageMillis + " ms ago");
      }
    }
    return null;
  }
}
