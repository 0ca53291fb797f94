package dev.braid.server.runtime;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Selects the connection that a full port closes for a new one, so that no client can lock out
 * another. A connection belongs to one category and one client. It is thread-safe.
 *
 * @param <C> the type of a connection
 */
final class EvictionOrder<C> {
  /** The category of a connection whose client has ended its output, and has usually gone. */
  static final Object HALF_CLOSED = "half-closed";

  static final Object UNAUTHENTICATED = "unauthenticated";

  private record Membership(Object category, Object client) {}

  /** For each category and client, the connections. The least recently used one comes first. */
  private final Map<Object, Map<Object, Set<C>>> connectionsByCategory = new HashMap<>();

  private final Map<Object, Integer> countsByCategory = new HashMap<>();
  private final Map<C, Membership> memberships = new HashMap<>();

  /** Adds {@code connection}, which becomes the most recently used one of {@code client}. */
  synchronized void addConnection(C connection, Object category, Object client) {
    removeConnection(connection);
    memberships.put(connection, new Membership(category, client));
    countsByCategory.merge(category, 1, Integer::sum);
    connectionsByCategory
        .computeIfAbsent(category, absent -> new HashMap<>())
        .computeIfAbsent(client, absent -> new LinkedHashSet<>())
        .add(connection);
  }

  /** Records a use of {@code connection}, unless it is absent. */
  synchronized void moveConnection(C connection, Object category) {
    Membership membership = memberships.get(connection);
    if (membership != null) {
      addConnection(connection, category, membership.client());
    }
  }

  synchronized void removeConnection(C connection) {
    Membership membership = memberships.remove(connection);
    if (membership != null) {
      countsByCategory.merge(membership.category(), -1, Integer::sum);
      getClients(membership.category())
          .computeIfPresent(
              membership.client(),
              (client, connections) ->
                  connections.remove(connection) && connections.isEmpty() ? null : connections);
    }
  }

  /**
   * Removes and returns the least recently used connection of the client that has the most in the
   * selected category, or null if there is none.
   *
   * @param handshakeCount how many unauthenticated connections are spared while others can go
   */
  synchronized @Nullable C pollConnection(int handshakeCount) {
    Collection<Set<C>> clients = getClients(selectCategory(handshakeCount)).values();
    C connection =
        clients.stream()
            .max(Comparator.comparingInt(Set::size))
            .map(connections -> connections.iterator().next())
            .orElse(null);
    if (connection != null) {
      removeConnection(connection);
    }
    return connection;
  }

  private Object selectCategory(int handshakeCount) {
    if (getCount(HALF_CLOSED) > 0) {
      return HALF_CLOSED;
    }
    return getCount(UNAUTHENTICATED) > handshakeCount
        ? UNAUTHENTICATED
        : countsByCategory.keySet().stream()
            .max(Comparator.comparingInt(this::getCount))
            .orElse(UNAUTHENTICATED);
  }

  private int getCount(Object category) {
    return countsByCategory.getOrDefault(category, 0);
  }

  private Map<Object, Set<C>> getClients(Object category) {
    return connectionsByCategory.computeIfAbsent(category, absent -> new HashMap<>());
  }
}
