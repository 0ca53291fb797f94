package dev.braid.core.read;

import dev.braid.core.job.Endpoint;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Selects the {@link ReadRelay} for one event loop's reads of one view.
 *
 * <p>Direct reads would connect every pair of workers. The workers of the view's sources have a
 * connection to each worker with an owner anyway, so a large cluster reads through them. See
 * journal/read-relays.md.
 */
final class RelaySelector {
  /** The workers of the first owners make up for missing source workers. */
  private static final int MIN_RELAY_WORKER_COUNT = 3;

  private final List<Endpoint> relays = new ArrayList<>();
  private final Set<String> relayAddresses = new HashSet<>();
  private final String ownAddress;
  private @Nullable Endpoint preferredRelay;

  /** All reads are direct until {@link #updateRelays}. */
  RelaySelector(String ownAddress) {
    this.ownAddress = ownAddress;
  }

  /** Takes the relays from {@code job}, and keeps the preferred one if it is still among them. */
  void updateRelays(JobPlacement job, int view, int maxDirectWorkerCount, RandomGenerator random) {
    relays.clear();
    relayAddresses.clear();
    if (job.countWorkers() > maxDirectWorkerCount) {
      collectRelays(job, view);
    }
    if (relayAddresses.size() < MIN_RELAY_WORKER_COUNT || relayAddresses.contains(ownAddress)) {
      relays.clear();
      preferredRelay = null;
    } else if (!relays.contains(preferredRelay)) {
      preferredRelay = relays.get(random.nextInt(relays.size()));
    }
  }

  /** Returns the preferred relay, or null if messages go directly to {@code destination}. */
  @Nullable Endpoint findRelay(Endpoint destination) {
    return preferredRelay == null
            || relayAddresses.contains(destination.address())
            || ownAddress.equals(destination.address())
        ? null
        : preferredRelay;
  }

  /**
   * Returns a relay on another worker than {@code excluded}. Consecutive values of {@code attempt}
   * select all of them in turn. {@link #findRelay} must have returned a relay.
   */
  Endpoint selectAlternative(Endpoint excluded, long attempt) {
    int excludedIndex = 0;
    while (excludedIndex < relays.size()
        && !relays.get(excludedIndex).address().equals(excluded.address())) {
      excludedIndex++;
    }
    int distance = 1 + Math.floorMod(attempt, relays.size() - 1);
    return relays.get((excludedIndex + distance) % relays.size());
  }

  void preferRelay(Endpoint relay) {
    if (relays.contains(relay)) {
      preferredRelay = relay;
    }
  }

  private void collectRelays(JobPlacement job, int view) {
    JobTopology topology = job.getTopology();
    for (int position = 0; position < topology.countSources(); position++) {
      // The offset spreads the readers over the event loops of each source worker.
      int source = Math.floorMod((long) ownAddress.hashCode() + position, topology.countSources());
      addRelay(job.getEndpoint(TaskId.ofSource(topology.findGroup(view), source)));
    }
    int ownerCount = topology.parallelism().aggregateCount();
    for (int owner = 0;
        owner < ownerCount && relayAddresses.size() < MIN_RELAY_WORKER_COUNT;
        owner++) {
      addRelay(job.getEndpoint(new TaskId(TaskKind.AGGREGATE, view, owner)));
    }
  }

  /** Each worker has one entry, so that consecutive attempts use different workers. */
  private void addRelay(@Nullable Endpoint endpoint) {
    if (endpoint != null && relayAddresses.add(endpoint.address())) {
      relays.add(endpoint);
    }
  }
}
