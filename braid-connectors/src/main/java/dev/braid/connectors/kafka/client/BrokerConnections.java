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
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.jspecify.annotations.Nullable;

/**
 * The connections to one broker, and the requests that wait for one. A connection carries one
 * request at a time, of any {@link RequestClass}. Connections are opened on demand, and if the
 * broker refuses one, the requests share those that it has accepted.
 *
 * <p>A broker may limit the rate at which it accepts connections, and counts those that were closed
 * in its queue. So a silent broker's connections stay open, and it gets one new one at a time. See
 * journal/kafka-connections.md.
 */
final class BrokerConnections {
  static final long MAX_IDLE_MILLIS = 300_000;
  private static final long MIN_RECONNECT_DELAY_MILLIS = 250;

  /** Covers the broker's accept queue, TLS, SASL and the exchange of API versions. */
  private static final long MIN_HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** Each of those two doubles at most this often, with consecutive failures. */
  private static final int MAX_DOUBLING_COUNT = 2;

  /** How long a connection stays open after its request's timeout, while the broker is silent. */
  private static final long LATE_RESPONSE_TIMEOUT_MILLIS = 60_000;

  /** The longest throttle of a request quota, with a broker's default settings. */
  private static final long RECENT_THROTTLE_MILLIS = 1000;

  /** Exceeds a long poll, so a running broker answers one of its requests within this time. */
  private static final long MIN_SILENCE_MILLIS = 1000;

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
    long handshakeTimeoutMillis;

    /** While the response to a request that has timed out is due: when to close the connection. */
    long closeMillis;

    Connection(Node node, CompletableFuture<List<InetAddress>> lookup) {
      this.node = node;
      this.lookup = lookup;
    }

    boolean hasHandshakeTimedOut(long nowMillis) {
      return nowMillis - progressMillis > handshakeTimeoutMillis;
    }
  }

  private final NetworkClient network;
  private final ProgressSelector selector;
  private final AddressResolver resolver;
  private final ClientThread thread;
  private final String address;
  private final Supplier<Node> nodeFactory;
  private final List<Connection> connections = new ArrayList<>();

  /** The connections that await the response to a request that has timed out. */
  private final List<Connection> stalledConnections = new ArrayList<>();

  private final Set<Request> queuedRequests = new LinkedHashSet<>();
  private final Map<RequestClass, ClassState> classStates = new EnumMap<>(RequestClass.class);
  private final Set<InetAddress> failedIpAddresses = new HashSet<>();
  private final BrokerSilence silence = new BrokerSilence();
  private long reconnectMillis;

  // These count the rounds of failures since a connection was last established.
  private int connectFailureCount;
  private int handshakeTimeoutCount;

  private long lastSubmissionMillis;
  private long lastResponseMillis = getNowMillis();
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
    CompletableFuture<AbstractResponse> response = addToQueue(requestClass, builder, timeoutMillis);
    if (requestClass == RequestClass.METADATA || requestClass == RequestClass.CONTROLLER) {
      Futures.handleOutcome(
          response, answer -> {}, failure -> silence.recordLookupFailure(getNowMillis()));
    } else {
      silence.recordRequestStart();
      Futures.handleOutcome(
          response,
          answer -> silence.recordRequestEnd(/* hasFailed= */ false, getNowMillis()),
          failure -> silence.recordRequestEnd(/* hasFailed= */ true, getNowMillis()));
    }
    return response;
  }

  /** See {@link BrokerSilence#pollSilenceMillis}. */
  OptionalLong pollSilenceMillis() {
    return silence.pollSilenceMillis(getNowMillis(), this::sendProbe);
  }

  private void sendProbe() {
    Futures.ignoreOutcome(
        addToQueue(
            RequestClass.METADATA,
            new MetadataRequest.Builder(List.of(), /* allowAutoTopicCreation= */ false),
            ClientThread.REQUEST_TIMEOUT_MILLIS));
  }

  private CompletableFuture<AbstractResponse> addToQueue(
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
        && stalledConnections.isEmpty()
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
    long requiredCount = 0;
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
        requiredCount++;
      } else {
        requests.remove();
        transmitRequest(idleConnections.remove(), request, nowMillis);
      }
    }
    if (nowMillis >= reconnectMillis) {
      if (lastFailure != null || connectFailureCount > 0) {
        requiredCount = Math.min(requiredCount, 1);
      }
      long openingCount = connections.stream().filter(open -> !open.isEstablished).count();
      for (; openingCount < requiredCount; openingCount++) {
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
      if (transferredBytes != connection.transferredBytes
          || selector.getAdmission().getWaitingConnections().contains(connection.node.idString())) {
        connection.transferredBytes = transferredBytes;
        connection.progressMillis = nowMillis;
        // The first bytes only enter the socket's buffer, which says nothing about the broker.
        if (connection.hasStartedTransfer) {
          getClassState(request).progressMillis = nowMillis;
        }
        connection.hasStartedTransfer = true;
      } else if (nowMillis - connection.progressMillis > request.timeoutMillis()) {
        abandonRequest(connection, createTimeoutFailure(request));
      }
    }
    for (Connection connection : List.copyOf(stalledConnections)) {
      if (nowMillis >= connection.closeMillis) {
        closeConnection(connection);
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

  /** Fails all requests before their timeouts, unless the broker has just answered one. */
  void failRequestsIfSilent() {
    if (getNowMillis() - lastResponseMillis < MIN_SILENCE_MILLIS) {
      return;
    }
    Exception failure =
        new TimeoutException("Kafka broker " + address + " is silent, and has left the cluster");
    connections.stream()
        .filter(connection -> connection.request != null)
        .toList()
        .forEach(connection -> abandonRequest(connection, failure));
    queuedRequests.forEach(request -> failRequest(request, failure));
    queuedRequests.clear();
  }

  /** Closes all connections, and fails the requests in flight. */
  void abortConnections(Exception failure) {
    List.copyOf(connections).forEach(connection -> abortConnection(connection, failure));
    List.copyOf(stalledConnections).forEach(this::closeConnection);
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
        if (!connection.isEstablished) {
          connection.isEstablished = true;
          connectFailureCount = 0;
          handshakeTimeoutCount = 0;
        }
        idleConnections.add(connection);
      } else if (connection.isEstablished) {
        if (network.connectionFailed(connection.node)) {
          closeConnection(connection);
        }
      } else if (network.connectionFailed(connection.node)
          || (connection.lookup.isDone() && connection.lookup.join().isEmpty())
          || connection.hasHandshakeTimedOut(nowMillis)) {
        Exception refusal = network.authenticationException(connection.node);
        if (nowMillis >= reconnectMillis) {
          reconnectMillis =
              nowMillis + computeBackoffMillis(MIN_RECONNECT_DELAY_MILLIS, connectFailureCount++);
          handshakeTimeoutCount += connection.hasHandshakeTimedOut(nowMillis) ? 1 : 0;
        }
        abortConnection(
            connection,
            refusal != null
                ? refusal
                : new DisconnectException("Cannot connect to Kafka broker " + address));
      }
    }
    return idleConnections;
  }

  /** Adds up to half as jitter, so that the workers do not reconnect together. */
  private static long computeBackoffMillis(long minMillis, int failureCount) {
    long millis = minMillis << Math.min(failureCount, MAX_DOUBLING_COUNT);
    return millis + ThreadLocalRandom.current().nextLong(millis / 2);
  }

  private void openConnection() {
    Node node = nodeFactory.get();
    Connection connection = new Connection(node, resolver.lookUpHost(node.host()));
    connection.handshakeTimeoutMillis =
        computeBackoffMillis(MIN_HANDSHAKE_TIMEOUT_MILLIS, handshakeTimeoutCount);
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
    // A live fetch carries the partitions of all jobs.
    selector
        .getAdmission()
        .setUrgent(connection.node.idString(), request.requestClass() == RequestClass.LIVE_FETCH);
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
    if (response.hasResponse()) {
      lastResponseMillis = response.receivedTimeMs();
      silence.recordResponse(response.responseBody().throttleTimeMs(), response.receivedTimeMs());
      // The broker runs, so a connection that stays silent has a fault of its own.
      long closeMillis = response.receivedTimeMs() + ClientThread.REQUEST_TIMEOUT_MILLIS;
      for (Connection stalled : stalledConnections) {
        stalled.closeMillis = Math.min(stalled.closeMillis, closeMillis);
      }
    }
    Request request = connection.request;
    if (request == null) {
      handleLateResponse(connection, response);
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

  /** Discards the response, and makes its connection available again. */
  private void handleLateResponse(Connection connection, ClientResponse response) {
    if (!stalledConnections.remove(connection)) {
      return;
    }
    if (response.hasResponse()) {
      connections.add(connection);
    } else {
      closeConnection(connection);
    }
  }

  /** Fails the connection's request, and keeps the connection open for its response. */
  private void abandonRequest(Connection connection, Exception failure) {
    detachRequest(connection, failure);
    connections.remove(connection);
    connection.closeMillis = getNowMillis() + LATE_RESPONSE_TIMEOUT_MILLIS;
    stalledConnections.add(connection);
  }

  private void abortConnection(Connection connection, Exception failure) {
    closeConnection(connection);
    detachRequest(connection, failure);
  }

  /** Records {@code failure}, and fails the connection's request if it has one. */
  private void detachRequest(Connection connection, Exception failure) {
    lastFailure = failure;
    if (connection.ipAddress != null) {
      failedIpAddresses.add(connection.ipAddress);
    }
    Request request = connection.request;
    if (request != null) {
      connection.request = null;
      getClassState(request).inFlightCount--;
      failRequest(request, failure);
    }
  }

  private void closeConnection(Connection connection) {
    connections.remove(connection);
    stalledConnections.remove(connection);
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
