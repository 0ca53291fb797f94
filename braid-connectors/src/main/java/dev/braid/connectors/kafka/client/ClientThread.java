package dev.braid.connectors.kafka.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.braid.base.memory.MemoryPool;
import java.net.InetAddress;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Selector;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that talks to brokers. {@link #execute}, {@link #submitOperation} and {@link #close}
 * are for any thread. The other methods are for this thread only, and their futures complete on it.
 */
public final class ClientThread implements Executor, AutoCloseable {
  /** The timeout of a request that the broker answers from memory. */
  public static final int REQUEST_TIMEOUT_MILLIS = 3000;

  private static final Logger LOG = LoggerFactory.getLogger(ClientThread.class);

  /** Timeouts are checked only when a poll returns. */
  private static final long MAX_POLL_MILLIS = 250;

  private record Timer(long deadlineNanos, Runnable action) {}

  private final NetworkClient network;
  private final AddressResolver resolver;
  private final ConnectionPool connections;
  private final ResponseAdmission admission = new ResponseAdmission();
  private final Queue<Runnable> actions = new ConcurrentLinkedQueue<>();
  private final PriorityQueue<Timer> timers =
      new PriorityQueue<>((left, right) -> Long.signum(left.deadlineNanos - right.deadlineNanos));
  private volatile boolean isClosed;

  private ClientThread(Map<String, String> clientSettings, HostResolver nameService) {
    AbstractConfig config =
        new AbstractConfig(AdminClientConfig.configDef(), clientSettings, /* doLog= */ false);
    LogContext logContext = new LogContext();
    ProgressSelector selector =
        new ProgressSelector(
            ClientUtils.createChannelBuilder(config, Time.SYSTEM, logContext),
            admission,
            logContext);
    this.resolver = new AddressResolver(nameService, usesKerberos(config));
    this.network = createNetworkClient(config, selector, resolver, logContext);
    this.connections = new ConnectionPool(network, selector, resolver, this);
  }

  private static boolean usesKerberos(AbstractConfig config) {
    String protocol = config.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG);
    return SecurityProtocol.forName(protocol).name.startsWith("SASL")
        && config.getString(SaslConfigs.SASL_MECHANISM).equals(SaslConfigs.GSSAPI_MECHANISM);
  }

  /** Starts the thread. {@code clientSettings} holds Kafka's security settings. */
  public static ClientThread startThread(Map<String, String> clientSettings) {
    return startThread(clientSettings, InetAddress::getAllByName);
  }

  static ClientThread startThread(Map<String, String> clientSettings, HostResolver nameService) {
    ClientThread client = new ClientThread(clientSettings, nameService);
    Thread thread = new Thread(client::runLoop, "braid-kafka-client");
    thread.setDaemon(true);
    thread.start();
    return client;
  }

  @Override
  public void execute(Runnable action) {
    if (!isClosed) {
      actions.add(action);
      network.wakeup();
    }
  }

  /**
   * Lets large responses wait while {@code memory} is far beyond its limit. {@code onShortage} runs
   * on this thread if they have waited for long.
   */
  public void limitResponses(MemoryPool memory, Runnable onShortage) {
    admission.setMemory(memory, onShortage);
  }

  /** Starts {@code operation} on this thread. */
  public <T> CompletableFuture<T> submitOperation(Supplier<CompletableFuture<T>> operation) {
    return CompletableFuture.completedFuture(operation).thenComposeAsync(Supplier::get, this);
  }

  /** Runs {@code action} after at least {@code delayNanos}, and never inside this call. */
  public void scheduleAction(long delayNanos, Runnable action) {
    timers.add(new Timer(System.nanoTime() + delayNanos, action));
  }

  /** Returns a future that completes after at least {@code delayNanos}. */
  public CompletableFuture<?> startDelay(long delayNanos) {
    CompletableFuture<Boolean> expiry = new CompletableFuture<>();
    scheduleAction(delayNanos, () -> expiry.complete(true));
    return expiry;
  }

  /** Sends {@code request} in the class that its type implies. */
  public <R extends AbstractResponse> CompletableFuture<R> sendRequest(
      Node broker, AbstractRequest.Builder<?> request, Class<R> responseType, int timeoutMillis) {
    RequestClass requestClass = RequestClass.selectDefaultClass(request.apiKey());
    return sendRequest(broker, requestClass, request, responseType, timeoutMillis);
  }

  /**
   * Sends {@code request} once {@code requestClass} has a free connection and is not throttled.
   *
   * @param timeoutMillis how long the request may make no progress. Neither a slow transfer nor a
   *     throttle counts.
   */
  public <R extends AbstractResponse> CompletableFuture<R> sendRequest(
      Node broker,
      RequestClass requestClass,
      AbstractRequest.Builder<?> request,
      Class<R> responseType,
      int timeoutMillis) {
    return connections
        .getConnections(broker)
        .enqueueRequest(requestClass, request, timeoutMillis)
        .thenApply(responseType::cast);
  }

  /** Returns true if a connection to {@code broker} has failed since its last response. */
  public boolean isFailing(Node broker) {
    return connections.isFailing(broker);
  }

  /**
   * Declares that Kafka no longer lists {@code broker}. If it is silent too, its requests fail
   * soon, so that their retries reach the new leaders without waiting for a timeout.
   */
  public void handleDepartedBroker(Node broker) {
    execute(() -> connections.failRequestsIfSilent(broker));
  }

  /** Returns true if a response of {@code broker} in the last second had a throttle time. */
  public boolean hasRecentThrottledResponse(Node broker) {
    return connections.hasRecentThrottledResponse(broker);
  }

  /**
   * Probes the silent brokers that requests are waiting for, and returns each one's silence by its
   * address. A broker that has just answered has 0.
   */
  public Map<String, Long> pollSilenceMillis() {
    return connections.pollSilenceMillis();
  }

  /** Returns {@code HOST:PORT}, which identifies a broker across clusters, unlike its id. */
  public static String formatAddress(Node broker) {
    return broker.host() + ":" + broker.port();
  }

  /** Closes the connections soon. Requests in flight never complete. */
  @Override
  public void close() {
    isClosed = true;
    network.wakeup();
  }

  private void runLoop() {
    while (!isClosed) {
      try {
        runDueActions();
        connections.dispatchRequests();
        pollNetwork();
        connections.maybeExpireRequests();
      } catch (RuntimeException failure) {
        LOG.error("Unexpected failure on the Kafka client thread", failure);
      }
    }
    network.close();
    resolver.close();
  }

  private void pollNetwork() {
    try {
      network.poll(computePollMillis(), MonotonicTime.INSTANCE.milliseconds());
    } catch (RuntimeException failure) {
      LOG.warn("Resetting the Kafka connections after an invalid response", failure);
      connections.resetConnections(failure);
    }
  }

  private void runDueActions() {
    for (Runnable action = actions.poll(); action != null; action = actions.poll()) {
      action.run();
    }
    long nowNanos = System.nanoTime();
    while (!timers.isEmpty() && timers.element().deadlineNanos - nowNanos <= 0) {
      timers.remove().action.run();
    }
  }

  private long computePollMillis() {
    if (timers.isEmpty()) {
      return MAX_POLL_MILLIS;
    }
    long delayNanos = timers.element().deadlineNanos - System.nanoTime();
    long roundedUpMillis = NANOSECONDS.toMillis(delayNanos + MILLISECONDS.toNanos(1) - 1);
    return Math.max(0, Math.min(roundedUpMillis, MAX_POLL_MILLIS));
  }

  private static NetworkClient createNetworkClient(
      AbstractConfig config, Selector selector, HostResolver resolver, LogContext logContext) {
    String clientId = config.getString(AdminClientConfig.CLIENT_ID_CONFIG);
    return new NetworkClient(
        new ManualMetadataUpdater(),
        /* metadata= */ null,
        selector,
        clientId.isEmpty() ? "braid" : clientId,
        /* maxInFlightRequestsPerConnection= */ 1,
        /* reconnectBackoffMs= */ 0,
        /* reconnectBackoffMax= */ 0,
        /* socketSendBuffer= */ Selectable.USE_DEFAULT_BUFFER_SIZE,
        /* socketReceiveBuffer= */ Selectable.USE_DEFAULT_BUFFER_SIZE,
        // BrokerConnections limits the exchange of API versions.
        /* defaultRequestTimeoutMs= */ Integer.MAX_VALUE,
        /* connectionSetupTimeoutMs= */ REQUEST_TIMEOUT_MILLIS,
        /* connectionSetupTimeoutMaxMs= */ REQUEST_TIMEOUT_MILLIS,
        MonotonicTime.INSTANCE,
        /* discoverBrokerVersions= */ true,
        new ApiVersions(),
        /* throttleTimeSensor= */ null,
        logContext,
        resolver,
        /* clientTelemetrySender= */ null,
        /* rebootstrapTriggerMs= */ Long.MAX_VALUE,
        MetadataRecoveryStrategy.NONE,
        BootstrapConfiguration.DISABLED,
        /* metadataClusterCheckEnable= */ false);
  }
}
