package dev.braid.server.node;

import dev.braid.base.memory.MemoryArea;
import dev.braid.base.memory.MemoryBudget;
import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.connectors.cache.DirectoryDiskCache;
import dev.braid.connectors.cache.TimeoutDiskCache;
import dev.braid.connectors.kafka.KafkaConnectors;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.health.HealthProber;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.HostEnvironment;
import dev.braid.core.host.HostListener;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskHost;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.SourcePool;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.schema.SchemaCache;
import dev.braid.core.schema.SchemaConnectors;
import dev.braid.core.schema.SchemaEnvironment;
import dev.braid.core.source.ChunkBudget;
import dev.braid.core.task.TaskSettings;
import dev.braid.core.worker.WorkerAgent;
import dev.braid.server.api.Readiness;
import dev.braid.server.api.WorkerRoutes;
import dev.braid.server.exit.ExitWatcher;
import dev.braid.server.http.Router;
import dev.braid.server.metrics.HealthMetrics;
import dev.braid.server.metrics.SampleSet;
import dev.braid.server.metrics.TaskMetrics;
import dev.braid.server.metrics.ViewMetrics;
import dev.braid.server.node.TaskLoops.HostLoop;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.CpuContentionMeter;
import dev.braid.server.runtime.CpuPressureMeter;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.FunctionCallTracker;
import dev.braid.server.runtime.IdleCpuMeter;
import dev.braid.server.runtime.NativeLeakMonitor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.runtime.TaskAttribution;
import dev.braid.server.transport.Handshake;
import dev.braid.server.transport.Transport;
import dev.braid.server.transport.TransportOwner;
import dev.braid.state.store.DownloadPacer;
import dev.braid.state.store.LogStructuredStores;
import dev.braid.state.store.StoreResources;
import dev.braid.state.store.StoreSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Runs a {@link TaskHost} on each task loop. Those loops also serve HTTP. Traffic between tasks has
 * one more loop, and the {@link WorkerAgent} has its own, with its own connections, so that no
 * heartbeat waits behind data (R12).
 */
public final class WorkerNode {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();

  private static final long HEAP_BYTES_PER_CHUNK = 128 << 20;
  private static final int MIN_BACKGROUND_THREAD_COUNT = 4;
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);
  private static final long MIN_DOWNLOAD_BYTES_PER_CORE_SECOND = 24 << 20;

  private final NodeRuntime runtime;
  private final KafkaConnectors kafka;

  private final BackgroundPool background;
  private final BackgroundPool groupOffsetPool;
  private final RegistryRequests registryRequests;
  private final SchemaCache schemaCache;
  private final StoreResources storeResources;
  private final RecoveryPause recoveryPause;
  private final MemoryBudget memory = MemoryBudget.forHeap(HEAP_BYTES);
  private final ChunkBudget chunkBudget;
  private final TaskMetrics taskMetrics = new TaskMetrics();
  private final Transport taskTransport;
  private final TaskLoops taskLoops;
  private final WorkerRounds rounds;
  private final WorkerWarmUp warmUp;
  private final EventLoop heartbeatLoop;
  private final WorkerAgent agent;
  private final LoadReporter loadReporter;
  private final OffsetCommitter offsetCommitter;
  private final ExitWatcher exitWatcher;
  private final TaskAttribution attribution = new TaskAttribution(HEAP_BYTES / 4);
  private final NativeLeakMonitor nativeLeaks = new NativeLeakMonitor(attribution);
  private boolean hasProbedStore;

  private WorkerNode(WorkerOptions options, NodeResources resources) throws IOException {
    runtime = new NodeRuntime(options.node(), options.rack(), resources);
    runtime.functions.setCallListener(new FunctionCallTracker(attribution, runtime.watchdog));
    resources.addResource(nativeLeaks);
    attribution.setStartListener(this::prepareCrashReport);
    exitWatcher = resources.addResource(new ExitWatcher(runtime.info.id(), runtime.createSigner()));
    kafka =
        resources.addResource(
            new KafkaConnectors(options.node().kafka(), memory.getPool(MemoryArea.FETCHES)));

    int threadCount = Math.max(MIN_BACKGROUND_THREAD_COUNT, options.loopCount());
    background = runtime.startPool("background", threadCount);
    registryRequests =
        resources.addResource(
            new RegistryRequests(
                runtime.info.id() + "-schema-registry", runtime.topics.createRegistryClient()));
    schemaCache = new SchemaCache(memory);
    groupOffsetPool = runtime.startPool("group-offsets", 1);
    // One thread stays free for sinks and checkpoints.
    chunkBudget =
        new ChunkBudget(
            (int) Math.min(threadCount - 1, HEAP_BYTES / HEAP_BYTES_PER_CHUNK),
            options.loopCount());
    Path dataDirectory = options.node().dataDirectory();
    long diskCacheBytes =
        Objects.requireNonNullElse(
            options.maxDiskCacheBytes(), Files.getFileStore(dataDirectory).getTotalSpace() / 2);
    DirectoryDiskCache diskCache =
        new DirectoryDiskCache(dataDirectory.resolve("cache"), diskCacheBytes);
    storeResources =
        new StoreResources(
            StoreSettings.forMemoryBudget(memory.getLimitBytes(MemoryArea.STATE)),
            memory.getPool(MemoryArea.STATE),
            resources.addResource(
                new TimeoutDiskCache(
                    diskCache,
                    DISK_TIMEOUT,
                    FatalErrors.createThreadFactory(runtime.info.id() + "-disk"))));
    taskTransport = runtime.createTransport("data", runtime.networkLoop, new TaskConnections());
    List<HostLoop> hostLoops = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < options.loopCount(); loopIndex++) {
      hostLoops.add(startHost(loopIndex, resources));
    }
    taskLoops = new TaskLoops(List.copyOf(hostLoops));
    DownloadPacer downloadPacer = createDownloadPacer(hostLoops, runtime.networkLoop);
    storeResources.setDownloadPacer(downloadPacer);
    recoveryPause = new RecoveryPause(SystemClock.INSTANCE, downloadPacer::pauseUntil);
    rounds =
        new WorkerRounds(
            kafka,
            taskTransport,
            runtime.networkLoop,
            hostLoops.stream().map(HostLoop::loop).toList());
    EventLoop warmUpLoop = runtime.startLoop("warm-up");
    warmUp =
        new WorkerWarmUp(
            warmUpLoop,
            new SchemaConnectors(
                kafka.createConnectors(warmUpLoop), createSchemaEnvironment(warmUpLoop)),
            runtime.objectStore.createReadWarmUp());
    // Opened last, so it closes first: the coordinators must not restart stopping tasks here.
    heartbeatLoop = runtime.startLoop("heartbeat");
    agent =
        new WorkerAgent(
            CoreWiring.createControlEnvironment(
                runtime.createTransport("control", heartbeatLoop, new ControlConnections())),
            runtime.info,
            options.loopCount(),
            options.node().coordinatorAddresses(),
            storeResources,
            new WorkerProber(
                runtime,
                heartbeatLoop,
                taskTransport,
                taskLoops,
                kafka,
                new CpuContentionMeter(
                    Path.of("/proc/stat"), IdleCpuMeter.ofThisProcess(), runtime.httpExecutor)),
            this::applyAssignment);
    runtime.setKnownState(agent::getClusterState);
    loadReporter =
        resources.addResource(
            new LoadReporter(
                runtime.info.id(),
                taskLoops,
                (load, statistics) ->
                    heartbeatLoop.execute(
                        () -> {
                          agent.reportLoad(load);
                          agent.reportStatistics(statistics);
                        })));
    offsetCommitter =
        resources.addResource(
            new OffsetCommitter(
                runtime.info.id(), runtime.topics, taskLoops, agent::getClusterState));
    resources.addResource(new CacheCleaner(runtime.info.id(), diskCache, agent::getClusterState));
    resources.addResource(
        new InputWarningLog(runtime.info.id(), taskLoops, agent::getClusterState));
  }

  /** Returns once both ports are bound, without waiting for the store or for other nodes. */
  public static Node start(WorkerOptions options) throws IOException {
    return NodeResources.startNode(
        resources -> new WorkerNode(options, resources).startServing(resources));
  }

  private HostLoop startHost(int loopIndex, NodeResources resources) {
    EventLoop loop = runtime.startLoop("tasks-" + loopIndex);
    loop.setInboxPool(memory.getPool(MemoryArea.PACKETS));
    BackgroundExecutor trackedBackground =
        attribution.trackBackgroundWork(background.bindToLoop(loop));
    TaskHost host =
        new TaskHost(
            new HostEnvironment(
                new Endpoint(runtime.info.address(), loopIndex),
                SystemClock.INSTANCE,
                CoreWiring.createRandom(),
                this::sendPacket,
                loop::executeWithPriority,
                new LogStructuredStores(
                    runtime.objectStore.bindToLoop(loop),
                    SystemClock.INSTANCE,
                    CoreWiring.createRandom(),
                    trackedBackground,
                    storeResources),
                trackedBackground,
                new SchemaConnectors(
                    new GroupOffsetConnectors(
                        new ResultTopicGuard(
                            kafka.createConnectors(loop, this::getClaim), runtime.formatStorage()),
                        runtime.topics,
                        groupOffsetPool.bindToLoop(loop)),
                    createSchemaEnvironment(loop)),
                new ReportForwarder(),
                memory,
                chunkBudget,
                TaskSettings.forHeap(HEAP_BYTES),
                attribution));
    loop.setStateMachine(host::step);
    resources.addResource(() -> loop.requestClose(host::close));
    return new HostLoop(loop, host);
  }

  private static DownloadPacer createDownloadPacer(
      List<HostLoop> hostLoops, EventLoop networkLoop) {
    CpuPressureMeter pressure = new CpuPressureMeter(IdleCpuMeter.ofThisProcess());
    hostLoops.forEach(host -> pressure.addLoop(host.loop()));
    pressure.addLoop(networkLoop);
    return new DownloadPacer(
        MIN_DOWNLOAD_BYTES_PER_CORE_SECOND * Runtime.getRuntime().availableProcessors(),
        pressure::measurePressure);
  }

  private SchemaEnvironment createSchemaEnvironment(EventLoop loop) {
    return new SchemaEnvironment(
        runtime.objectStore.bindToLoop(loop),
        registryRequests.bindToLoop(loop),
        schemaCache,
        background.bindToLoop(loop),
        SystemClock.INSTANCE,
        (delayNanos, action) ->
            CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, loop)
                .execute(action));
  }

  private Node startServing(NodeResources resources) {

    taskTransport.acceptConnections(runtime.nodeAcceptor);
    heartbeatLoop.setStateMachine(this::stepAgent);
    runtime.metrics.addSource(
        () ->
            taskLoops
                .collectStatistics()
                .thenApply(tasks -> samples -> addSamples(tasks, samples)));
    Router router = new Router();
    new WorkerRoutes(taskLoops, agent::getClusterState, runtime.client, runtime.httpExecutor)
        .addRoutes(router, agent::isCutOff);

    List<EventLoop> loops = taskLoops.hostLoops().stream().map(HostLoop::loop).toList();

    CrashReporter crashes =
        new CrashReporter(
            attribution,
            heartbeatLoop,
            agent,
            loop -> runtime.createUnmeteredTransport(loop, new ControlConnections()));
    crashes.startReporting(runtime.networkLoop, resources);
    return runtime.startServing(
        router,
        loops,
        () -> Readiness.of(agent.isReady(), agent.isCutOff()),
        // A drain would preload a faulty source, and so run it, on another worker.
        timeout -> crashes.reportExitingTask() ? Optional.empty() : prepareExit(timeout));
  }

  private long stepAgent() {
    long deadlineNanos = agent.step();
    rounds.recordRoundTrip(agent.getHealth().roundTripMillis(), SystemClock.INSTANCE.getNanos());
    return deadlineNanos;
  }

  private Optional<StopOutcome> prepareExit(Duration timeout) {
    Optional<StopOutcome> outcome =
        NodeExit.waitForWorker(
            runtime.info.id(), () -> heartbeatLoop.submitQuery(agent::prepareExit).join(), timeout);
    offsetCommitter.commitBeforeExit(outcome);
    return outcome;
  }

  private void applyAssignment(int loopIndex, HostAssignment assignment) {
    assignment.jobs().forEach(job -> job.getTopology().linkFunctions(runtime.functions));
    recoveryPause.handleAssignment(loopIndex, assignment);
    taskLoops.applyAssignment(loopIndex, assignment);
    rounds.handleAssignment(loopIndex, assignment);
    warmUp.handleAssignment(assignment, agent.getClusterState());
    if (rounds.isLightWorker() && loopIndex == taskLoops.getLoopCount() - 1) {
      warmUp.cancelWarmUps();
    }
    if (loopIndex == 0) {
      runtime.functions.retainJars(
          assignment.jobs().stream()
              .flatMap(job -> job.getTopology().plan().views().stream())
              .flatMap(view -> view.listFunctions().stream())
              .map(function -> function.getDeclaration().sha256())
              .collect(Collectors.toSet()));
      updateExitReport();
      verifyStoreOnce();
      offsetCommitter.handleAssignment();
      background.execute(() -> assignment.jobs().forEach(job -> prepareKafka(job.getTopology())));
    }
  }

  /** A warm-up opens about 18 connections, which thousands of workers would never use. */
  private void prepareKafka(JobTopology job) {
    if (SourcePool.excludesWorker(
        agent.getClusterState().listActiveSessions(),
        taskLoops.getLoopCount(),
        job.countSources())) {
      kafka.prepareProbes(job);
    } else {
      kafka.warmUp(job);
    }
  }

  /** A deleted job's sink tasks are about to stop, so they get no producer. */
  private TopicClaim getClaim(JobTopology topology, int sinkIndex) {
    JobState job = agent.getClusterState().findJob(topology.id());
    return job == null
        ? TopicClaim.INITIAL.withState(TopicClaim.State.UNVERIFIED)
        : job.getDefinition().getClaim(sinkIndex);
  }

  /**
   * The first request after the join reads the cluster state's object. If all workers sent it at a
   * job's start, they would delay the writes of its placements.
   */
  private void verifyStoreOnce() {
    if (!hasProbedStore) {
      hasProbedStore = true;
      HealthProber.probeStore(runtime.objectStore.bindToLoop(heartbeatLoop), () -> {});
    }
  }

  private void updateExitReport() {
    byte[] report = agent.encodeExitReport();
    if (report != null) {
      exitWatcher.setReport(report, agent.listCoordinatorAddresses());
    }
  }

  private void prepareCrashReport(TaskAssignment task) {
    JobState job = agent.getClusterState().findJob(task.jobId());
    if (job != null
        && job.getTopology().plan().views().stream()
            .anyMatch(view -> !view.listFunctions().isEmpty())) {
      exitWatcher.setCrashReport(
          TaskAttribution.formatLabel(task),
          agent.encodeCrashReport(task, "the JVM crashed while it called a function"));
      // Such a report counts only if this worker is lost soon after.
      nativeLeaks.maybeStartSampling(
          leakingTask ->
              heartbeatLoop.execute(
                  () -> agent.reportCrash(leakingTask, "a function was filling native memory")));
    }
  }

  private void sendPacket(Endpoint destination, byte[] packet) {
    if (!destination.address().equals(runtime.info.address())) {
      taskTransport.sendPacket(
          destination.address(), destination.loop(), packet, rounds.selectWriteDelayNanos(packet));
    } else if (!taskLoops.deliverPacket(destination.loop(), packet)) {
      taskTransport.getCounters().droppedPackets().increment();
    }
  }

  private void addSamples(List<TaskStatistics> tasks, SampleSet samples) {
    Map<Integer, String> jobNames =
        agent.getClusterState().listRunningJobs().stream()
            .map(JobPlacement::getTopology)
            .collect(Collectors.toMap(JobTopology::id, JobTopology::name));
    taskMetrics.addSamples(tasks, jobNames, samples);
    loadReporter.addSamples(samples);
    HealthMetrics.addSamples(agent.getHealth(), samples);
    ViewMetrics.addSamples(tasks, agent.getClusterState(), samples);
    samples.addGauge(
        "state_memory_bytes", "Heap that task state uses.", storeResources.getUsedMemoryBytes());
    for (MemoryArea area : MemoryArea.values()) {
      String label = area.name().toLowerCase(Locale.ROOT);
      MemoryPool pool = memory.getPool(area);
      samples.addGauge(
          "memory_used_bytes",
          "Heap that an area of the budget uses.",
          pool.getUsedBytes(),
          "area",
          label);
      samples.addGauge(
          "memory_limit_bytes",
          "Heap that an area of the budget may use.",
          pool.getLimitBytes(),
          "area",
          label);
    }
  }

  private final class ReportForwarder implements HostListener {
    @Override
    public void handleTaskReport(TaskReport report) {
      offsetCommitter.handleTaskReport(report);
      recoveryPause.handleTaskReport(report);
      heartbeatLoop.execute(() -> agent.handleTaskReport(report));
      background.execute(() -> TaskLog.logReport(report, agent.getClusterState()));
    }

    @Override
    public void handlePartitionCount(int jobId, int topicIndex, int partitionCount) {
      heartbeatLoop.execute(() -> agent.handlePartitionCount(jobId, topicIndex, partitionCount));
    }

    @Override
    public void handleSwitchProposal(SwitchProposal proposal) {
      heartbeatLoop.execute(() -> agent.handleSwitchProposal(proposal));
    }

    @Override
    public void handleSentPosition(int jobId, TaskId source, SourceChecksum position) {
      heartbeatLoop.execute(() -> agent.handleSentPosition(jobId, source, position));
    }

    @Override
    public void handlePreload(int jobId, TaskId task) {
      // The preloader reports again after each refresh.
      if (!warmUp.isDelayingHandovers()) {
        heartbeatLoop.execute(() -> agent.handlePreload(jobId, task));
      }
    }
  }

  private final class TaskConnections implements TransportOwner {
    private final WorkerAddresses workers = new WorkerAddresses();

    /** A cluster on a copy of the store has this cluster's id and its workers' addresses. */
    @Override
    public boolean acceptsPackets(String address) {
      return workers.containsAddress(agent.getClusterState(), address);
    }

    /** Packets name jobs by an id that only the cluster's id makes unique. */
    @Override
    public Handshake createHandshake() {
      return new Handshake(
          formatScope(agent.getClusterState().getClusterId()), runtime.info.address());
    }

    /** A worker learns the cluster's id only with its first session. */
    @Override
    public boolean isTransientMismatch(String peerScope) {
      long unknownId = ClusterState.EMPTY.getClusterId();
      return agent.getClusterState().getClusterId() == unknownId
          || peerScope.equals(formatScope(unknownId));
    }

    private String formatScope(long clusterId) {
      return "task traffic of the cluster %s on the storage %s"
          .formatted(Long.toHexString(clusterId), runtime.formatStorage());
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      return taskLoops.deliverPacket(stream, packet);
    }

    /** Exports and moved tasks leave connections behind, which would add up to a full mesh. */
    @Override
    public Duration getIdleTimeout() {
      return Duration.ofMinutes(1);
    }

    @Override
    public MemoryPool getQueuePool() {
      return memory.getPool(MemoryArea.PACKETS);
    }
  }

  private final class ControlConnections implements TransportOwner {
    @Override
    public Handshake createHandshake() {
      return new Handshake(runtime.getControlScope(), runtime.info.address());
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      return CoreWiring.offerMessage(heartbeatLoop, packet, agent::handleMessage);
    }
  }
}
