package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.channel.MessageType;
import dev.braid.core.channel.PacketFormat;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.core.task.TaskSettings;
import dev.braid.simulation.checker.IsolationChecker;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.cluster.ClusterShape;
import dev.braid.simulation.cluster.NodeLimits;
import dev.braid.simulation.cluster.WorkerLoop;
import dev.braid.simulation.fault.FaultInjector;
import dev.braid.simulation.kafka.InputLog;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulatedProcess;
import dev.braid.simulation.runtime.SimulatedThread;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import dev.braid.state.store.StoreSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * A running job for scripted tests: two tasks of each kind, on eight workers. Every test ends with
 * {@link #assertConverges}, and the checkers watch all that happens before.
 */
final class ScriptedJob {
  static final int BLOCK_SIZE = 8;
  static final TaskId SOURCE = TaskId.ofSource(0);

  /** The settings that scripts vary. The others are production's. */
  static final class Options {
    long leaseNanos = ControlSettings.DEFAULT.leaseNanos();
    long checkpointIntervalNanos = 500 * MILLISECOND;
    long replayBudget = TaskSettings.DEFAULT.replayBudget();
    long backlogThresholdOffsets = TaskSettings.DEFAULT.backlogThresholdOffsets();
    int creditBytes = TaskSettings.DEFAULT.creditBytes();
    long bufferBudgetBytes = 64 << 20;
    int maxFetchOffsetCount = 30;
    int backfillRecords = TaskSettings.DEFAULT.backfillRecords();
    int workerCount = 8;
    int aggregateCount = 2;
    int sinkTaskCount = 2;
    int rackCount = 2;
    int resultPartitionCount = 2;
    int maxFrameBytes = TaskSettings.DEFAULT.maxFrameBytes();
    int spillRowCount = TaskSettings.DEFAULT.spillRowCount();
    int maxHotSetCount = TaskSettings.DEFAULT.maxHotSetCount();
    int maxDirectReadWorkerCount = TaskSettings.DEFAULT.maxDirectReadWorkerCount();
    double maxClockDrift;
    boolean startsWithoutSink;

    /** The job starts with the first view, and {@link ScriptedJob#addSink} adds the others. */
    int viewCount = 1;

    UnaryOperator<ViewPlan> firstViewEditor = UnaryOperator.identity();
    UnaryOperator<SinkPlan> sinkEditor = UnaryOperator.identity();
    Consumer<Simulation> beforeSubmission = simulation -> {};

    /** Replaces the submitted plan. The checkers know nothing of the rows of other views. */
    UnaryOperator<JobPlan> planEditor = UnaryOperator.identity();

    WindowShape window;

    /** With windows, the owner, sink and partial tasks are those of the key in this one. */
    long windowStartMillis;

    /** The heap that each worker divides as in production, or zero for {@link #store}'s budget. */
    long heapBytes;

    long storeLatencyNanos = 5 * MILLISECOND;
    CoordinatorSettings coordinator = CoordinatorSettings.DEFAULT;
    StoreSettings store = new StoreSettings(64 << 20, 2048, 128, 100 * MILLISECOND);

    /** By default, a script ends before any periodic backup. */
    long backupIntervalNanos = 10_000_000 * SECOND;
  }

  final Simulation simulation;
  final FaultInjector faults;
  final KeyHistory key;
  final TaskId owner;
  final TaskId sink;
  final List<TaskId> partials;
  private final List<SinkPlan> sinkPlans;
  private int coldEventCount;

  ScriptedJob() {
    this(options -> {});
  }

  ScriptedJob(Consumer<Options> configuration) {
    Options options = new Options();
    configuration.accept(options);
    simulation =
        new Simulation(
            createScenario(options),
            SimulationContext.createContext(1, System.out::println, false));
    faults = simulation.getFaults();
    options.beforeSubmission.accept(simulation);
    JobPlan plan = simulation.getPlan();
    sinkPlans = plan.sinks().stream().map(options.sinkEditor).toList();
    simulation.submitJob(
        options.planEditor.apply(
            new JobPlan(
                plan.source(),
                List.of(options.firstViewEditor.apply(plan.views().get(0))),
                options.startsWithoutSink ? List.of() : sinkPlans)));
    simulation.runUntilAllTasksRun();
    // A coordinator ignores the closed connection of a worker that it has not heard from yet.
    simulation.runFor(SECOND);
    KeyRouter router = new KeyRouter(simulation.getTopology());
    key = simulation.getProducer().getEventKey(0, "celebrity");
    KeyHistory rowKey =
        options.window == null
            ? key
            : simulation.getProducer().getWindowKey(key, options.windowStartMillis);
    owner = router.getOwner(0, rowKey.encodeKey());
    sink =
        options.startsWithoutSink
            ? new TaskId(TaskKind.SINK, 0, 0)
            : router.getSinkTask(0, rowKey.encodeKey());
    partials = router.listCandidates(owner);
  }

  /** Wraps {@code successor}, which starts from the state of {@code original}. */
  ScriptedJob(ScriptedJob original, Simulation successor) {
    simulation = successor;
    faults = successor.getFaults();
    key = original.key;
    owner = original.owner;
    sink = original.sink;
    partials = original.partials;
    sinkPlans = original.sinkPlans;
    coldEventCount = original.coldEventCount;
  }

  static ScriptedJob createWithoutSentPositions() {
    return createWithoutSentPositions(options -> {});
  }

  /** Returns a job whose tasks must find lost input without the coordinators' positions. */
  static ScriptedJob createWithoutSentPositions(Consumer<Options> configuration) {
    ScriptedJob job = new ScriptedJob(configuration);
    job.simulation.getCluster().dropSentPositions();
    return job;
  }

  /** Appends events of {@link #key} to partition 0. The key is hot after a whole block of them. */
  void produceKeyEvents(int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      simulation.getProducer().produceEvent(0, List.of(key), false);
    }
  }

  /** Appends {@code eventsPerKey} events for each of {@code keyCount} keys to partition 0. */
  void produceEvents(int keyCount, int eventsPerKey) {
    EventProducer producer = simulation.getProducer();
    for (int index = 0; index < keyCount * eventsPerKey; index++) {
      producer.produceEvent(0, List.of(producer.getEventKey(0, "k" + index / eventsPerKey)), false);
    }
  }

  /** Appends events whose keys all differ within a block, so that none becomes hot. */
  void produceColdEvents(int partition, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      KeyHistory coldKey =
          simulation.getProducer().getEventKey(0, "cold-" + coldEventCount++ % 200);
      simulation.getProducer().produceEvent(partition, List.of(coldKey), false);
    }
  }

  /**
   * Runs in rounds that each produce one event of {@link #key} and one cold event per partition.
   */
  void runWithLoad(long durationNanos, long roundNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += roundNanos) {
      produceKeyEvents(1);
      produceColdEvents(0, 1);
      produceColdEvents(1, 1);
      simulation.runFor(roundNanos);
    }
  }

  void runWithLoad(long durationNanos) {
    runWithLoad(durationNanos, 100 * MILLISECOND);
  }

  /** Reads {@link #key} through {@code loop}, with a timeout of 20 ms. */
  Observation.Read readKey(WorkerLoop loop) {
    return readKey(loop, key);
  }

  Observation.Read readKey(WorkerLoop loop, KeyHistory rowKey) {
    List<Observation.Read> reads = new ArrayList<>();
    simulation.getClient().sendRead(loop, List.of(rowKey), 0, 20 * MILLISECOND, reads::add);
    simulation.runUntil("the read completes", () -> !reads.isEmpty());
    return reads.get(0);
  }

  /** Reads {@link #key} back to back until its row covers all its events. */
  void readUntilKeyIsCurrent() {
    long deadlineNanos = getNanos() + 30 * SECOND;
    while (readKey(getLoop(owner)).row().version() < key.getEvents().size()) {
      assertThat(getNanos()).as("time until the key is current").isLessThan(deadlineNanos);
    }
  }

  void assertKeyStaysUnavailable(long durationNanos) {
    for (long endNanos = getNanos() + durationNanos; getNanos() < endNanos; ) {
      assertThat(readKey(getLoop(owner)).result().status())
          .isEqualTo(ReadResult.Status.UNAVAILABLE);
    }
  }

  /** Requests the update that adds the sink. The result tells whether that has succeeded. */
  BooleanSupplier addSink() {
    return addSink(simulation.createSubmission(simulation.getPlan()).input().startOffsets());
  }

  /** The views that the update adds start at {@code startOffsets}. */
  BooleanSupplier addSink(List<Long> startOffsets) {
    List<ViewPlan> views = new ArrayList<>(simulation.getPlan().views());
    views.set(0, simulation.getTopology().plan().views().get(0));
    JobSubmission whole =
        simulation.createSubmission(new JobPlan(simulation.getPlan().source(), views, sinkPlans));
    JobUpdate update =
        new JobUpdate(
            simulation.getTopology(),
            whole.plan(),
            startOffsets,
            Map.of(whole.plan().sinks().get(0).name(), whole.results().get(0)));
    List<JobTopology> replies = new ArrayList<>();
    Callback<JobTopology> callback =
        Callback.of(
            replies::add,
            failure -> {
              throw new AssertionError(failure);
            });
    simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(coordinator -> coordinator.getCommands().updateJob(update, callback));
    return () -> !replies.isEmpty();
  }

  /** Restarts the tasks together, and returns once each has a new epoch. */
  void restartTasks(TaskId... tasks) {
    int[] epochs = Arrays.stream(tasks).mapToInt(this::getEpoch).toArray();
    Arrays.stream(tasks).forEach(task -> faults.restartTask(task, 0));
    for (int index = 0; index < tasks.length; index++) {
      runUntilEpoch(tasks[index], epochs[index] + 1);
    }
  }

  void runUntilEpoch(TaskId task, int epoch) {
    simulation.runUntil(task + " has epoch " + epoch, () -> getEpoch(task) >= epoch);
  }

  void runUntilRunning(TaskId task) {
    simulation.runUntil(task + " runs", () -> simulation.getTasks().isRunning(task));
  }

  /** Runs until the task has confirmed one more checkpoint. */
  void runUntilCheckpoint(TaskId task) {
    long count = Math.max(0, getMetric(task, TaskMetric.CHECKPOINTS));
    simulation.runUntil(
        task + " checkpoints", () -> getMetric(task, TaskMetric.CHECKPOINTS) > count);
  }

  /** Enables retention, and runs until it has deleted all of partition 0. */
  void runUntilInputIsDeleted() {
    simulation.getMonitor().enableRetention();
    InputLog log = getInputLog();
    simulation.runFor(SECOND);
    new BackupOperator(simulation).backUpIdleJob();
    simulation.runUntil("the input is deleted", () -> log.getStartOffset() == log.getEndOffset());
  }

  /**
   * Makes the coordinators revoke a worker that neither learns of it nor loses its lease at once.
   */
  void revokeSilently(String machine, long durationNanos) {
    faults.disturbNetwork(
        "block the control traffic of " + machine,
        SimulatedNetwork.LinkFault.ofPartition(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && message.crossesBoundaryOf(machine)),
        durationNanos);
    simulation.runFor(5 * MILLISECOND);
    simulation.getCluster().closeConnections(machine);
  }

  /** Holds the packets that contain a message of {@code type} from one of {@code senders}. */
  Interceptor<SimulatedNetwork.Message>.Hold holdPackets(MessageType type, List<TaskId> senders) {
    return simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            packet ->
                containsMessage(
                    packet, header -> header.type() == type && senders.contains(header.sender())));
  }

  static boolean containsMessage(SimulatedNetwork.Message packet, Predicate<MessageHeader> filter) {
    List<MessageHeader> headers = new ArrayList<>();
    if (packet.traffic() == SimulatedNetwork.Traffic.DATA) {
      PacketFormat.readMessages(packet.content(), message -> headers.add(message.header()));
    }
    return headers.stream().anyMatch(filter);
  }

  /** Holds the control messages of {@code type} that are sent to {@code machine}. */
  Interceptor<SimulatedNetwork.Message>.Hold holdControlMessages(
      Class<? extends ControlMessage> type, String machine) {
    return simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            message ->
                message.isTo(machine)
                    && message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && type.isInstance(MessageCodec.decodeEnvelope(message.content()).message()));
  }

  Interceptor<RemoteService.Request>.Hold holdStoreRequests(
      TaskId task, String operation, String nameSuffix) {
    String prefix = simulation.getTopology().getStoragePrefix(task);
    return simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request ->
                request.operation().equals(operation)
                    && request.target().startsWith(prefix)
                    && request.target().endsWith(nameSuffix));
  }

  /** Holds the requests for the manifests and checkpoint objects of all tasks' backups. */
  Interceptor<RemoteService.Request>.Hold holdBackupCheckpoints() {
    return simulation
        .getBucket()
        .getService()
        .getInterceptor()
        .holdItems(
            request ->
                request.target().startsWith("backups/")
                    && request.target().endsWith(".checkpoint"));
  }

  Interceptor<RemoteService.Request>.Hold holdKafkaRequests(TaskId task, String operation) {
    String taskName = simulation.getTopology().getTaskName(task);
    return simulation
        .getKafka()
        .getService()
        .getInterceptor()
        .holdItems(
            request -> request.operation().equals(operation) && request.target().equals(taskName));
  }

  void runUntilHeld(Interceptor<?>.Hold hold) {
    simulation.runUntil("an item is held", () -> hold.getHeldCount() > 0);
  }

  /** Returns the targets of the task's store requests of one kind, in order. */
  List<String> listStoreRequests(TaskId task, String operation) {
    String prefix = simulation.getTopology().getStoragePrefix(task);
    return simulation.getBucket().getRequestLog().stream()
        .filter(request -> request.operation().equals(operation))
        .map(RemoteService.Request::target)
        .filter(name -> name.startsWith(prefix))
        .toList();
  }

  /** Returns the contents of the task's objects by their names. */
  Map<String, byte[]> copyObjects(TaskId task) {
    SimulatedBucket bucket = simulation.getBucket();
    Map<String, byte[]> contents = new TreeMap<>();
    for (var object : bucket.listObjects(simulation.getTopology().getStoragePrefix(task))) {
      contents.put(object.name(), bucket.findObject(object.name()).orElseThrow().content());
    }
    return contents;
  }

  IsolationChecker startCheckingIsolation() {
    return simulation.getCheckers().startCheckingIsolation(simulation.getTopology());
  }

  void assertConverges() {
    faults.healCluster();
    assertThat(simulation.runUntilConverged()).as("converged without a failed task").isTrue();
  }

  WorkerLoop getLoop(TaskId task) {
    return simulation.getTasks().getInstance(task).loop();
  }

  String getMachine(TaskId task) {
    return getLoop(task).getWorker().getMachine();
  }

  TaskState getState(TaskId task) {
    return simulation.getTasks().getInstance(task).state();
  }

  int getEpoch(TaskId task) {
    return simulation.getTasks().getEpoch(task);
  }

  long getMetric(TaskId task, TaskMetric metric) {
    return simulation.getMonitor().getMetric(task, metric);
  }

  long countPath(String path) {
    return simulation.getContext().coverage().getCount(path);
  }

  long getNanos() {
    return simulation.getContext().getNanos();
  }

  InputLog getInputLog() {
    return simulation.getKafka().getInputLogs().get(0);
  }

  /** Separates {@code oldSide} from all other processes and from the store, for 60 s. */
  void cutOffOldSide(List<SimulatedProcess> oldSide) {
    Predicate<SimulatedThread> isOnOldSide = thread -> oldSide.contains(thread.getProcess());
    faults.disturbNetwork(
        "cut off the old side",
        SimulatedNetwork.LinkFault.ofPartition(
            message -> isOnOldSide.test(message.sender()) != isOnOldSide.test(message.receiver())),
        60 * SECOND);
    faults.disturbStore(
        "cut off the old side from the store",
        RemoteService.ServiceFault.ofOutage(request -> isOnOldSide.test(request.sender())),
        60 * SECOND);
  }

  private static Scenario createScenario(Options options) {
    ControlSettings control = ControlSettings.DEFAULT;
    TaskSettings task = TaskSettings.DEFAULT;
    NodeLimits limits =
        new NodeLimits(
            new ControlSettings(
                control.heartbeatIntervalNanos(),
                options.leaseNanos,
                2 * options.leaseNanos,
                control.joinSettleNanos(),
                Math.max(options.leaseNanos, control.takeoverDelayNanos())),
            options.coordinator,
            new TaskSettings(
                task.flushIntervalNanos(),
                task.maxBatchDeltas(),
                options.maxFrameBytes,
                options.creditBytes,
                task.progressIntervalNanos(),
                task.statusIntervalNanos(),
                task.retryIntervalNanos(),
                task.activityTimeoutNanos(),
                options.checkpointIntervalNanos,
                task.minCheckpointIntervalNanos(),
                options.replayBudget,
                options.backlogThresholdOffsets,
                options.backfillRecords,
                task.refillDelayNanos(),
                task.crashHoldNanos(),
                options.spillRowCount,
                options.maxHotSetCount,
                options.maxDirectReadWorkerCount),
            options.store.withBackupInterval(options.backupIntervalNanos),
            options.bufferBudgetBytes,
            options.heapBytes);
    JobShape job =
        new JobShape(
            options.viewCount,
            1,
            24,
            false,
            options.window,
            2,
            0,
            new Parallelism(options.aggregateCount, 2, 2),
            new HotKeyPolicy(BLOCK_SIZE, 1, 30, 3),
            options.resultPartitionCount,
            options.sinkTaskCount);
    return new Scenario(
        new ClusterShape(options.workerCount, 1, options.rackCount, 3, options.maxClockDrift),
        job,
        limits,
        options.storeLatencyNanos,
        options.maxFetchOffsetCount);
  }
}
