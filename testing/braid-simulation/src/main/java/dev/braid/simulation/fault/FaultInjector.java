package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.checker.FaultScope;
import dev.braid.simulation.checker.PromiseCheckers;
import dev.braid.simulation.checker.TaskFailureChecker;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.Infrastructure;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.TaskRegistry;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Injects faults, and records in the {@link FaultScope} which tasks each of them hits. */
public final class FaultInjector {
  private final SimulatedCluster cluster;
  private final Infrastructure infrastructure;
  private final SimulationContext context;
  private final TaskRegistry tasks;
  private final PromiseCheckers checkers;
  private final Supplier<JobTopology> topology;

  public FaultInjector(
      SimulatedCluster cluster,
      TaskRegistry tasks,
      PromiseCheckers checkers,
      Supplier<JobTopology> topology) {
    this.cluster = cluster;
    this.infrastructure = cluster.getInfrastructure();
    this.context = infrastructure.context();
    this.tasks = tasks;
    this.checkers = checkers;
    this.topology = topology;
  }

  /** Discards the memory of the task's newest epoch, and keeps it down for {@code holdNanos}. */
  public void restartTask(TaskId task, long holdNanos) {
    JobTopology job = topology.get();
    recordFault("restart " + job.getTaskName(task), holdNanos);
    checkers.getScope().addTask(task);
    tasks.getInstance(task).loop().callHost(host -> host.restartTask(job.id(), task, holdNanos));
  }

  /** Kills a node's process. Its connections close, unless it is silent as after a power loss. */
  public void crashNode(String machine, boolean isSilent) {
    recordFault("crash " + machine + (isSilent ? " silently" : ""), 0);
    addToScope(machine, 0);
    cluster.getProcess(machine).crash();
    if (!isSilent) {
      cluster.closeConnections(machine);
    }
  }

  /**
   * Asks for a drain, which may be refused. No task counts as hit, so P3 covers those that move.
   */
  public void drainWorker(String machine, CoordinatorProcess coordinator) {
    recordFault("drain " + machine, 0);
    checkers.getScope().addDrainedMachine(machine);
    coordinator.callCoordinator(
        node ->
            node.getCommands()
                .drainWorker(
                    machine,
                    Callback.of(
                        taskCount -> context.coverage().countPath("drain accepted"),
                        failure -> context.coverage().countPath("drain refused"))));
  }

  public void pauseNode(String machine, long durationNanos) {
    recordFault("pause " + machine, durationNanos);
    addToScope(machine, durationNanos);
    cluster.getProcess(machine).pauseFor(durationNanos);
  }

  public void pauseThread(SimulatedThread thread, long durationNanos) {
    recordFault("pause " + thread.getName(), durationNanos);
    addToScope(thread.getProcess().getMachine(), durationNanos);
    thread.pauseFor(durationNanos);
  }

  /** Loses every message that enters or leaves {@code machine}. */
  public void isolateNode(String machine, long durationNanos) {
    disturbLinksOf(
        machine,
        "isolate " + machine,
        SimulatedNetwork.LinkFault.ofPartition(message -> message.crossesBoundaryOf(machine)),
        durationNanos);
  }

  /** Injects a fault that matches only messages from or to {@code machine}. */
  public void disturbLinksOf(
      String machine, String description, SimulatedNetwork.LinkFault fault, long durationNanos) {
    recordFault(description, durationNanos);
    addToScope(machine, durationNanos);
    infrastructure.network().getFaults().addFault(fault, durationNanos);
  }

  /** Makes the coordinators take a live worker for dead, while its lease still holds. */
  public void closeConnections(String machine) {
    recordFault("close the connections of " + machine, 0);
    addToScope(machine, 0);
    cluster.closeConnections(machine);
  }

  public void freezeNode(String machine, long durationNanos) {
    recordFault("freeze " + machine, durationNanos);
    addToScope(machine, durationNanos);
    cluster.getProcess(machine).freezeFor(durationNanos);
  }

  /**
   * Lets a coordinator's process talk to workers only, so that it cannot learn that it is replaced.
   */
  public void cutOffCoordinator(SimulatedProcess process, long durationNanos) {
    disturbLinksOf(
        process.getMachine(),
        "cut off " + process.getMachine() + " from its peers",
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                message.receiver().getProcess().equals(process)
                    && cluster.listCoordinatorMachines().stream().anyMatch(message::isFrom)),
        durationNanos);
    disturbStore(
        "cut off " + process.getMachine() + " from the store",
        RemoteService.ServiceFault.ofOutage(
            request -> request.sender().getProcess().equals(process)),
        durationNanos);
  }

  public void disturbNetwork(
      String description, SimulatedNetwork.LinkFault fault, long durationNanos) {
    recordFault(description, durationNanos);
    checkers.getScope().removeBound();
    infrastructure.network().getFaults().addFault(fault, durationNanos);
  }

  public void disturbStore(
      String description, RemoteService.ServiceFault fault, long durationNanos) {
    recordFault(description, durationNanos);
    infrastructure.bucket().getService().getFaults().addFault(fault, durationNanos);
  }

  /**
   * Injects a fault that matches only the requests of tasks whose name has {@code taskNamePrefix}.
   */
  public void injectKafkaFault(
      String taskNamePrefix,
      String description,
      RemoteService.ServiceFault fault,
      long durationNanos) {
    recordFault(description, durationNanos);
    topology.get().listTasks().stream()
        .filter(task -> topology.get().getTaskName(task).startsWith(taskNamePrefix))
        .forEach(checkers.getScope()::addKafkaClient);
    infrastructure.kafka().getService().getFaults().addFault(fault, durationNanos);
  }

  public void cutOffFromKafka(String machine, long durationNanos) {
    recordFault("cut " + machine + " off from Kafka", durationNanos);
    cutOffFromService(machine, infrastructure.kafka().getService(), durationNanos);
  }

  public void cutOffFromStore(String machine, long durationNanos) {
    recordFault("cut " + machine + " off from the store", durationNanos);
    cutOffFromService(machine, infrastructure.bucket().getService(), durationNanos);
  }

  /**
   * Flips a bit in the task's newest checkpoint, and returns false if it has none. The task must
   * fall back, unless that is its only checkpoint, or an epoch that has loaded it before builds
   * another one on it. That is the running one, or a later one with an early load.
   */
  public boolean corruptNewestCheckpoint(TaskId task) {
    List<String> names = listCheckpoints(task);
    if (names.isEmpty()) {
      return false;
    }
    TaskFailureChecker checker = checkers.getTaskFailure();
    checker.recordCorruption(task);
    if (names.size() == 1) {
      checker.permitFailures(task::equals);
    }
    String corruptName = names.get(names.size() - 1);
    String nextEpochName =
        String.format(
            Locale.ROOT,
            "%s%010d",
            topology.get().getStoragePrefix(task),
            tasks.getEpoch(task) + 1);
    List<RemoteService.Request> requests = infrastructure.bucket().getRequestLog();
    int earlierRequestCount = requests.size();
    Predicate<RemoteService.Request> isLoad =
        request -> request.operation().equals("get") && request.target().equals(corruptName);
    boolean wasLoaded = requests.stream().anyMatch(isLoad);
    BooleanSupplier isLoadedOnlyEarlier =
        () ->
            wasLoaded
                && requests.subList(earlierRequestCount, requests.size()).stream()
                    .noneMatch(isLoad);
    infrastructure
        .bucket()
        .addPutListener(
            name -> {
              if (name.endsWith(".checkpoint")
                  && name.compareTo(corruptName) > 0
                  && name.startsWith(topology.get().getStoragePrefix(task))
                  && (name.compareTo(nextEpochName) < 0 || isLoadedOnlyEarlier.getAsBoolean())) {
                checker.permitFailures(task::equals);
              }
            });
    infrastructure.bucket().corruptObject(corruptName);
    return true;
  }

  /** Returns the names of the task's checkpoint objects, oldest first. */
  public List<String> listCheckpoints(TaskId task) {
    return infrastructure.bucket().listObjects(topology.get().getStoragePrefix(task)).stream()
        .map(ObjectStore.ObjectSummary::name)
        .filter(name -> name.endsWith(".checkpoint"))
        .toList();
  }

  /** Kills every process and erases every disk, so that only the store and Kafka remain. */
  public void crashCluster() {
    recordFault("crash all nodes and erase their disks", 0);
    checkers.getScope().removeBound();
    cluster.listProcesses().forEach(SimulatedProcess::crash);
    cluster.listWorkers().forEach(worker -> worker.getDisk().eraseFiles());
  }

  /** Ends all faults and starts the missing nodes. Late requests and messages are still to come. */
  public void healCluster() {
    context.trace().recordEvent("simulation", "all faults end");
    infrastructure.network().getFaults().clearFaults();
    infrastructure.network().getPaths().getFaults().clearFaults();
    infrastructure.bucket().getService().clearFaults();
    infrastructure.kafka().getService().clearFaults();
    cluster.listProcesses().forEach(SimulatedProcess::resume);
    cluster.startMissingNodes();
  }

  void recordFault(String description, long durationNanos) {
    String duration = durationNanos > 0 ? " for " + durationNanos / MILLISECOND + " ms" : "";
    context.trace().recordEvent("FAULT", description + duration);
  }

  private void cutOffFromService(String machine, RemoteService service, long durationNanos) {
    addToScope(machine, durationNanos);
    service
        .getFaults()
        .addFault(
            RemoteService.ServiceFault.ofOutage(
                request -> request.sender().getProcess().getMachine().equals(machine)),
            durationNanos);
  }

  void addToScope(String machine, long durationNanos) {
    checkers.getScope().addMachine(machine, durationNanos);
    for (TaskId task : topology.get().listTasks()) {
      TaskRegistry.Instance instance = tasks.findInstance(task);
      if (instance != null && instance.loop().getWorker().getMachine().equals(machine)) {
        checkers.getScope().addTask(task);
      }
    }
  }
}
