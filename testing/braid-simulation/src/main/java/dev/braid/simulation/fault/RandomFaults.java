package dev.braid.simulation.fault;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.Simulation;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.InterruptionPoint;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SeededRandom;
import java.util.List;
import java.util.function.IntConsumer;

/** Injects one fault of a given kind, with a random duration and random details. */
final class RandomFaults {
  private static final int MAX_PARTITION_COUNT = 6;

  private final Simulation simulation;
  private final IntConsumer recordProducer;
  private final SimulatedCluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;
  private final NetworkFaults network;
  private final ServiceFaults services;
  private final RandomPartialFaults partial;
  private final JobResumption resumption;

  /**
   * Only one coordinator of a run is ever replaced. A majority of old processes that are cut off
   * from the store cannot be told from dead ones, which is outside what R12 promises.
   */
  private final String replaceableCoordinator;

  RandomFaults(Simulation simulation, IntConsumer recordProducer, SeededRandom random) {
    this.simulation = simulation;
    this.recordProducer = recordProducer;
    this.cluster = simulation.getCluster();
    this.faults = simulation.getFaults();
    this.random = random;
    this.network = new NetworkFaults(simulation, random);
    this.services = new ServiceFaults(simulation, random);
    this.partial = new RandomPartialFaults(simulation, random);
    this.resumption = new JobResumption(simulation, random);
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
      case RESTART_WITH_SOURCES -> restartWithSources(task);
      case RESTART_DURING_SOURCE_OUTAGE -> restartDuringSourceOutage(task, durationNanos);
      case CANCEL_AND_RESUME_JOB -> resumption.cancelJob();
      case CRASH_WORKER -> crashWorker(worker, durationNanos);
      case CRASH_RACK -> crashRack(cluster.getRack(machine), durationNanos);
      case DRAIN_WORKER ->
          faults.drainWorker(machine, random.chooseElement(cluster.listCoordinators()));
      case CRASH_SUCCESSOR -> crashWorker(simulation.getTasks().getSuccessor(task), durationNanos);
      case PAUSE_SUCCESSOR ->
          faults.pauseNode(simulation.getTasks().getSuccessor(task).getMachine(), durationNanos);
      case CRASH_INSIDE_STEP ->
          loop.getThread().interruptAt(drawPoint(), () -> crashWorker(worker, durationNanos));
      case PAUSE_WORKER -> faults.pauseNode(machine, durationNanos);
      case FREEZE_WORKER -> faults.freezeNode(machine, durationNanos);
      case PAUSE_EVENT_LOOP -> faults.pauseThread(loop.getThread(), durationNanos);
      case PAUSE_HEARTBEAT_THREAD -> faults.pauseThread(worker.getHeartbeatThread(), durationNanos);
      case PAUSE_BACKGROUND_THREAD -> faults.pauseThread(loop.getBackgroundThread(), durationNanos);
      case PAUSE_INSIDE_STEP ->
          loop.getThread().interruptAt(drawPoint(), () -> pauseInsideStep(loop, durationNanos));
      case ISOLATE_WORKER -> faults.isolateNode(machine, durationNanos);
      case BLOCK_HEARTBEATS -> network.blockControlTraffic(machine, true, durationNanos);
      case BLOCK_GRANTS -> network.blockControlTraffic(machine, false, durationNanos);
      case BLOCK_LINK_ONE_WAY -> network.blockLink(machine, durationNanos);
      case SPLIT_CLUSTER -> network.splitCluster(durationNanos);
      case DEGRADE_WORKER_LINKS -> network.degradeLinksOf(machine, durationNanos);
      case DEGRADE_ALL_LINKS -> network.degradeAllLinks(durationNanos);
      case CUT_GROUP_FROM_WORKERS ->
          partial.cutFromWorkers(partial.drawGroup(machine), durationNanos);
      case CUT_GROUP_FROM_KAFKA ->
          partial.cutFromKafka(partial.drawGroup(machine), 2 * durationNanos);
      case DEGRADE_INTERFACE -> partial.degradeInterface(machine, 3 * durationNanos);
      case STARVE_WORKER -> partial.starveWorker(machine, 3 * durationNanos);
      case STARVE_CLUSTER -> partial.starveCluster(durationNanos);
      case CLOSE_CONNECTIONS -> faults.closeConnections(machine);
      case BREAK_WORKER_LINK -> network.breakWorkerLink(machine, durationNanos);
      case CRASH_COORDINATOR -> crashNode(drawCoordinator(), durationNanos);
      case PAUSE_COORDINATOR -> faults.pauseNode(drawCoordinator(), durationNanos);
      case INTERRUPT_COORDINATOR -> interruptCoordinator(durationNanos);
      case REPLACE_COORDINATOR -> replaceCoordinator(durationNanos);
      case DISTURB_TASK_STORAGE ->
          services.disturbStore(
              random.drawChance(0.3)
                  ? simulation.getTopology().getBackupPrefix(task)
                  : simulation.getTopology().getStoragePrefix(task),
              durationNanos);
      case DISTURB_COORDINATOR_STORAGE -> services.disturbCoordinatorStorage(durationNanos);
      case DISTURB_ALL_STORAGE -> services.disturbStore("", durationNanos);
      case APPLY_LATE_REQUESTS -> services.applyLateRequests();
      case CORRUPT_CHECKPOINT -> corruptCheckpoint(task);
      case DESTROY_CHECKPOINTS ->
          CheckpointFaults.maybeForceRestore(simulation, task, random.nextBoolean());
      case DAMAGE_DISK -> damageDisk(worker, durationNanos);
      case DISTURB_TASK_KAFKA ->
          services.injectKafkaFault(simulation.getTopology().getTaskName(task), durationNanos);
      case DISTURB_ALL_KAFKA -> {
        simulation.getKafka().getInputLogs().forEach(InputLog::electLeader);
        services.injectKafkaFault("", durationNanos);
      }
      case CUT_WORKER_FROM_KAFKA -> faults.cutOffFromKafka(machine, 2 * durationNanos);
      case CUT_WORKER_FROM_STORE -> faults.cutOffFromStore(machine, 10 * durationNanos);
      case ADD_PARTITION -> addPartition();
      case PRODUCE_BACKLOG -> produceBacklog();
      case SHIFT_WALL_CLOCK -> shiftWallClock(random.nextBoolean() ? machine : drawCoordinator());
    }
  }

  void stopResumingJob() {
    resumption.stopSubmitting();
  }

  /** Holds a source or delays its restore, and restarts {@code target} meanwhile. */
  private void restartDuringSourceOutage(TaskId target, long durationNanos) {
    TaskId source = TaskId.ofSource(random.nextInt(simulation.getTopology().countSources()));
    if (simulation.getTasks().findInstance(source) == null) {
      return;
    }
    if (random.nextBoolean()) {
      faults.restartTask(source, durationNanos);
    } else {
      String prefix = simulation.getTopology().getStoragePrefix(source);
      faults.disturbStore(
          "refuse requests under " + prefix,
          RemoteService.ServiceFault.ofOutage(request -> request.target().startsWith(prefix)),
          durationNanos);
      faults.restartTask(source, 0);
    }
    if (!target.equals(source)) {
      faults.restartTask(target, random.nextLong(durationNanos));
    }
  }

  private void restartWithSources(TaskId target) {
    for (TaskId task : simulation.getTopology().listTasks()) {
      if ((task.kind() == TaskKind.SOURCE || task.equals(target))
          && simulation.getTasks().findInstance(task) != null) {
        faults.restartTask(task, 0);
      }
    }
  }

  /** Pauses the whole process, or lets its fetches and background work go on meanwhile. */
  private void pauseInsideStep(WorkerLoop loop, long durationNanos) {
    if (random.nextBoolean()) {
      faults.pauseNode(loop.getWorker().getMachine(), durationNanos);
    } else {
      faults.pauseThread(loop.getThread(), durationNanos);
      faults.pauseThread(loop.getWorker().getHeartbeatThread(), durationNanos);
    }
  }

  private void interruptCoordinator(long durationNanos) {
    CoordinatorProcess coordinator = random.chooseElement(cluster.listCoordinators());
    String machine = coordinator.getProcess().getMachine();
    coordinator
        .getThread()
        .interruptAt(
            random.nextBoolean()
                ? InterruptionPoint.BEFORE_SEND
                : InterruptionPoint.BEFORE_STORE_REQUEST,
            random.nextBoolean()
                ? () -> crashNode(machine, durationNanos)
                : () -> faults.pauseThread(coordinator.getThread(), durationNanos));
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
    if (random.nextBoolean()) {
      // A late report arrives after the worker has restarted.
      long delayNanos = random.drawChance(0.7) ? 0 : random.nextLong(2 * downtimeNanos + 1);
      ExitReports.sendReport(simulation, machine, delayNanos);
    }
    simulation.getContext().scheduler().schedule(downtimeNanos, () -> cluster.startNode(machine));
  }

  private void replaceCoordinator(long durationNanos) {
    if (cluster.getShape().coordinatorCount() == 1 || random.drawChance(0.3)) {
      faults.crashNode(replaceableCoordinator, random.nextBoolean());
    } else if (random.nextBoolean()) {
      faults.pauseNode(replaceableCoordinator, durationNanos);
    } else {
      faults.cutOffCoordinator(cluster.getProcess(replaceableCoordinator), 4 * durationNanos);
    }
    faults.recordFault("replace " + replaceableCoordinator, 0);
    cluster.replaceCoordinator(replaceableCoordinator);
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
    recordProducer.accept((int) random.drawBetween(50, 400));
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
