package dev.braid.server.node;

import dev.braid.core.placement.ClusterState;
import java.util.Set;
import java.util.stream.Collectors;

/** Caches the addresses of a cluster state's worker sessions, for one thread. */
final class WorkerAddresses {
  private ClusterState cachedState = ClusterState.EMPTY;
  private Set<String> addresses = Set.of();

  boolean containsAddress(ClusterState state, String address) {
    boolean isCurrent = state.sharesSessionsWith(cachedState);
    cachedState = state;
    if (!isCurrent) {
      addresses =
          state.getSessions().stream()
              .map(session -> session.getNode().address())
              .collect(Collectors.toSet());
    }
    return addresses.contains(address);
  }
}
