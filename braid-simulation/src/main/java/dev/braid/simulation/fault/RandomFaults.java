package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.workload.RandomWorkload;
import java.util.List;
import java.util.function.Predicate;

/** Injects one fault of a given kind, with a random duration and random details. */
final class RandomFaults {
  private static final int MAX_PARTITION_COUNT = 6;

  private final Simulation simulation;
  private final RandomWorkload workload;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;

  /**
   * Only one coordinator of a run is ever replaced. A majority of old processes that are cut off
   * from the store cannot be told from dead ones, which is outside what R12 promises.
   */
  private final String replaceableCoordinator;

  RandomFaults(Simulation simulation, RandomWorkload workload, SeededRandom random) {
    this.simulation = simulation;
    this.workload = workload;
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
    this.replaceableCoordinator = drawCoordinator();
  }

  /** Injects a fault at {@code task}, which must have been assigned. */
  void injectFault(FaultKind kind, TaskId task, long durationNanos) {
    WorkerLoop loop = simulation.getTasks().getInstance(task).loop();
    WorkerProcess worker = loop.getWorker();
    String machine = worker.getMachine();
    simulation.getContext().coverage().countPath("fault " + kind);
    switch (kind) {
      case RESTART_TASK -> faults.restartTask(task, 0);
      case HOLD_TASK -> faults.restartTask(task, durationNanos);
      case CRASH_WORKER -> crashWorker(worker, durationNanos);
      case CRASH_RACK -> crashRack(cluster.getRack(machine), durationNanos);
      case CRASH_INSIDE_STEP ->
          loop.getThread().interruptAt(drawPoint(), () -> crashWorker(worker, durationNanos));
      case PAUSE_WORKER -> faults.pauseNode(machine, durationNanos);
      case PAUSE_EVENT_LOOP -> faults.pauseThread(loop.getThread(), durationNanos);
      case PAUSE_HEARTBEAT_THREAD -> faults.pauseThread(worker.getHeartbeatThread(), durationNanos);
      case PAUSE_BACKGROUND_THREAD -> faults.pauseThread(loop.getBackgroundThread(), durationNanos);
      case PAUSE_INSIDE_STEP ->
          loop.getThread().interruptAt(drawPoint(), () -> faults.pauseNode(machine, durationNanos));
      case ISOLATE_WORKER -> faults.isolateNode(machine, durationNanos);
      case BLOCK_HEARTBEATS -> blockControlTraffic(machine, true, durationNanos);
      case BLOCK_GRANTS -> blockControlTraffic(machine, false, durationNanos);
      case BLOCK_LINK_ONE_WAY -> blockLink(machine, durationNanos);
      case SPLIT_CLUSTER -> splitCluster(durationNanos);
      case DEGRADE_WORKER_LINKS ->
          degradeLinks(
              machine, message -> message.isFrom(machine) || message.isTo(machine), durationNanos);
      case DEGRADE_ALL_LINKS -> degradeLinks("all machines", message -> true, durationNanos);
      case CLOSE_CONNECTIONS -> closeConnections(machine);
      case REPORT_BROKEN_LINK -> reportBrokenLink(worker, durationNanos);
      case CRASH_COORDINATOR -> crashNode(drawCoordinator(), durationNanos);
      case PAUSE_COORDINATOR -> faults.pauseNode(drawCoordinator(), durationNanos);
      case REPLACE_COORDINATOR -> replaceCoordinator(durationNanos);
      case DISTURB_TASK_STORAGE ->
          disturbStore(simulation.getTopology().getStoragePrefix(task), durationNanos);
      case DISTURB_COORDINATOR_STORAGE -> disturbCoordinatorStorage(durationNanos);
      case DISTURB_ALL_STORAGE -> disturbStore("", durationNanos);
      case APPLY_LATE_REQUESTS -> applyLateRequests();
      case CORRUPT_CHECKPOINT -> corruptCheckpoint(task);
      case DAMAGE_DISK -> damageDisk(worker, durationNanos);
      case DISTURB_TASK_KAFKA ->
          disturbKafka(simulation.getTopology().getTaskName(task), durationNanos);
      case DISTURB_ALL_KAFKA -> disturbKafka("", durationNanos);
      case ADD_PARTITION -> addPartition();
      case PRODUCE_BACKLOG -> produceBacklog();
      case SHIFT_WALL_CLOCK -> shiftWallClock(random.nextBoolean() ? machine : drawCoordinator());
    }
  }

  private void crashWorker(WorkerProcess worker, long downtimeNanos) {
    if (worker.getProcess().isAlive()) {
      crashNode(worker.getMachine(), downtimeNanos);
      if (random.nextBoolean()) {
        damageDisk(worker, 0);
      }
    }
  }

  private void crashRack(String rack, long downtimeNanos) {
    for (WorkerProcess worker : cluster.listWorkers()) {
      if (cluster.getRack(worker.getMachine()).equals(rack)) {
        crashWorker(worker, downtimeNanos);
      }
    }
  }

  private void crashNode(String machine, long downtimeNanos) {
    faults.crashNode(machine, random.drawChance(0.3));
    simulation.getContext().scheduler().schedule(downtimeNanos, () -> cluster.startNode(machine));
  }

  /** Blocks one direction between a worker and all coordinators, or all but one. */
  private void blockControlTraffic(String machine, boolean isOutgoing, long durationNanos) {
    String spared = random.drawChance(0.3) ? drawCoordinator() : "none";
    Predicate<SimulatedNetwork.Message> filter =
        message ->
            message.traffic() == SimulatedNetwork.Traffic.CONTROL
                && (isOutgoing ? message.isFrom(machine) : message.isTo(machine))
                && !message.crossesBoundaryOf(spared);
    faults.disturbNetwork(
        "block %s %s, except for %s"
            .formatted(isOutgoing ? "heartbeats from" : "grants to", machine, spared),
        SimulatedNetwork.LinkFault.ofPartition(filter),
        durationNanos);
  }

  private void blockLink(String machine, long durationNanos) {
    String peer = random.chooseElement(cluster.listProcesses()).getMachine();
    String source = random.nextBoolean() ? machine : peer;
    String destination = source.equals(machine) ? peer : machine;
    faults.disturbNetwork(
        "block messages from " + source + " to " + destination,
        SimulatedNetwork.LinkFault.ofPartition(
            message -> message.isFrom(source) && message.isTo(destination)),
        durationNanos);
  }

  private void splitCluster(long durationNanos) {
    List<String> side =
        cluster.listProcesses().stream()
            .map(SimulatedProcess::getMachine)
            .filter(machine -> random.nextBoolean())
            .toList();
    faults.disturbNetwork(
        "cut off " + side,
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                side.stream().anyMatch(message::isFrom) != side.stream().anyMatch(message::isTo)),
        durationNanos);
  }

  private void degradeLinks(
      String description, Predicate<SimulatedNetwork.Message> filter, long durationNanos) {
    boolean sparesControl = random.nextBoolean();
    SimulatedNetwork.LinkFault fault =
        new SimulatedNetwork.LinkFault(
            filter.and(
                message -> !sparesControl || message.traffic() == SimulatedNetwork.Traffic.DATA),
            random.chooseDouble(0, 0.05, 0.3),
            random.chooseDouble(0, 0.1, 0.3),
            random.chooseInt(5, 200, 8000) * MILLISECOND);
    faults.disturbNetwork(
        "degrade the %s links of %s: loss %s, repetition %s, delay up to %d ms"
            .formatted(
                sparesControl ? "data" : "data and control",
                description,
                fault.lossRate(),
                fault.repetitionRate(),
                fault.maxDelayNanos() / MILLISECOND),
        fault,
        durationNanos);
  }

  /** The coordinators take a live worker for dead, while its lease still holds. */
  private void closeConnections(String machine) {
    faults.recordFault("close the connections of " + machine, 0);
    cluster.closeConnections(machine);
  }

  private void reportBrokenLink(WorkerProcess worker, long durationNanos) {
    String peer = random.chooseElement(cluster.listWorkerMachines());
    faults.recordFault(
        worker.getMachine() + " reports that it cannot reach " + peer, durationNanos);
    for (long delayNanos = 0; delayNanos < durationNanos; delayNanos += SECOND / 2) {
      simulation
          .getContext()
          .scheduler()
          .schedule(delayNanos, () -> worker.callAgent(agent -> agent.handleBrokenLink(peer)));
    }
  }

  private void replaceCoordinator(long durationNanos) {
    if (cluster.getShape().coordinatorCount() == 1 || random.drawChance(0.3)) {
      faults.crashNode(replaceableCoordinator, random.nextBoolean());
    } else if (random.nextBoolean()) {
      faults.pauseNode(replaceableCoordinator, durationNanos);
    }
    faults.recordFault("replace " + replaceableCoordinator, 0);
    cluster.replaceCoordinator(replaceableCoordinator);
  }

  private void disturbStore(String prefix, long durationNanos) {
    RemoteService.ServiceFault fault =
        drawServiceFault(request -> request.target().startsWith(prefix));
    faults.disturbStore("store requests under /" + prefix + ": " + fault, fault, durationNanos);
  }

  private void disturbCoordinatorStorage(long durationNanos) {
    String machine = random.nextBoolean() ? drawCoordinator() : "coordinator";
    RemoteService.ServiceFault fault =
        drawServiceFault(request -> request.sender().getName().startsWith(machine));
    faults.disturbStore("store requests of " + machine + ": " + fault, fault, durationNanos);
  }

  private void disturbKafka(String taskName, long durationNanos) {
    String operation =
        random.chooseElement(
            List.of("", "", "", "fetch", "listOffsets", "initialize", "commit", "scan"));
    RemoteService.ServiceFault fault =
        drawServiceFault(
            request ->
                request.target().startsWith(taskName) && request.operation().startsWith(operation));
    faults.disturbKafka(
        "Kafka requests " + operation + "* of " + taskName + "*: " + fault, fault, durationNanos);
  }

  private RemoteService.ServiceFault drawServiceFault(Predicate<RemoteService.Request> filter) {
    List<RemoteService.Effect> effects = List.of(RemoteService.Effect.values());
    return new RemoteService.ServiceFault(
        filter,
        random.chooseDouble(0.1, 0.5, 1, 1),
        random.nextBoolean() ? effects : List.of(random.chooseElement(effects)));
  }

  private void applyLateRequests() {
    faults.recordFault("failed requests take effect", 0);
    simulation.getBucket().getService().applyLateRequests();
    simulation.getKafka().getService().applyLateRequests();
  }

  private void corruptCheckpoint(TaskId task) {
    if (faults.corruptNewestCheckpoint(task)) {
      faults.restartTask(task, 0);
    }
  }

  private void damageDisk(WorkerProcess worker, long durationNanos) {
    faults.recordFault("damage the disk of " + worker.getMachine(), durationNanos);
    switch (random.nextInt(3)) {
      case 0 -> worker.getDisk().eraseFiles();
      case 1 -> worker.getDisk().corruptFiles();
      default -> worker.getDisk().failRequestsFor(durationNanos);
    }
  }

  private void addPartition() {
    if (simulation.getKafka().getInputLogs().size() < MAX_PARTITION_COUNT) {
      faults.recordFault("add an input partition", 0);
      simulation.getKafka().addInputPartition(0);
    }
  }

  private void produceBacklog() {
    faults.recordFault("produce a backlog", 0);
    workload.produceRecords((int) random.drawBetween(50, 400));
  }

  private void shiftWallClock(String machine) {
    long millis = random.chooseInt(-1, 1) * random.drawLogUniform(50, 3_600_000);
    faults.recordFault("shift the wall clock of " + machine + " by " + millis + " ms", 0);
    cluster.getProcess(machine).getClock().shiftWallClock(millis);
  }

  private InterruptionPoint drawPoint() {
    return random.nextBoolean()
        ? InterruptionPoint.AFTER_LEASE_CHECK
        : random.chooseElement(List.of(InterruptionPoint.values()));
  }

  private String drawCoordinator() {
    return random.chooseElement(cluster.listCoordinatorMachines());
  }
}
