package dev.braid.connectors.kafka.client;

import java.net.InetAddress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one broker, and the requests that wait for one. A connection carries one
 * request at a time, of any {@link RequestClass}. Connections are opened on demand, and if the
 * broker refuses one, the requests share those that it has accepted.
 */
final class BrokerConnections {
  static final long MAX_IDLE_MILLIS = 300_000;
  private static final long RECONNECT_DELAY_MILLIS = 500;

  /** The network client has no timeout for the TLS and SASL handshakes. */
  private static final long HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** The longest throttle of a request quota, with a broker's default settings. */
  private static final long RECENT_THROTTLE_MILLIS = 1000;

  private record Request(
      RequestClass requestClass,
      AbstractRequest.Builder<?> builder,
      int timeoutMillis,
      long submissionMillis,
      CompletableFuture<AbstractResponse> response) {}

  private static final class ClassState {
    int inFlightCount;
    int connectingCount;
    long progressMillis;
    long throttleEndMillis;
  }

  private static final class Connection {
    final Node node;
    final CompletableFuture<List<InetAddress>> lookup;

    /** Null until {@link #lookup} has completed. */
    @Nullable InetAddress ipAddress;

    boolean isEstablished;
    @Nullable Request request;
    boolean hasStartedTransfer;
    long transferredBytes;
    long progressMillis = getNowMillis();

    Connection(Node node, CompletableFuture<List<InetAddress>> lookup) {
      this.node = node;
      this.lookup = lookup;
    }
  }

  private final NetworkClient network;
  private final ProgressSelector selector;
  private final AddressResolver resolver;
  private final ClientThread thread;
  private final String address;
  private final Supplier<Node> nodeFactory;
  private final List<Connection> connections = new ArrayList<>();
  private final Set<Request> queuedRequests = new LinkedHashSet<>();
  private final Map<RequestClass, ClassState> classStates = new EnumMap<>(RequestClass.class);
  private final Set<InetAddress> failedIpAddresses = new HashSet<>();
  private long reconnectMillis;
  private long lastSubmissionMillis;
  private long throttledResponseMillis = Long.MIN_VALUE;

  /** Why the broker was last unreachable, or null if it has answered since. */
  private @Nullable Exception lastFailure;

  BrokerConnections(
      NetworkClient network,
      ProgressSelector selector,
      AddressResolver resolver,
      ClientThread thread,
      String address,
      Supplier<Node> nodeFactory) {
    this.network = network;
    this.selector = selector;
    this.resolver = resolver;
    this.thread = thread;
    this.address = address;
    this.nodeFactory = nodeFactory;
  }

  CompletableFuture<AbstractResponse> enqueueRequest(
      RequestClass requestClass, AbstractRequest.Builder<?> builder, int timeoutMillis) {
    lastSubmissionMillis = getNowMillis();
    Request request =
        new Request(
            requestClass, builder, timeoutMillis, lastSubmissionMillis, new CompletableFuture<>());
    queuedRequests.add(request);
    return request.response();
  }

  boolean isFailing() {
    return lastFailure != null;
  }

  boolean hasRecentThrottledResponse() {
    return throttledResponseMillis >= getNowMillis() - RECENT_THROTTLE_MILLIS;
  }

  boolean isUnused() {
    return connections.isEmpty()
        && queuedRequests.isEmpty()
        && getNowMillis() - lastSubmissionMillis > MAX_IDLE_MILLIS;
  }

  /**
   * Sends the queued requests that their class admits, and opens the connections that they lack.
   */
  void dispatchRequests() {
    if (queuedRequests.isEmpty()) {
      return;
    }
    long nowMillis = getNowMillis();
    ArrayDeque<Connection> idleConnections = pollConnections(nowMillis);
    classStates.values().forEach(state -> state.connectingCount = 0);
    long missingCount = -connections.stream().filter(open -> !open.isEstablished).count();
    for (Iterator<Request> requests = queuedRequests.iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      ClassState state = getClassState(request);
      if (nowMillis < state.throttleEndMillis
          || state.inFlightCount + state.connectingCount
              >= request.requestClass().getMaxConnectionCount()) {
        continue;
      }
      if (idleConnections.isEmpty()) {
        state.connectingCount++;
        missingCount++;
      } else {
        requests.remove();
        transmitRequest(idleConnections.remove(), request, nowMillis);
      }
    }
    if (nowMillis >= reconnectMillis) {
      for (; missingCount > 0; missingCount--) {
        openConnection();
      }
    } else if (connections.isEmpty() && lastFailure != null) {
      for (Request request : queuedRequests) {
        failRequest(request, lastFailure);
      }
      queuedRequests.clear();
    }
  }

  /**
   * Fails the requests that have made no progress for their timeout. A queued request makes
   * progress while its class does, and while its class is throttled.
   */
  void expireRequests() {
    long nowMillis = getNowMillis();
    pollConnections(nowMillis);
    for (Connection connection : List.copyOf(connections)) {
      Request request = connection.request;
      if (request == null) {
        continue;
      }
      long transferredBytes = selector.countTransferredBytes(connection.node.idString());
      if (transferredBytes != connection.transferredBytes) {
        connection.transferredBytes = transferredBytes;
        connection.progressMillis = nowMillis;
        // The first bytes only enter the socket's buffer, which says nothing about the broker.
        if (connection.hasStartedTransfer) {
          getClassState(request).progressMillis = nowMillis;
        }
        connection.hasStartedTransfer = true;
      } else if (nowMillis - connection.progressMillis > request.timeoutMillis()) {
        abortConnection(connection, createTimeoutFailure(request));
      }
    }
    for (Iterator<Request> requests = queuedRequests.iterator(); requests.hasNext(); ) {
      Request request = requests.next();
      ClassState state = getClassState(request);
      long progressMillis = Math.max(state.progressMillis, state.throttleEndMillis);
      if (nowMillis - Math.max(request.submissionMillis(), progressMillis)
          > request.timeoutMillis()) {
        requests.remove();
        failRequest(request, createTimeoutFailure(request));
      }
    }
  }

  /** Closes all connections, and fails the requests in flight. */
  void abortConnections(Exception failure) {
    List.copyOf(connections).forEach(connection -> abortConnection(connection, failure));
  }

  /** Removes the connections that have closed or failed to open, and returns the idle ones. */
  private ArrayDeque<Connection> pollConnections(long nowMillis) {
    ArrayDeque<Connection> idleConnections = new ArrayDeque<>();
    for (Connection connection : List.copyOf(connections)) {
      if (connection.request != null) {
        continue;
      }
      if (connection.ipAddress == null && connection.lookup.isDone()) {
        connectSocket(connection, nowMillis);
      }
      if (network.isReady(connection.node, nowMillis)) {
        connection.isEstablished = true;
        idleConnections.add(connection);
      } else if (connection.isEstablished) {
        if (network.connectionFailed(connection.node)) {
          closeConnection(connection);
        }
      } else if (network.connectionFailed(connection.node)
          || (connection.lookup.isDone() && connection.lookup.join().isEmpty())
          || nowMillis - connection.progressMillis > HANDSHAKE_TIMEOUT_MILLIS) {
        Exception refusal = network.authenticationException(connection.node);
        reconnectMillis = nowMillis + RECONNECT_DELAY_MILLIS;
        abortConnection(
            connection,
            refusal != null
                ? refusal
                : new DisconnectException("Cannot connect to Kafka broker " + address));
      }
    }
    return idleConnections;
  }

  private void openConnection() {
    Node node = nodeFactory.get();
    Connection connection = new Connection(node, resolver.lookUpHost(node.host()));
    connections.add(connection);
    Futures.ignoreOutcome(
        connection.lookup.thenRunAsync(() -> pollConnections(getNowMillis()), thread));
  }

  /** Uses the host's first address that has not failed, and starts over once all have. */
  private void connectSocket(Connection connection, long nowMillis) {
    List<InetAddress> candidates = connection.lookup.join();
    failedIpAddresses.retainAll(candidates);
    if (failedIpAddresses.containsAll(candidates)) {
      failedIpAddresses.clear();
    }
    for (InetAddress candidate : candidates) {
      if (!failedIpAddresses.contains(candidate)) {
        connection.ipAddress = candidate;
        connection.progressMillis = nowMillis;
        resolver.setNextAddress(candidate);
        network.ready(connection.node, nowMillis);
        return;
      }
    }
  }

  private void transmitRequest(Connection connection, Request request, long nowMillis) {
    connection.request = request;
    connection.progressMillis = nowMillis;
    connection.hasStartedTransfer = false;
    getClassState(request).inFlightCount++;
    try {
      network.send(
          network.newClientRequest(
              connection.node.idString(),
              request.builder(),
              nowMillis,
              /* expectResponse= */ true,
              /* requestTimeoutMs= */ Integer.MAX_VALUE,
              response -> handleResponse(connection, response)),
          nowMillis);
    } catch (RuntimeException invalidRequest) {
      abortConnection(connection, invalidRequest);
    }
  }

  private void handleResponse(Connection connection, ClientResponse response) {
    Request request = connection.request;
    if (request == null) {
      return;
    }
    if (!response.hasResponse()) {
      abortConnection(
          connection,
          response.versionMismatch() != null
              ? response.versionMismatch()
              : new DisconnectException("Kafka broker " + address + " closed the connection"));
      return;
    }
    lastFailure = null;
    connection.request = null;
    ClassState state = getClassState(request);
    state.inFlightCount--;
    state.progressMillis = response.receivedTimeMs();
    int throttleMillis = response.responseBody().throttleTimeMs();
    if (throttleMillis > 0) {
      throttledResponseMillis = response.receivedTimeMs();
      state.throttleEndMillis =
          Math.max(state.throttleEndMillis, response.receivedTimeMs() + throttleMillis);
      thread.scheduleAction(TimeUnit.MILLISECONDS.toNanos(throttleMillis), this::dispatchRequests);
    }
    request.response().complete(response.responseBody());
  }

  private void abortConnection(Connection connection, Exception failure) {
    lastFailure = failure;
    if (connection.ipAddress != null) {
      failedIpAddresses.add(connection.ipAddress);
    }
    closeConnection(connection);
    Request request = connection.request;
    if (request != null) {
      connection.request = null;
      getClassState(request).inFlightCount--;
      failRequest(request, failure);
    }
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    network.close(connection.node.idString());
  }

  /** Defers the failure, because its handlers may enqueue requests during an iteration. */
  private void failRequest(Request request, Exception failure) {
    thread.execute(() -> request.response().completeExceptionally(failure));
  }

  private ClassState getClassState(Request request) {
    return classStates.computeIfAbsent(request.requestClass(), unused -> new ClassState());
  }

  private TimeoutException createTimeoutFailure(Request request) {
    return new TimeoutException(
        "A %s request to Kafka broker %s made no progress for %d ms"
            .formatted(request.builder().apiKey(), address, request.timeoutMillis()));
  }

  private static long getNowMillis() {
    return MonotonicTime.INSTANCE.milliseconds();
  }
}
