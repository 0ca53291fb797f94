package dev.braid.server.node;

import dev.braid.core.placement.ClusterState;
import java.util.Set;
import java.util.stream.Collectors;

/** Caches the addresses of a cluster state's worker sessions, for one thread. */
final class WorkerAddresses {
  private long stateVersion;
  private Set<String> addresses = Set.of();

  boolean containsAddress(ClusterState state, String address) {
    if (state.getVersion() != stateVersion) {
      stateVersion = state.getVersion();
      addresses =
          state.getSessions().stream()
              .map(session -> session.getNode().address())
              .collect(Collectors.toSet());
    }
    return addresses.contains(address);
  }
}
