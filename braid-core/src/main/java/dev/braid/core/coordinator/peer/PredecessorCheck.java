package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.StateDraft;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Keeps a starting coordinator from replacing one that still runs, as happens when a second cluster
 * is given the storage of the first. It stores a challenge, which a live process answers through
 * the store too, so the two need no common network or secret. Safety does not depend on this check
 * (R12). See journal/second-cluster.md.
 */
public final class PredecessorCheck {
  private final ControlEnvironment environment;
  private final NodeInfo node;
  private final String identityToken;
  private final List<String> configuredAddresses;
  private final StateReplica replica;
  private final Messenger messenger;
  private final Consumer<String> onFatalError;
  private final Set<String> earlierReleaseAddresses = new HashSet<>();

  /** The challenged records by slot, as they were first seen. */
  private final Map<Integer, CoordinatorRecord> challengedRecords = new TreeMap<>();

  private long deadlineNanos = Clock.NEVER;
  private long dialDeadlineNanos = Clock.NEVER;
  private boolean isReachedByCluster;

  public PredecessorCheck(
      ControlEnvironment environment,
      NodeInfo node,
      String identityToken,
      List<String> configuredAddresses,
      StateReplica replica,
      Messenger messenger,
      Consumer<String> onFatalError) {
    this.replica = replica;
    this.messenger = messenger;
    this.environment = environment;
    this.node = node;
    this.identityToken = identityToken;
    this.configuredAddresses = configuredAddresses;
    this.onFatalError = onFatalError;
  }

  /** Takes note that a member of the stored cluster has sent this process a message. */
  public void recordClusterMessage() {
    isReachedByCluster = true;
  }

  public void recordEarlierRelease(String address) {
    earlierReleaseAddresses.add(address);
  }

  /** Restarts the timeout, since the challenged process may be unable to answer as well. */
  public void recordStoreOutage() {
    deadlineNanos = Clock.NEVER;
  }

  /**
   * Returns whether this process may take {@code ownSlot} now, and adds due challenges to {@code
   * draft}.
   */
  boolean checkSlot(int ownSlot, StateDraft draft) {
    List<CoordinatorRecord> stored = draft.getState().getCoordinators();
    List<CoordinatorRecord> edited = new ArrayList<>(stored);
    List<Integer> slots = listSlotsToChallenge(ownSlot, stored);
    if (replica.isStateFromEarlierRelease()
        && !checkEarlierRelease(slots.stream().map(slot -> stored.get(slot).node()).toList())) {
      return false;
    }
    for (int slot : slots) {
      CoordinatorRecord holder = stored.get(slot);
      CoordinatorRecord challenged = challengedRecords.get(slot);
      if (challenged == null || challenged.generation() != holder.generation()) {
        challengedRecords.put(slot, holder);
        deadlineNanos = Clock.NEVER;
      } else if (holder.answerCount() != challenged.answerCount()) {
        refuseStorage(holder.node());
        return false;
      }
      edited.set(slot, holder.addChallenge());
    }
    if (!edited.equals(stored)) {
      draft.setCoordinators(edited);
      return false;
    }
    long nowNanos = environment.clock().getNanos();
    deadlineNanos = Math.min(deadlineNanos, nowNanos + environment.settings().takeoverDelayNanos());
    return slots.isEmpty() || nowNanos >= deadlineNanos;
  }

  /**
   * Returns whether none of {@code holders} has answered a connection in time. An earlier release
   * cannot read a challenge, or any state after it, so this check writes nothing.
   */
  private boolean checkEarlierRelease(List<NodeInfo> holders) {
    List<NodeInfo> others =
        holders.stream().filter(holder -> !holder.address().equals(node.address())).toList();
    for (NodeInfo holder : others) {
      if (earlierReleaseAddresses.contains(holder.address())) {
        refuseStorage(holder);
        return false;
      }
      messenger.sendMessage(holder.address(), new ControlMessage.VersionNotice(0));
    }
    long nowNanos = environment.clock().getNanos();
    dialDeadlineNanos =
        Math.min(dialDeadlineNanos, nowNanos + environment.settings().takeoverDelayNanos());
    return others.isEmpty() || nowNanos >= dialDeadlineNanos;
  }

  private void refuseStorage(NodeInfo holder) {
    onFatalError.accept(
        "another cluster uses this storage: its coordinator %s still runs at %s. Stop it first, or give this cluster its own --storage"
            .formatted(holder.id(), holder.address()));
  }

  private List<Integer> listSlotsToChallenge(int ownSlot, List<CoordinatorRecord> records) {
    boolean isOtherCluster =
        configuredAddresses.contains(node.address())
            && records.stream()
                .noneMatch(holder -> configuredAddresses.contains(holder.node().address()));
    if (isOtherCluster) {
      // It must not take the slot of a dead coordinator whose peers still run.
      return IntStream.range(0, records.size()).boxed().toList();
    }
    if (ownSlot == records.size()) {
      return List.of();
    }
    CoordinatorRecord holder = records.get(ownSlot);
    boolean hasTakenOverAddress =
        isReachedByCluster && holder.node().address().equals(node.address());
    return hasTakenOverAddress || holder.identity().token().equals(identityToken)
        ? List.of()
        : List.of(ownSlot);
  }
}
