package dev.braid.server.node;

import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Clock;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.origin.InputInspector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.server.api.CoordinatorAccess;
import dev.braid.server.api.CoordinatorRoutes;
import dev.braid.server.api.DeliveryTracker;
import dev.braid.server.api.NodeRoutes;
import dev.braid.server.api.Readiness;
import dev.braid.server.api.ResultTopicMonitor;
import dev.braid.server.api.RuleSwitchProposer;
import dev.braid.server.api.TopicClaimKeeper;
import dev.braid.server.api.TransferRoutes;
import dev.braid.server.exit.ExitReportDecoder;
import dev.braid.server.http.Router;
import dev.braid.server.metrics.ClusterMetrics;
import dev.braid.server.metrics.HeartbeatMetrics;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.security.MessageSigner;
import dev.braid.server.transport.Handshake;
import dev.braid.server.transport.ShardedTransport;
import dev.braid.server.transport.TransportOwner;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Runs a {@link Coordinator}. The network loops serve its connections and grant leases, the control
 * loop plans and answers queries, and a further loop serves HTTP.
 */
public final class CoordinatorNode {
  private static final int SUBMISSION_THREAD_COUNT = 4;
  private static final int STOP_CHECK_THREAD_COUNT = 4;

  /** One loop for every two cores. With four, each answers about 1,700 heartbeats a second. */
  private static final int NETWORK_LOOP_COUNT =
      Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() / 2));

  /** A step judges silences, so it follows the heartbeats that the previous one has delayed. */
  private static final Duration INBOX_PHASE_LIMIT = Duration.ofMillis(150);

  private final NodeRuntime runtime;
  private final EventLoop loop;
  private final List<EventLoop> networkLoops = new ArrayList<>();
  private final ShardedTransport transport;
  private final Coordinator coordinator;
  private final StateVersionFile versionFile;
  private final CoordinatorRounds controlRounds = new CoordinatorRounds();

  /** Copies of the coordinator's fields after its last step, for other threads. */
  private volatile ClusterState clusterState = ClusterState.EMPTY;

  private volatile Readiness readiness = Readiness.NOT_READY;
  private volatile boolean hasBeenReady;
  private volatile boolean isExiting;

  private CoordinatorNode(
      NodeRuntime runtime, List<String> coordinatorAddresses, CoordinatorSettings settings)
      throws IOException {
    this.runtime = runtime;
    loop = runtime.startLoop("control");
    loop.setInboxPhaseLimit(INBOX_PHASE_LIMIT);
    networkLoops.add(runtime.networkLoop);
    while (networkLoops.size() < NETWORK_LOOP_COUNT) {
      networkLoops.add(runtime.startLoop("network-" + networkLoops.size()));
    }
    transport = runtime.createShardedTransport("control", networkLoops, new ControlConnections());
    coordinator =
        new Coordinator(
            CoreWiring.createControlEnvironment(
                (address, message) ->
                    transport.sendPacket(address, CoreWiring.CONTROL_STREAM, message)),
            settings,
            runtime.objectStore.bindToLoop(loop),
            runtime.info,
            coordinatorAddresses,
            new ProcessIdentity(
                CoordinatorIdentity.createToken(runtime.nodeAcceptor.getBoundAddress()),
                runtime.directoryLock.loadDirectoryId()),
            new MonitorSection(),
            FatalErrors::haltWithMessage);
    versionFile =
        new StateVersionFile(
            runtime.options.dataDirectory(),
            runtime.formatStorage(),
            runtime.startPool("state-version", 1));
    versionFile.loadVersion().ifPresent(coordinator::requireStateVersion);
  }

  /** Returns once both ports are bound, without waiting for the store or for other nodes. */
  public static Node start(NodeOptions options, CoordinatorSettings settings) throws IOException {
    return NodeResources.startNode(
        resources ->
            new CoordinatorNode(
                    new NodeRuntime(options, "", resources),
                    options.coordinatorAddresses(),
                    settings)
                .startServing());
  }

  private Node startServing() {
    runtime.setKnownState(() -> clusterState);
    CoordinatorAccess access = new CoordinatorAccess(coordinator, loop, runtime.httpExecutor);
    ResultTopicMonitor resultTopics =
        runtime.addResource(
            new ResultTopicMonitor(
                runtime.info.id(),
                access,
                () -> clusterState,
                runtime.topics,
                runtime.client,
                runtime.startPool("stop-check", STOP_CHECK_THREAD_COUNT)));
    loop.execute(() -> coordinator.setDeletionChecker(resultTopics::checkStoppingJob));
    InputInspector inspector =
        new KafkaInputInspector(
            runtime.options.kafka(), runtime.startPool("input-inspection", 1), loop);
    loop.execute(() -> coordinator.setInputInspector(inspector));
    loop.setStateMachine(this::stepCoordinator);
    for (EventLoop networkLoop : networkLoops) {
      CoordinatorRounds networkRounds = new CoordinatorRounds();
      networkLoop.setStateMachine(
          () -> {
            networkRounds.waitForNextRound(clusterState);
            return Clock.NEVER;
          });
    }
    MessageSigner signer = runtime.createSigner();
    runtime.nodeAcceptor.setInitializer(
        channel -> channel.pipeline().addFirst(new ExitReportDecoder(signer, this::offerMessage)));
    transport.acceptConnections(runtime.nodeAcceptor);
    runtime.metrics.addSource(
        () ->
            loop.submitQuery(
                () -> new HeartbeatMetrics(coordinator.getQueries().collectHeartbeatStatistics())));
    runtime.metrics.addSource(
        () ->
            loop.submitQuery(
                () ->
                    new ClusterMetrics(
                        coordinator.getQueries().getClusterStatus(),
                        coordinator.getQueries().listJobs())));
    Router router = new Router();
    runtime.addResource(
        new TopicClaimKeeper(runtime.info.id(), access, () -> clusterState, runtime.topics));
    runtime.addResource(
        new RuleSwitchProposer(runtime.info.id(), access, () -> clusterState, runtime.topics));
    DeliveryTracker deliveries = new DeliveryTracker(resultTopics::findRowLoss);
    runtime.metrics.addSource(
        () ->
            loop.submitQuery(coordinator.getQueries()::listJobs)
                .thenApply(jobs -> samples -> deliveries.addSamples(jobs, samples)));
    Executor submissions = runtime.startPool("submission", SUBMISSION_THREAD_COUNT);
    new CoordinatorRoutes(
            access,
            () -> clusterState,
            runtime.client,
            runtime.topics,
            runtime.objectStore.bindToLoop(runtime.httpExecutor),
            deliveries,
            runtime.functions,
            submissions)
        .addRoutes(router);
    new TransferRoutes(
            access,
            runtime.objectStore.bindToLoop(runtime.httpExecutor),
            runtime.topics,
            submissions)
        .addRoutes(router);
    return runtime.startServing(
        router,
        List.of(runtime.startLoop("http-io")),
        () -> isExiting ? Readiness.NOT_READY : readiness,
        this::prepareExit);
  }

  /**
   * Fails its own readiness probe and announces its exit before it asks the others. So if several
   * coordinators exit together, a majority of them stays for the final checkpoints.
   */
  private Optional<StopOutcome> prepareExit(Duration timeout) {
    isExiting = true;
    // Even one that is not ready announces it, because it can become ready before it has exited.
    announceExit();
    if (!hasBeenReady && !loop.submitQuery(coordinator::isGrantingFromCurrentState).join()) {
      return canExitWithoutOutcome()
          ? Optional.empty()
          : Optional.of(StopOutcome.INCOMPLETE_CHECKPOINTS);
    }

    ClusterState state = clusterState;
    if (NodeRoutes.countReadyNodes(runtime.client, state.listCoordinatorNodes())
            >= state.getMajorityCount()
        || NodeExit.waitForRemainingMajority(this::announceExit)) {
      return Optional.empty();
    }
    return Optional.of(
        NodeExit.waitForShutdown(
            () -> loop.submitQuery(coordinator::prepareShutdown).join(), timeout));
  }

  /**
   * Returns whether a coordinator that cannot stop the jobs may exit without an outcome: there are
   * no jobs, or a ready peer remains to report on them.
   */
  private boolean canExitWithoutOutcome() {
    ClusterState state = clusterState;
    return state.getVersion() > ClusterState.EMPTY.getVersion()
        && (state.getJobs().isEmpty()
            || NodeRoutes.countReadyNodes(runtime.client, state.listCoordinatorNodes()) > 0);
  }

  private RemainingMajority announceExit() {
    return loop.submitQuery(coordinator::announceExit).join();
  }

  private boolean offerMessage(byte[] message) {
    try {
      Runnable handler = coordinator.receiveMessage(message);
      return handler.equals(Coordinator.NO_REMAINING_WORK)
          || CoreWiring.offerMessage(loop, message, unused -> handler.run());
    } catch (FormatException malformed) {
      CoreWiring.logMalformedMessage(message, malformed);
      return true;
    }
  }

  private long stepCoordinator() {
    long deadlineNanos = coordinator.step();
    ClusterState state = coordinator.getClusterState();
    if (state.getVersion() > clusterState.getVersion()) {
      versionFile.recordVersion(state.getClusterId(), state.getVersion());
    }
    clusterState = state;
    readiness =
        Readiness.of(coordinator.isReady(), coordinator.isCutOff() || coordinator.isIsolated());
    if (coordinator.isReady()) {
      hasBeenReady = true;
    }
    controlRounds.waitForNextRound(clusterState);
    return deadlineNanos;
  }

  private final class ControlConnections implements TransportOwner {
    @Override
    public Handshake createHandshake() {
      return new Handshake(runtime.getControlScope(), runtime.info.address());
    }

    @Override
    public boolean deliverPacket(int stream, byte[] packet) {
      return offerMessage(packet);
    }

    /** A worker's listener takes task traffic only. */
    @Override
    public boolean canDial(String address) {
      return clusterState.listCoordinatorNodes().stream()
          .anyMatch(node -> node.address().equals(address));
    }

    @Override
    public void handleEarlierRelease(Handshake peer) {
      if (!hasBeenReady) {
        runtime.runIfSameStorage(
            peer.scope(),
            () -> loop.execute(() -> coordinator.handleEarlierRelease(peer.address())));
      }
    }

    @Override
    public void handleDisconnect(String address) {
      loop.execute(() -> coordinator.handleConnectionClosed(address));
    }
  }
}
