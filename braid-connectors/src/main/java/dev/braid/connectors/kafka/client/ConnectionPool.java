package dev.braid.connectors.kafka.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;

/**
 * Gives each request in flight a connection of its own. A broker serves a connection's requests one
 * at a time, so on a shared connection a request would wait behind another task's long poll.
 */
final class ConnectionPool {
  private static final int MAX_CONNECTIONS_PER_BROKER = 1024;
  private static final long RECONNECT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The network client keys connections by node id, so each one is a node with a synthetic id. */
  private static final class BrokerConnections {
    final String address;
    final ArrayDeque<Node> idleConnections = new ArrayDeque<>();
    int connectionCount;
    long reconnectNanos = System.nanoTime();

    BrokerConnections(String address) {
      this.address = address;
    }
  }

  private record Request(
      BrokerConnections broker,
      Node connection,
      AbstractRequest.Builder<?> builder,
      int timeoutMillis,
      CompletableFuture<AbstractResponse> response) {}

  private final NetworkClient network;
  private final Map<String, BrokerConnections> brokersByAddress = new HashMap<>();
  private List<Request> connectingRequests = new ArrayList<>();
  private final Set<Request> sentRequests = new HashSet<>();
  private int nextConnectionId;

  ConnectionPool(NetworkClient network) {
    this.network = network;
  }

  CompletableFuture<AbstractResponse> sendRequest(
      Node node, AbstractRequest.Builder<?> builder, int timeoutMillis) {
    BrokerConnections broker =
        brokersByAddress.computeIfAbsent(node.host() + ":" + node.port(), BrokerConnections::new);
    if (System.nanoTime() - broker.reconnectNanos < 0) {
      return CompletableFuture.failedFuture(createConnectFailure(broker));
    }
    Node connection = broker.idleConnections.pollLast();
    if (connection == null) {
      if (broker.connectionCount == MAX_CONNECTIONS_PER_BROKER) {
        return CompletableFuture.failedFuture(
            new DisconnectException(
                "All %d connections to Kafka broker %s are in use"
                    .formatted(MAX_CONNECTIONS_PER_BROKER, broker.address)));
      }
      broker.connectionCount++;
      connection = new Node(nextConnectionId++, node.host(), node.port());
    }
    Request request =
        new Request(broker, connection, builder, timeoutMillis, new CompletableFuture<>());
    if (network.ready(connection, MonotonicTime.INSTANCE.milliseconds())) {
      transmitRequest(request);
    } else {
      connectingRequests.add(request);
    }
    return request.response();
  }

  /** Sends or fails the requests whose connection attempt has ended. */
  void pollConnectingRequests() {
    if (connectingRequests.isEmpty()) {
      return;
    }
    List<Request> requests = connectingRequests;
    connectingRequests = new ArrayList<>();
    for (Request request : requests) {
      if (network.isReady(request.connection(), MonotonicTime.INSTANCE.milliseconds())) {
        transmitRequest(request);
      } else if (network.connectionFailed(request.connection())) {
        Exception refusal = network.authenticationException(request.connection());
        request.broker().reconnectNanos = System.nanoTime() + RECONNECT_DELAY_NANOS;
        failRequest(request, refusal != null ? refusal : createConnectFailure(request.broker()));
      } else {
        connectingRequests.add(request);
      }
    }
  }

  /** Fails every request in progress, because a poll that throws loses its other responses. */
  void resetConnections(RuntimeException cause) {
    connectingRequests.forEach(request -> network.disconnect(request.connection().idString()));
    List<Request> requests = List.copyOf(sentRequests);
    sentRequests.clear();
    requests.forEach(request -> network.disconnect(request.connection().idString()));
    for (Request request : requests) {
      failRequest(
          request, new DisconnectException("A Kafka broker sent an invalid response", cause));
    }
  }

  private void transmitRequest(Request request) {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    try {
      network.send(
          network.newClientRequest(
              request.connection().idString(),
              request.builder(),
              nowMillis,
              /* expectResponse= */ true,
              request.timeoutMillis(),
              response -> handleResponse(request, response)),
          nowMillis);
      sentRequests.add(request);
    } catch (RuntimeException invalidRequest) {
      failRequest(request, invalidRequest);
    }
  }

  private void handleResponse(Request request, ClientResponse response) {
    if (!sentRequests.remove(request)) {
      return;
    }
    if (response.hasResponse()) {
      request.broker().idleConnections.addLast(request.connection());
      request.response().complete(response.responseBody());
    } else if (response.versionMismatch() != null) {
      failRequest(request, response.versionMismatch());
    } else if (response.wasTimedOut()) {
      failRequest(
          request,
          new TimeoutException(
              "Kafka broker %s did not answer a %s request within %d ms"
                  .formatted(
                      request.broker().address,
                      request.builder().apiKey(),
                      request.timeoutMillis())));
    } else {
      failRequest(
          request,
          new DisconnectException(
              "Kafka broker " + request.broker().address + " closed the connection"));
    }
  }

  private static void failRequest(Request request, Exception failure) {
    request.broker().idleConnections.addFirst(request.connection());
    request.response().completeExceptionally(failure);
  }

  private static DisconnectException createConnectFailure(BrokerConnections broker) {
    return new DisconnectException("Cannot connect to Kafka broker " + broker.address);
  }
}
