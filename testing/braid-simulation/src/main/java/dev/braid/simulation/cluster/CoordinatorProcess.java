package dev.braid.simulation.cluster;

import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.origin.ConnectorInspection;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One start of a production {@link Coordinator}. */
public final class CoordinatorProcess {
  private final SimulatedThread thread;
  private final ProcessIdentity identity;
  private final Coordinator coordinator;

  CoordinatorProcess(
      SimulatedCluster cluster, NodeInfo node, SimulatedProcess process, ProcessIdentity identity) {
    this.identity = identity;
    thread = process.startThread("loop");
    coordinator =
        new Coordinator(
            cluster.createControlEnvironment(thread),
            cluster.getLimits().coordinator(),
            cluster.getInfrastructure().bucket().openClient(thread, request -> {}),
            node,
            cluster.listCoordinatorMachines(),
            identity,
            CriticalSection.SINGLE_THREADED,
            message -> cluster.handleCoordinatorExit(process, message));
    coordinator.setInputInspector(
        (job, queries, callback) ->
            new ConnectorInspection(
                    cluster.getJobs().openConnectors(thread), job, queries, callback)
                .sendRequests());
    thread.startStepping(coordinator::step);
  }

  public SimulatedProcess getProcess() {
    return thread.getProcess();
  }

  public SimulatedThread getThread() {
    return thread;
  }

  public boolean isReady() {
    return getProcess().isAlive() && coordinator.isReady();
  }

  public ClusterState getClusterState() {
    return coordinator.getClusterState();
  }

  /** Returns the state in which this coordinator shows the job to operators, or null. */
  public JobStatus.@Nullable State findJobState(String jobName) {
    JobStatus job = coordinator.getQueries().findJob(jobName);
    return job == null ? null : job.state();
  }

  /** Runs {@code action} on the coordinator's thread, unless the process crashes first. */
  public void callCoordinator(Consumer<Coordinator> action) {
    thread.post(() -> action.accept(coordinator));
  }

  ProcessIdentity getIdentity() {
    return identity;
  }
}
