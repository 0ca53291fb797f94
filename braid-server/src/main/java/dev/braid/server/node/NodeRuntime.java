package dev.braid.server.node;

import dev.braid.connectors.function.FunctionDirectory;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.connectors.storage.ObjectStorePool;
import dev.braid.connectors.storage.VerifiedObjectStore;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.api.NodeClient;
import dev.braid.server.api.NodeRoutes;
import dev.braid.server.api.Readiness;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Router;
import dev.braid.server.http.StorageHeader;
import dev.braid.server.metrics.NodeMetrics;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import dev.braid.server.runtime.Watchdog;
import dev.braid.server.security.MessageSigner;
import dev.braid.server.security.NodeTls;
import dev.braid.server.security.SecuritySettings;
import dev.braid.server.transport.ShardedTransport;
import dev.braid.server.transport.Transport;
import dev.braid.server.transport.TransportOwner;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts that both roles have: the listeners, the object store, metrics and the HTTP client. */
final class NodeRuntime {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(30);
  private static final int HTTP_THREAD_COUNT = 2;

  /** All workers shake hands with a coordinator that has restarted. Idle threads end. */
  private static final int TLS_THREAD_COUNT =
      Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

  private static final int RESOLVER_THREAD_COUNT = 8;
  private static final Duration WATCHDOG_INTERVAL = Duration.ofSeconds(2);
  private static final int MAX_MISSED_WATCHDOG_CHECKS = 15;

  final NodeInfo info;
  final DataDirectoryLock directoryLock;
  final Executor httpExecutor;
  final NodeMetrics metrics;
  final NodeClient client;
  final TopicAdministrator topics;
  final FunctionDirectory functions;
  final ObjectStorePool objectStore;

  /** Owns both listeners: a worker's loop for task traffic, or a coordinator's first for leases. */
  final EventLoop networkLoop;

  final SocketAcceptor nodeAcceptor;

  final NodeOptions options;
  private final NodeResources resources;
  private final Executor resolver;
  private final @Nullable NodeTls tls;
  final Watchdog watchdog;
  private final SocketAcceptor httpAcceptor;
  private final String httpAddress;
  private volatile long lastStoreSuccessNanos = Long.MIN_VALUE;
  private volatile Supplier<ClusterState> knownState = () -> ClusterState.EMPTY;

  /** Locks the data directory and binds both ports. All that it opens joins {@code resources}. */
  NodeRuntime(NodeOptions options, String rack, NodeResources resources) throws IOException {
    this.options = options;
    this.resources = resources;
    directoryLock = resources.addResource(DataDirectoryLock.acquire(options.dataDirectory()));
    watchdog =
        resources.addResource(
            new Watchdog(
                options.id() + "-watchdog",
                WATCHDOG_INTERVAL,
                MAX_MISSED_WATCHDOG_CHECKS,
                FatalErrors::haltProcess));
    httpExecutor = startPool("http", HTTP_THREAD_COUNT);
    resolver = startPool("resolver", RESOLVER_THREAD_COUNT);
    SecuritySettings security = options.security();
    tls =
        security == null
            ? null
            : new NodeTls(
                security,
                options.httpAddress().getAdvertisedHost(),
                startPool("tls", TLS_THREAD_COUNT));
    client = new NodeClient(httpExecutor, resolver, tls, StorageHeader.ofStorage(formatStorage()));
    functions = new FunctionDirectory(options.functionDirectory());
    // A coordinator needs a jar only to compile a job. A worker adds those of the running jobs.
    functions.retainJars(Set.of());
    topics = new TopicAdministrator(options.kafka(), formatStorage());
    metrics = new NodeMetrics(httpExecutor);
    objectStore =
        resources.addResource(
            new ObjectStorePool(
                new VerifiedObjectStore(
                    () -> BlockingObjectStores.openStore(options.storage()),
                    () -> knownState.get()),
                STORE_TIMEOUT,
                FatalErrors.createThreadFactory(options.id() + "-store"),
                this::recordStoreRequest));
    networkLoop = startLoop("network");
    nodeAcceptor =
        SocketAcceptor.bind(networkLoop, options.nodeAddress().resolveBindAddress(tls != null));
    httpAcceptor =
        SocketAcceptor.bind(networkLoop, options.httpAddress().resolveBindAddress(tls != null));
    httpAddress = options.httpAddress().formatAdvertised(httpAcceptor.getBoundAddress().getPort());
    String address =
        options.nodeAddress().formatAdvertised(nodeAcceptor.getBoundAddress().getPort());
    info =
        new NodeInfo(
            options.id(), address, rack, (tls == null ? "http://" : "https://") + httpAddress);
  }

  /** Names the cluster whose state the store must hold. {@code state} is called on any thread. */
  void setKnownState(Supplier<ClusterState> state) {
    knownState = state;
  }

  EventLoop startLoop(String name) {
    EventLoop loop =
        resources.addResource(EventLoop.start(options.id() + "-" + name, SystemClock.INSTANCE));
    watchdog.watchLoop(loop);
    return loop;
  }

  <T extends AutoCloseable> T addResource(T resource) {
    return resources.addResource(resource);
  }

  BackgroundPool startPool(String name, int threadCount) {
    return resources.addResource(new BackgroundPool(options.id() + "-" + name, threadCount));
  }

  /** Creates a transport whose metrics have the label {@code plane}. */
  Transport createTransport(String plane, EventLoop loop, TransportOwner owner) {
    Transport transport = createUnmeteredTransport(loop, owner);
    metrics.addTransport(plane, transport.getCounters());
    return transport;
  }

  /** Like {@link #createTransport}, on several {@code loops}. */
  ShardedTransport createShardedTransport(
      String plane, List<EventLoop> loops, TransportOwner owner) {
    ShardedTransport transport = new ShardedTransport(loops, resolver, owner, tls);
    metrics.addTransport(plane, transport.getCounters());
    return transport;
  }

  Transport createUnmeteredTransport(EventLoop loop, TransportOwner owner) {
    return new Transport(loop, resolver, owner, tls);
  }

  MessageSigner createSigner() {
    return new MessageSigner(options.security());
  }

  /** Names the store, so that a node which was given another one cannot join with empty state. */
  String getControlScope() {
    return ControlScopes.formatScope(formatStorage());
  }

  /** Runs {@code action} on any thread if {@code peerScope} names this store. It does not block. */
  void runIfSameStorage(String peerScope, Runnable action) {
    resolver.execute(
        () -> {
          if (ControlScopes.haveSameStorage(getControlScope(), peerScope)) {
            action.run();
          }
        });
  }

  /** Returns the store's URI in the spelling that all nodes of the cluster share. */
  String formatStorage() {
    URI storage = options.storage().normalize();
    return "%s://%s%s"
        .formatted(
            storage.getScheme(),
            Objects.requireNonNullElse(storage.getAuthority(), ""),
            storage.getPath().replaceAll("/+$", ""));
  }

  /** Adds the routes that every node has, serves them on {@code loops}, and returns the node. */
  Node startServing(
      Router router,
      List<EventLoop> loops,
      Supplier<Readiness> readiness,
      Function<Duration, Optional<StopOutcome>> exit) {
    NodeRoutes.addRoutes(router, info.id(), readiness, metrics);
    BooleanSupplier isReady = () -> readiness.get() == Readiness.READY;
    metrics.addSampler(
        samples ->
            samples.addGauge(
                "ready", "Whether the node is ready.", isReady.getAsBoolean() ? 1 : 0));
    router.setStorage(StorageHeader.ofStorage(formatStorage()));
    if (tls == null) {
      HttpServer.start(httpAcceptor, httpAddress, loops, router);
    } else {
      HttpServer.startSecured(httpAcceptor, tls, loops, router);
    }
    NodeRoutes.warmUp(client, info);
    LOG.info("{} serves nodes at {} and HTTP at {}", info.id(), info.address(), info.url());
    return new RunningNode(info, isReady, exit, resources);
  }

  boolean hasStoreAnsweredWithin(Duration duration) {
    return lastStoreSuccessNanos > SystemClock.INSTANCE.getNanos() - duration.toNanos();
  }

  private void recordStoreRequest(String operation, boolean isSuccess) {
    metrics.countObjectStoreRequest(operation, isSuccess);
    if (isSuccess) {
      lastStoreSuccessNanos = SystemClock.INSTANCE.getNanos();
    }
  }
}
