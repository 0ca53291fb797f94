package dev.braid.core.coordinator.peer;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.CoordinatorRecord;
import dev.braid.core.placement.CoordinatorRecord.Admission;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TopicClaim;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This process's claim to a coordinator slot: R12's rules for a restart and for a replacement.
 *
 * <p>A registered process may grant at once, because it has read every revocation that its
 * predecessor could have confirmed. It may confirm only once it is admitted.
 */
public final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

  private final ControlEnvironment environment;
  private final NodeInfo node;
  private final int coordinatorCount;
  private final ProcessIdentity identity;
  private final Consumer<String> onFatalError;
  private final PredecessorCheck predecessorCheck;
  private final PeerTracker peers;
  private final TakeoverCheck takeover;

  private int slot = -1;
  private int generation;
  private List<Integer> generations = List.of();
  private long registrationVersion;
  private long takeoverNanos = Clock.NEVER;
  private long admissionNanos = Clock.NEVER;

  public Membership(
      ControlEnvironment environment,
      NodeInfo node,
      int coordinatorCount,
      ProcessIdentity identity,
      PredecessorCheck predecessorCheck,
      PeerTracker peers,
      TakeoverCheck takeover,
      Consumer<String> onFatalError) {
    if (coordinatorCount != 1 && coordinatorCount != 3 && coordinatorCount != 5) {
      throw new IllegalArgumentException(
          "coordinatorCount is " + coordinatorCount + ", but must be 1, 3 or 5");
    }
    this.environment = environment;
    this.node = node;
    this.coordinatorCount = coordinatorCount;
    this.identity = identity;
    this.onFatalError = onFatalError;
    this.predecessorCheck = predecessorCheck;
    this.peers = peers;
    this.takeover = takeover;
  }

  public boolean isRegistered() {
    return slot >= 0;
  }

  public int getSlot() {
    return slot;
  }

  public int getGeneration() {
    return generation;
  }

  /** Returns the generation of every slot. */
  public List<Integer> getGenerations() {
    return generations;
  }

  /**
   * Returns the time after which no earlier process of this slot extends a lease, or {@link
   * Clock#NEVER} while this process is not admitted.
   */
  public long getAdmissionNanos() {
    return admissionNanos;
  }

  public void handleState(ClusterState state) {
    List<CoordinatorRecord> records = state.getCoordinators();
    if (!isRegistered()) {
      maybeCompleteRegistration(state);
    }
    if (!isRegistered()) {
      return;
    }
    generations =
        IntStream.range(0, coordinatorCount)
            .mapToObj(index -> index < records.size() ? records.get(index).generation() : 0)
            .toList();
    CoordinatorRecord own = records.get(slot);
    if (own.generation() != generation) {
      onFatalError.accept(
          "coordinator " + node.id() + " was replaced by the process at " + own.node().address());
    } else if (own.isAdmitted() && admissionNanos == Clock.NEVER) {
      admissionNanos = environment.clock().getNanos();
    } else if (own.admission() == Admission.TAKEOVER && takeoverNanos == Clock.NEVER) {
      // Until now the predecessor was allowed to run without the store, so the delay starts here.
      takeoverNanos = environment.clock().getNanos();
    }
  }

  /**
   * Adds this process's registration, answer to a challenge or admission to {@code draft}, if due.
   */
  public void editDraft(StateDraft draft) {
    if (!isRegistered()) {
      addRegistration(draft);
      return;
    }
    List<CoordinatorRecord> records = new ArrayList<>(draft.getState().getCoordinators());
    if (records.get(slot).isChallenged()) {
      records.set(slot, records.get(slot).answerChallenge());
      draft.setCoordinators(records);
    } else if (admissionNanos == Clock.NEVER && isAdmissionDue(draft.getState())) {
      records.set(slot, records.get(slot).withAdmission(Admission.ADMITTED));
      draft.setCoordinators(records);
    } else if (!records.get(slot).identity().hasDirectoryId()
        && identity.hasDirectoryId()
        && peers.hasMajorityStatus(draft.getState())) {
      // An earlier write would make the state unreadable for a majority of the earlier release.
      records.set(slot, records.get(slot).withProcess(node, identity));
      draft.setCoordinators(records);
    }
  }

  private void maybeCompleteRegistration(ClusterState state) {
    if (state.getHeader().coordinatorCount() != coordinatorCount) {
      onFatalError.accept(
          "%d coordinators are configured, but the stored cluster has %d"
              .formatted(coordinatorCount, state.getHeader().coordinatorCount()));
      return;
    }
    List<CoordinatorRecord> records = state.getCoordinators();
    int index = findSlot(records);
    if (index == records.size()) {
      return;
    }
    CoordinatorRecord own = records.get(index);
    if (own.isHeldBy(node, identity)) {
      slot = index;
      generation = own.generation();
      registrationVersion = state.getVersion();
      LOG.info(
          "Coordinator {} holds slot {} in generation {} ({})",
          node.id(),
          slot,
          generation,
          own.admission());
    }
  }

  private void addRegistration(StateDraft draft) {
    ClusterState state = draft.getState();
    if (state.getVersion() == 0) {
      // Setting the lowest bit excludes the unknown cluster id.
      draft.createCluster(environment.random().nextLong() | 1, coordinatorCount);
    }
    List<CoordinatorRecord> records = new ArrayList<>(state.getCoordinators());
    int index = findSlot(records);
    if (index == coordinatorCount) {
      onFatalError.accept(
          "coordinator id %s is not one of the stored cluster's: %s"
              .formatted(node.id(), records.stream().map(other -> other.node().id()).toList()));
      return;
    }
    if (!predecessorCheck.checkSlot(index, draft)) {
      return;
    }
    if (index == records.size()) {
      records.add(new CoordinatorRecord(node, identity, 0, Admission.ADMITTED, false));
    } else {
      records.set(index, createSuccessor(records.get(index), state));
    }
    long unadmittedCount = records.stream().filter(other -> !other.isAdmitted()).count();
    if (unadmittedCount > coordinatorCount / 2) {
      records.replaceAll(
          other -> other.isAdmitted() ? other : other.withAdmission(Admission.TAKEOVER));
      suspendClaims(draft);
    }
    draft.setCoordinators(records);
  }

  /** A cluster on a copy of the store also starts with a takeover, so each claim is verified. */
  public static void suspendClaims(StateDraft draft) {
    for (JobState job : draft.getState().getJobs()) {
      for (int sinkIndex : job.getTopology().plan().listActiveSinks()) {
        TopicClaim claim = job.getDefinition().getClaim(sinkIndex);
        if (claim.isHeld()) {
          draft.putClaim(job, sinkIndex, claim.withState(TopicClaim.State.UNVERIFIED));
        }
      }
    }
  }

  private CoordinatorRecord createSuccessor(CoordinatorRecord previous, ClusterState state) {
    if (previous.identity().token().equals(identity.token())) {
      return previous.withProcess(node, identity);
    }
    return new CoordinatorRecord(
        node,
        identity,
        previous.generation() + 1,
        Admission.PENDING,
        TakeoverCheck.hasProof(previous, identity, state));
  }

  /**
   * A majority that includes the predecessor also includes an informed coordinator, whose grant
   * tells the worker not to count the predecessor.
   */
  private boolean isAdmissionDue(ClusterState state) {
    int informedCount = peers.countInformedSlots(registrationVersion, slot, state);
    return informedCount >= state.getMajorityCount() || isTakeoverDue(state);
  }

  private boolean isTakeoverDue(ClusterState state) {
    CoordinatorRecord own = state.getCoordinators().get(slot);
    if (own.admission() != Admission.TAKEOVER) {
      return false;
    }
    long waitedNanos = environment.clock().getNanos() - takeoverNanos;
    return (own.hasTakeoverProof() && waitedNanos >= environment.settings().takeoverDelayNanos())
        || takeover.isAcknowledgedByWorkers(state);
  }

  /** Returns the index of this node's id, or the size of {@code records} if it is missing. */
  private int findSlot(List<CoordinatorRecord> records) {
    int index = 0;
    while (index < records.size() && !records.get(index).node().id().equals(node.id())) {
      index++;
    }
    return index;
  }
}
