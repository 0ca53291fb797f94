package dev.braid.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.HostEnvironment;
import dev.braid.core.host.HostListener;
import dev.braid.core.host.TaskExecutors;
import dev.braid.core.host.TaskHost;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.lease.Lease;
import dev.braid.core.schema.SchemaConnectors;
import dev.braid.core.schema.SchemaEnvironment;
import dev.braid.simulation.checker.LocalRecoveryChecker;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulatedExecutor;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.workload.IndexList;
import dev.braid.state.RestoredCheckpoint;
import dev.braid.state.StatePreloader;
import dev.braid.state.StoreSpecification;
import dev.braid.state.TaskStateCopy;
import dev.braid.state.TaskStore;
import dev.braid.state.TaskStoreOpener;
import dev.braid.state.object.ObjectStore;
import dev.braid.state.store.DiskCache;
import dev.braid.state.store.LogStructuredStores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop of a worker, with its production {@link TaskHost}. */
public final class WorkerLoop {
  /** A session's lease, after whose check this loop can be paused. */
  private record InterruptibleLease(Lease lease, SimulatedThread thread) implements Lease {
    @Override
    public boolean isValid() {
      boolean isValid = lease.isValid();
      if (isValid) {
        thread.passPoint(InterruptionPoint.AFTER_LEASE_CHECK);
      }
      return isValid;
    }

    @Override
    public boolean isGrantedAfter(long nanos) {
      return lease.isGrantedAfter(nanos);
    }

    @Override
    public long getConfirmedWallMillis() {
      return lease.getConfirmedWallMillis();
    }

    @Override
    public long getLatestWallMillis() {
      return lease.getLatestWallMillis();
    }
  }

  private final SimulatedCluster cluster;
  private final WorkerProcess worker;
  private final SimulatedThread thread;
  private final SimulatedThread backgroundThread;
  private final BackgroundExecutor background;
  private final SeededRandom random;
  private final TaskHost host;
  private final Map<String, TaskStore> storesByPrefix = new HashMap<>();
  private @Nullable InterruptibleLease sessionLease;

  WorkerLoop(SimulatedCluster cluster, WorkerProcess worker, int index) {
    Infrastructure infrastructure = cluster.getInfrastructure();
    SimulatedProcess process = worker.getProcess();
    this.cluster = cluster;
    this.worker = worker;
    thread = process.startThread("loop-" + index);
    backgroundThread = process.startThread("background-" + index);
    background = new SimulatedExecutor(infrastructure.context(), backgroundThread, thread);
    random = infrastructure.context().random().split();
    host =
        new TaskHost(
            new HostEnvironment(
                new Endpoint(process.getMachine(), index),
                process.getClock(),
                random,
                (destination, packet) -> cluster.sendPacket(thread, destination, packet),
                thread::post,
                new StoreOpener(),
                background,
                new SchemaConnectors(
                    cluster.getJobs().openConnectors(thread),
                    new SchemaEnvironment(
                        infrastructure.bucket().openClient(thread, request -> {}),
                        cluster.getRegistry().openClient(thread),
                        worker.getSchemaCache(),
                        background,
                        process.getClock(),
                        thread::postAfter)),
                new ReportForwarder(),
                worker.getMemory(),
                worker.getChunkBudget(),
                cluster.getLimits().task(),
                TaskExecutors.UNTRACKED));
    thread.startStepping(host::step);
  }

  public WorkerProcess getWorker() {
    return worker;
  }

  /** Returns the host for inspection. {@link #callHost} is the way to change it. */
  public TaskHost getHost() {
    return host;
  }

  public SimulatedThread getThread() {
    return thread;
  }

  public SimulatedThread getBackgroundThread() {
    return backgroundThread;
  }

  /** Returns the lease of the last assignment that this loop has applied. */
  public Lease getLease() {
    return requireNonNull(sessionLease).lease();
  }

  /** Returns the checkpoint that the task with {@code storagePrefix} has just started from. */
  public Optional<RestoredCheckpoint> findRestoredCheckpoint(String storagePrefix) {
    return Optional.ofNullable(storesByPrefix.get(storagePrefix))
        .flatMap(TaskStore::getRestoredCheckpoint);
  }

  /** Runs {@code action} on this loop, unless its process crashes first. */
  public void callHost(Consumer<TaskHost> action) {
    thread.post(() -> action.accept(host));
  }

  void postAssignment(HostAssignment assignment) {
    assignment.jobs().forEach(job -> job.getTopology().linkFunctions(IndexList.LIBRARY));
    thread.post(
        () -> {
          if (sessionLease == null || !sessionLease.lease().equals(assignment.lease())) {
            sessionLease = new InterruptibleLease(assignment.lease(), thread);
          }
          Lease lease = sessionLease;
          cluster.getJobs().handleAssignment(this, assignment);
          List<JobPlacement> jobs =
              cluster.runsLastRelease()
                  ? assignment.jobs().stream().map(ReleasedPlacement::of).toList()
                  : assignment.jobs();
          host.applyAssignment(
              new HostAssignment(lease, jobs, assignment.tasks(), assignment.preloads()));
        });
  }

  /** Each store gets a client of its own, so that every request is attributed to its task. */
  private final class StoreOpener implements TaskStoreOpener {
    @Override
    public TaskStateCopy openUploadedCopy(StoreSpecification specification, Runnable requestStep) {
      return createStores(
              request -> LocalRecoveryChecker.checkCopyRequest(specification, null, request))
          .openUploadedCopy(specification, requestStep);
    }

    @Override
    public TaskStore openStore(StoreSpecification specification, Runnable requestStep) {
      TaskStore store =
          createStores(cluster.getJobs().handleStoreOpened(WorkerLoop.this, specification))
              .openStore(specification, requestStep);
      storesByPrefix.put(specification.prefix(), store);
      return store;
    }

    @Override
    public StatePreloader openPreloader(StoreSpecification specification, Runnable requestStep) {
      return createStores(cluster.getJobs().handleStoreOpened(WorkerLoop.this, specification))
          .openPreloader(specification, requestStep);
    }

    @Override
    public TaskStateCopy openCopy(
        StoreSpecification specification,
        @Nullable StoreSpecification original,
        TaskStateCopy.MetadataConverter converter,
        Runnable requestStep) {
      return createStores(
              request -> LocalRecoveryChecker.checkCopyRequest(specification, original, request))
          .openCopy(specification, original, converter, requestStep);
    }

    @Override
    public DiskCache getDiskCache() {
      return createStores(request -> {}).getDiskCache();
    }

    private LogStructuredStores createStores(Consumer<RemoteService.Request> onRequest) {
      ObjectStore client = cluster.getInfrastructure().bucket().openClient(thread, onRequest);
      return new LogStructuredStores(
          client, worker.getProcess().getClock(), random, background, worker.getStoreResources());
    }
  }

  private final class ReportForwarder implements HostListener {
    @Override
    public void handleTaskReport(TaskReport report) {
      if (worker.getProcess().isAlive()) {
        cluster.getJobs().handleTaskReport(WorkerLoop.this, report);
        worker.callAgent(agent -> agent.handleTaskReport(report));
      }
    }

    @Override
    public void handlePartitionCount(int jobId, int topicIndex, int partitionCount) {
      worker.callAgent(agent -> agent.handlePartitionCount(jobId, topicIndex, partitionCount));
    }

    @Override
    public void handleSwitchProposal(SwitchProposal proposal) {
      worker.callAgent(agent -> agent.handleSwitchProposal(proposal));
    }

    @Override
    public void handleSentPosition(int jobId, TaskId source, SourceChecksum position) {
      if (!cluster.dropsSentPositions()) {
        worker.callAgent(agent -> agent.handleSentPosition(jobId, source, position));
      }
    }

    @Override
    public void handlePreload(int jobId, TaskId task) {
      worker.callAgent(agent -> agent.handlePreload(jobId, task));
    }
  }
}
