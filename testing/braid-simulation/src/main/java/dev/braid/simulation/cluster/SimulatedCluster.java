package dev.braid.simulation.cluster;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.util.Objects.requireNonNull;

import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.job.Endpoint;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.simulation.kafka.SimulatedRegistry;
import dev.braid.simulation.runtime.SimulatedClock;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.storage.SimulatedDisk;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the nodes and routes their messages. A machine's name is also its address. */
public final class SimulatedCluster {
  private final Infrastructure infrastructure;
  private final SimulationContext context;
  private final ClusterShape shape;
  private final NodeLimits limits;
  private final JobDispatcher jobs;
  private final SimulatedRegistry registry = new SimulatedRegistry();
  private final Map<String, WorkerProcess> workers = new LinkedHashMap<>();
  private final Map<String, CoordinatorProcess> coordinators = new LinkedHashMap<>();

  /** A replaced coordinator that still runs keeps some of its connections. */
  private final Map<String, CoordinatorProcess> replacedCoordinators = new LinkedHashMap<>();

  private final Set<String> contestedMachines = new HashSet<>();

  private long maxWallErrorMillis;

  // By machine, the most that its wall clock has been ahead, and behind.
  private final Map<String, Long> aheadMillisByMachine = new TreeMap<>();
  private final Map<String, Long> behindMillisByMachine = new TreeMap<>();
  private int identityCount;
  private boolean runsLastRelease;
  private boolean dropsSentPositions;

  public SimulatedCluster(
      Infrastructure infrastructure, ClusterShape shape, NodeLimits limits, TaskObserver observer) {
    this.infrastructure = infrastructure;
    this.context = infrastructure.context();
    this.shape = shape;
    this.limits = limits;
    this.jobs = new JobDispatcher(observer, infrastructure.kafka());
  }

  /** Returns whether workers behave as those of the last release, which switch no input rules. */
  boolean runsLastRelease() {
    return runsLastRelease;
  }

  public void setRunsLastRelease(boolean runsLastRelease) {
    this.runsLastRelease = runsLastRelease;
  }

  /** Leaves only the tasks' own evidence of lost input, as a restart of all nodes does. */
  public void dropSentPositions() {
    dropsSentPositions = true;
  }

  public boolean dropsSentPositions() {
    return dropsSentPositions;
  }

  public Infrastructure getInfrastructure() {
    return infrastructure;
  }

  public ClusterShape getShape() {
    return shape;
  }

  public NodeLimits getLimits() {
    return limits;
  }

  public SimulatedRegistry getRegistry() {
    return registry;
  }

  public JobDispatcher getJobs() {
    return jobs;
  }

  public List<String> listWorkerMachines() {
    return IntStream.range(0, shape.workerCount()).mapToObj(index -> "worker-" + index).toList();
  }

  public List<String> listCoordinatorMachines() {
    return IntStream.range(0, shape.coordinatorCount())
        .mapToObj(index -> "coordinator-" + index)
        .toList();
  }

  /** Returns each worker machine's latest process, which may have crashed. */
  public List<WorkerProcess> listWorkers() {
    return List.copyOf(workers.values());
  }

  /** Returns each coordinator machine's latest process, which may have crashed. */
  public List<CoordinatorProcess> listCoordinators() {
    return List.copyOf(coordinators.values());
  }

  public List<SimulatedProcess> listProcesses() {
    return Stream.concat(
            coordinators.values().stream().map(CoordinatorProcess::getProcess),
            workers.values().stream().map(WorkerProcess::getProcess))
        .toList();
  }

  public SimulatedProcess getProcess(String machine) {
    WorkerProcess worker = workers.get(machine);
    return worker != null
        ? worker.getProcess()
        : requireNonNull(coordinators.get(machine), machine).getProcess();
  }

  public String getRack(String workerMachine) {
    return "rack-" + listWorkerMachines().indexOf(workerMachine) % shape.rackCount();
  }

  /** Ends all replaced coordinators, and starts a process on every machine that has none. */
  public void startMissingNodes() {
    replacedCoordinators.values().forEach(replaced -> replaced.getProcess().crash());
    replacedCoordinators.clear();
    listCoordinatorMachines().forEach(this::startNode);
    listWorkerMachines().forEach(this::startNode);
  }

  /** Starts the node of {@code machine} with its previous disk and identity, unless it runs. */
  public void startNode(String machine) {
    WorkerProcess worker = workers.get(machine);
    CoordinatorProcess coordinator = coordinators.get(machine);
    if ((worker != null || coordinator != null) && getProcess(machine).isAlive()) {
      return;
    }
    if (listWorkerMachines().contains(machine)) {
      SimulatedDisk disk = worker == null ? new SimulatedDisk(context) : worker.getDisk();
      NodeInfo node = new NodeInfo(machine, machine, getRack(machine), "http://" + machine);
      workers.put(machine, new WorkerProcess(this, node, startProcess(machine), disk));
    } else {
      startCoordinator(machine, coordinator == null ? createIdentity() : coordinator.getIdentity());
    }
  }

  /** Replaces a coordinator, and keeps its data directory unless the old process has locked it. */
  public void replaceCoordinator(String machine) {
    replaceCoordinator(machine, !getProcess(machine).isAlive());
  }

  /**
   * Starts a coordinator with a new token at the address of one that may still be running. If it
   * is, {@code keepsDirectoryId} simulates a copy of its data directory.
   */
  public void replaceCoordinator(String machine, boolean keepsDirectoryId) {
    CoordinatorProcess replaced = requireNonNull(coordinators.get(machine), machine);

    if (replaced.getProcess().isAlive()) {
      contestedMachines.add(machine);
    }
    CoordinatorProcess evenOlder = replacedCoordinators.put(machine, replaced);
    if (evenOlder != null) {
      evenOlder.getProcess().crash();
    }
    ProcessIdentity identity = createIdentity();
    startCoordinator(
        machine,
        keepsDirectoryId
            ? new ProcessIdentity(identity.token(), replaced.getIdentity().directoryId())
            : identity);
  }

  /** Two processes with one id may register in either order, and the loser exits. */
  void handleCoordinatorExit(SimulatedProcess process, String message) {
    String machine = process.getMachine();
    if (!contestedMachines.contains(machine)
        || !(message.contains("was replaced") || message.contains("still runs"))) {
      throw new Violation(SimulatedCluster.class, machine + " exits: " + message);
    }
    process.crash();
    context.scheduler().schedule(SECOND, () -> startNode(machine));
  }

  /** Tells the coordinators that the connections of {@code machine} have closed. */
  public void closeConnections(String machine) {
    for (CoordinatorProcess coordinator : coordinators.values()) {
      if (!coordinator.getProcess().getMachine().equals(machine)) {
        coordinator.callCoordinator(target -> target.handleConnectionClosed(machine));
      }
    }
  }

  /** Returns the most that a worker's wall clock has been ahead. Call it before a clock is lost. */
  public long updateMaxWallErrorMillis() {
    for (WorkerProcess worker : workers.values()) {
      if (worker.getProcess().isAlive()) {
        recordWallError(worker.getProcess());
      }
    }
    return maxWallErrorMillis;
  }

  /**
   * Returns the most that a worker and a majority of the coordinators have all been ahead, plus the
   * most that they have all been behind. One wrong clock adds nothing to it.
   */
  public long updateSharedWallErrorRangeMillis() {
    updateMaxWallErrorMillis();
    listCoordinatorMachines().stream()
        .map(this::getProcess)
        .filter(SimulatedProcess::isAlive)
        .forEach(this::recordWallErrorOfMachine);
    return computeSharedErrorMillis(aheadMillisByMachine)
        + computeSharedErrorMillis(behindMillisByMachine);
  }

  /**
   * Returns the highest wall time that the clocks of a majority of the coordinators have reached.
   */
  public long getCoordinatorWallMillis() {
    long[] times =
        listCoordinatorMachines().stream()
            .mapToLong(machine -> getProcess(machine).getClock().getWallMillis())
            .sorted()
            .toArray();
    return times[(times.length - 1) / 2];
  }

  /** Returns whether {@link #getCoordinatorWallMillis} is ahead by more than drift explains. */
  public boolean areCoordinatorClocksAhead() {
    return getCoordinatorWallMillis() - context.getWallMillis()
        > 1 + shape.maxClockDrift() * TimeUnit.NANOSECONDS.toMillis(context.getNanos());
  }

  ControlEnvironment createControlEnvironment(SimulatedThread thread) {
    return new ControlEnvironment(
        thread.getProcess().getClock(),
        context.random().split(),
        (address, message) -> sendControlMessage(thread, address, message),
        limits.control());
  }

  WorkerProcess getWorker(String machine) {
    return requireNonNull(workers.get(machine), machine);
  }

  void sendPacket(SimulatedThread sender, Endpoint destination, byte[] packet) {
    String origin = sender.getProcess().getMachine();
    getWorker(origin).getProber().recordTraffic(destination.address(), true, false);
    WorkerLoop loop = getWorker(destination.address()).getLoops().get(destination.loop());
    infrastructure
        .network()
        .sendMessage(
            sender,
            loop.getThread(),
            SimulatedNetwork.Traffic.DATA,
            packet,
            MessageDescriptions::describePacket,
            () -> {
              WorkerProcess receiver = getWorker(destination.address());
              receiver.getProber().recordTraffic(origin, true, true);
              receiver
                  .getLoops()
                  .get(destination.loop())
                  .callHost(host -> host.handlePacket(packet));
            });
  }

  private void sendControlMessage(SimulatedThread sender, String address, byte[] message) {
    WorkerProcess worker = workers.get(address);
    if (worker != null) {
      Runnable deliver =
          () ->
              requireNonNull(workers.get(address)).callAgent(agent -> agent.handleMessage(message));
      infrastructure
          .network()
          .sendMessage(
              sender,
              worker.getHeartbeatThread(),
              SimulatedNetwork.Traffic.CONTROL,
              message,
              MessageDescriptions::describeControlMessage,
              deliver);
      return;
    }
    CoordinatorProcess coordinator = resolveCoordinator(address);
    infrastructure
        .network()
        .sendMessage(
            sender,
            coordinator.getThread(),
            SimulatedNetwork.Traffic.CONTROL,
            message,
            MessageDescriptions::describeControlMessage,
            () -> coordinator.callCoordinator(target -> target.receiveMessage(message).run()));
  }

  private CoordinatorProcess resolveCoordinator(String address) {
    CoordinatorProcess replaced = replacedCoordinators.get(address);
    return replaced != null && replaced.getProcess().isAlive() && context.random().nextBoolean()
        ? replaced
        : requireNonNull(coordinators.get(address), address);
  }

  private void startCoordinator(String machine, ProcessIdentity identity) {
    NodeInfo node = new NodeInfo(machine, machine, "rack-0", "http://" + machine);
    coordinators.put(machine, new CoordinatorProcess(this, node, startProcess(machine), identity));
  }

  private ProcessIdentity createIdentity() {
    int id = identityCount++;
    return new ProcessIdentity("identity-" + id, "directory-" + id);
  }

  private SimulatedProcess startProcess(String machine) {
    // Leases are at risk when a worker's clock is slow and the coordinators' clocks are fast.
    double adverseDrift = shape.maxClockDrift() * (listWorkerMachines().contains(machine) ? -1 : 1);
    double clockRate = 1 + adverseDrift * context.random().chooseDouble(1, 1, 1, 1, 0.3, -1);
    SimulatedProcess process = new SimulatedProcess(context, machine, clockRate);
    process.addCrashListener(() -> recordWallError(process));
    context.trace().recordEvent(machine, "started with clock rate " + clockRate);
    return process;
  }

  private void recordWallError(SimulatedProcess process) {
    maxWallErrorMillis = Math.max(maxWallErrorMillis, process.getClock().getMaxWallErrorMillis());
    recordWallErrorOfMachine(process);
  }

  private void recordWallErrorOfMachine(SimulatedProcess process) {
    SimulatedClock clock = process.getClock();
    aheadMillisByMachine.merge(process.getMachine(), clock.getMaxWallErrorMillis(), Math::max);
    behindMillisByMachine.merge(process.getMachine(), -clock.getMinWallErrorMillis(), Math::max);
  }

  private long computeSharedErrorMillis(Map<String, Long> millisByMachine) {
    ToLongFunction<String> errorMillis = machine -> millisByMachine.getOrDefault(machine, 0L);
    long[] coordinatorMillis =
        listCoordinatorMachines().stream().mapToLong(errorMillis).sorted().toArray();
    return Math.min(
        listWorkerMachines().stream().mapToLong(errorMillis).max().orElse(0),
        coordinatorMillis[(coordinatorMillis.length - 1) / 2]);
  }
}
