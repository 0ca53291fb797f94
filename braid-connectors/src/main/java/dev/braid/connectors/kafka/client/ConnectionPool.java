package dev.braid.connectors.kafka.client;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.DisconnectException;

/** The {@link BrokerConnections} of every address that is in use. */
final class ConnectionPool {
  private static final long EXPIRY_INTERVAL_MILLIS = 100;

  private final NetworkClient network;
  private final ProgressSelector selector;
  private final AddressResolver resolver;
  private final ClientThread thread;
  private final Map<String, BrokerConnections> brokersByAddress = new HashMap<>();
  private int nextConnectionId;
  private long nextExpiryMillis;

  ConnectionPool(
      NetworkClient network,
      ProgressSelector selector,
      AddressResolver resolver,
      ClientThread thread) {
    this.network = network;
    this.selector = selector;
    this.resolver = resolver;
    this.thread = thread;
  }

  BrokerConnections getConnections(Node broker) {
    return brokersByAddress.computeIfAbsent(
        ClientThread.formatAddress(broker),
        address ->
            new BrokerConnections(
                network, selector, resolver, thread, address, () -> createNode(broker)));
  }

  boolean isFailing(Node broker) {
    BrokerConnections connections = brokersByAddress.get(ClientThread.formatAddress(broker));
    return connections != null && connections.isFailing();
  }

  void failRequestsIfSilent(Node broker) {
    BrokerConnections connections = brokersByAddress.get(ClientThread.formatAddress(broker));
    if (connections != null) {
      connections.failRequestsIfSilent();
    }
  }

  boolean hasRecentThrottledResponse(Node broker) {
    BrokerConnections connections = brokersByAddress.get(ClientThread.formatAddress(broker));
    return connections != null && connections.hasRecentThrottledResponse();
  }

  Map<String, Long> pollSilenceMillis() {
    Map<String, Long> silences = new HashMap<>();
    brokersByAddress.forEach(
        (address, connections) ->
            connections.pollSilenceMillis().ifPresent(millis -> silences.put(address, millis)));
    return silences;
  }

  void dispatchRequests() {
    brokersByAddress.values().forEach(BrokerConnections::dispatchRequests);
  }

  /** Call it directly after a poll, so that a pause of this thread is not taken for a timeout. */
  void maybeExpireRequests() {
    long nowMillis = MonotonicTime.INSTANCE.milliseconds();
    if (nowMillis >= nextExpiryMillis) {
      nextExpiryMillis = nowMillis + EXPIRY_INTERVAL_MILLIS;
      brokersByAddress.values().forEach(BrokerConnections::expireRequests);
      brokersByAddress.values().removeIf(BrokerConnections::isUnused);
    }
  }

  /** Fails every request in flight, because a poll that throws loses its other responses. */
  void resetConnections(RuntimeException cause) {
    Exception failure = new DisconnectException("A Kafka broker sent an invalid response", cause);
    brokersByAddress.values().forEach(connections -> connections.abortConnections(failure));
  }

  /** The network client keys connections by node id, so each one is a node with a synthetic id. */
  private Node createNode(Node broker) {
    return new Node(nextConnectionId++ & Integer.MAX_VALUE, broker.host(), broker.port());
  }
}
