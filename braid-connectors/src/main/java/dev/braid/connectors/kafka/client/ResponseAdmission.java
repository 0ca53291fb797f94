package dev.braid.connectors.kafka.client;

import dev.braid.base.memory.MemoryPool;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides when a large response may be allocated. Kafka sends a whole batch whatever a fetch's
 * limit, so no reservation covers it. A response waits in its socket while the memory for fetches
 * is far beyond its limit. For the client thread only.
 */
final class ResponseAdmission {
  private static final int MAX_SMALL_RESPONSE_BYTES = 2 << 20;

  /**
   * Responses within their reservations stay below this multiple of the limit, although those in
   * transit count twice.
   */
  private static final int LIMIT_FACTOR = 2;

  /** Paused readers may hold the memory until a waiting response has arrived. */
  private static final long MAX_BLOCKED_MILLIS = 1000;

  private final Map<String, Integer> waitingBytesByConnection = new LinkedHashMap<>();
  private final Map<String, Integer> admittedBytesByConnection = new HashMap<>();
  private final Set<String> urgentConnections = new HashSet<>();
  private MemoryPool pool = new MemoryPool(Long.MAX_VALUE / LIMIT_FACTOR);
  private Runnable onShortage = () -> {};
  private long blockedSinceMillis;

  /** {@code onShortage} frees the part of {@code pool} that idle readers hold. */
  void setMemory(MemoryPool pool, Runnable onShortage) {
    this.pool = pool;
    this.onShortage = onShortage;
  }

  /** The response of an urgent request precedes the other waiting ones. */
  void setUrgent(String connectionId, boolean isUrgent) {
    if (isUrgent) {
      urgentConnections.add(connectionId);
    } else {
      urgentConnections.remove(connectionId);
    }
  }

  /** Returns whether the connection may allocate its response, which otherwise waits. */
  boolean tryAdmitResponse(String connectionId, int sizeBytes, long nowMillis) {
    if (sizeBytes <= MAX_SMALL_RESPONSE_BYTES
        || admittedBytesByConnection.containsKey(connectionId)) {
      return true;
    }
    if (waitingBytesByConnection.isEmpty()) {
      blockedSinceMillis = nowMillis;
      if (hasRoom()) {
        admittedBytesByConnection.put(connectionId, sizeBytes);
        return true;
      }
    }
    waitingBytesByConnection.put(connectionId, sizeBytes);
    return false;
  }

  /** Returns the connections whose waiting responses may now be allocated. */
  List<String> admitWaitingResponses(long nowMillis) {
    List<String> connectionIds = new ArrayList<>(0);
    while (!waitingBytesByConnection.isEmpty() && (hasRoom() || tryEndBlockage(nowMillis))) {
      Set<String> waiting = waitingBytesByConnection.keySet();
      String connectionId =
          Stream.concat(waiting.stream().filter(urgentConnections::contains), waiting.stream())
              .findFirst()
              .orElseThrow();
      admittedBytesByConnection.put(connectionId, waitingBytesByConnection.remove(connectionId));
      connectionIds.add(connectionId);
      blockedSinceMillis = nowMillis;
    }
    return connectionIds;
  }

  /** Returns a live view. */
  Set<String> getWaitingConnections() {
    return waitingBytesByConnection.keySet();
  }

  /** Declares that the connection has closed, or that its response has reached its reader. */
  void removeResponse(String connectionId) {
    waitingBytesByConnection.remove(connectionId);
    admittedBytesByConnection.remove(connectionId);
    urgentConnections.remove(connectionId);
  }

  private boolean tryEndBlockage(long nowMillis) {
    if (nowMillis - blockedSinceMillis < MAX_BLOCKED_MILLIS
        || sumAdmittedBytes() >= pool.getLimitBytes()) {
      return false;
    }
    onShortage.run();
    return true;
  }

  private boolean hasRoom() {
    return pool.getUsedBytes() + sumAdmittedBytes() < LIMIT_FACTOR * pool.getLimitBytes();
  }

  private long sumAdmittedBytes() {
    return admittedBytesByConnection.values().stream().mapToLong(Integer::longValue).sum();
  }
}
