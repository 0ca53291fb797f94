package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage.StateCopy;
import dev.braid.core.control.ControlMessage.StateCopyRequest;
import dev.braid.core.control.Messenger;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateChange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Gets the state from all other coordinators, for a process that has restarted and cannot read the
 * store (R12). It asks only once its predecessor's statuses have expired. Any majority that counted
 * one of those includes a peer, which knew the same by then. See specs/restart.pml.
 */
public final class StateCopier {
  private static final int DRIFT_MARGIN_PERCENT = 10;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long COPY_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Clock clock;
  private final StatusClock statusClock;
  private final Messenger messenger;
  private final NodeInfo node;
  private final ProcessIdentity identity;
  private final long firstRequestNanos;
  private final Map<String, Long> nextRequestNanosByAddress = new HashMap<>();
  private final Map<String, StateCopy> copiesByAddress = new HashMap<>();

  public StateCopier(
      ControlEnvironment environment,
      StatusClock statusClock,
      Messenger messenger,
      NodeInfo node,
      ProcessIdentity identity) {
    clock = environment.clock();
    this.statusClock = statusClock;
    this.messenger = messenger;
    this.node = node;
    this.identity = identity;
    firstRequestNanos =
        clock.getNanos()
            + environment.settings().getStatusLifetimeNanos() / 100 * (100 + DRIFT_MARGIN_PERCENT);
  }

  /** Call it for each status from {@code peerAddress}. */
  public void maybeRequestCopy(String peerAddress) {
    removeExpiredCopies();
    if (!copiesByAddress.containsKey(peerAddress)
        && clock.getNanos()
            >= nextRequestNanosByAddress.getOrDefault(peerAddress, firstRequestNanos)) {
      nextRequestNanosByAddress.put(peerAddress, clock.getNanos() + RETRY_DELAY_NANOS);
      messenger.sendMessage(peerAddress, new StateCopyRequest(statusClock.createStamp()));
    }
  }

  /** Returns the newest snapshot, once all peers have sent one with the same generations. */
  public Optional<StateChange> recordCopy(String peerAddress, StateCopy copy) {
    copiesByAddress.put(peerAddress, copy);
    removeExpiredCopies();
    StateChange snapshot = copy.snapshot();
    List<StateChange> peerSnapshots =
        snapshot.coordinators().stream()
            .filter(record -> !isOwnRecord(record))
            .flatMap(record -> Stream.ofNullable(copiesByAddress.get(record.node().address())))
            .map(StateCopy::snapshot)
            .filter(other -> other.header().clusterId() == snapshot.header().clusterId())
            .filter(other -> listGenerations(other).equals(listGenerations(snapshot)))
            .toList();
    if (snapshot.coordinators().stream().noneMatch(this::isOwnRecord)
        || peerSnapshots.size() < snapshot.header().coordinatorCount() - 1) {
      return Optional.empty();
    }

    return peerSnapshots.stream().max(Comparator.comparingLong(StateChange::version));
  }

  public void clearCopies() {
    copiesByAddress.clear();
  }

  private void removeExpiredCopies() {
    copiesByAddress
        .values()
        .removeIf(copy -> !statusClock.isRecent(copy.stamp(), COPY_LIFETIME_NANOS));
  }

  private boolean isOwnRecord(CoordinatorRecord record) {
    return record.isHeldBy(node, identity);
  }

  private static List<Integer> listGenerations(StateChange snapshot) {
    return snapshot.coordinators().stream().map(CoordinatorRecord::generation).toList();
  }
}
