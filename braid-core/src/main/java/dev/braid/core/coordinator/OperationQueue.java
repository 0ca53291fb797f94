package dev.braid.core.coordinator;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.core.coordinator.OperationException.Reason;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The operations that this coordinator has accepted and not yet answered. */
final class OperationQueue {
  private static final int MAX_OPERATION_COUNT = 256;
  private static final int TIMEOUT_SECONDS = 30;
  private static final long STORE_OUTAGE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** One slow request makes the store unreachable, and must not fail a long operation. */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final Clock clock;
  private final StateReplica replica;
  private final List<Pending<?>> operations = new ArrayList<>();
  private long outageStartNanos = Clock.NEVER;

  /** An operation is evaluated only after {@code readNumber}, so no stale state refuses it. */
  private record Pending<T>(
      Operation<T> operation, Callback<T> callback, long startNanos, long readNumber) {}

  OperationQueue(Clock clock, StateReplica replica) {
    this.clock = clock;
    this.replica = replica;
  }

  <T> void addOperation(Operation<T> operation, Callback<T> callback) {
    operations.add(new Pending<>(operation, callback, clock.getNanos(), replica.requestRead()));
  }

  /**
   * Answers every operation that has an outcome. Returns the edits of the oldest one that needs a
   * write, which may be none.
   */
  StateDraft advanceOperations(boolean isCoordinatorReady) {
    outageStartNanos =
        replica.isStoreReachable() ? Clock.NEVER : Math.min(outageStartNanos, clock.getNanos());
    ClusterState state = replica.getState();
    StateDraft selected = new StateDraft(state);
    List<Pending<?>> batch = List.copyOf(operations);
    operations.clear();
    for (Pending<?> pending : batch) {
      StateDraft draft = new StateDraft(state);
      if (!tryCompleteOperation(pending, draft, isCoordinatorReady)) {
        operations.add(pending);
        selected = selected.isEmpty() ? draft : selected;
      }
    }
    return selected;
  }

  /** Returns whether the operation's callback has run. */
  private <T> boolean tryCompleteOperation(
      Pending<T> pending, StateDraft draft, boolean isCoordinatorReady) {
    T result = null;
    try {
      if (isCoordinatorReady && replica.hasRead(pending.readNumber())) {
        result = pending.operation().evaluateState(draft.getState(), draft);
      }
      if (result == null) {
        checkLimits(pending);
        return false;
      }
    } catch (OperationException failure) {
      pending.callback().handleFailure(failure);
      return true;
    }
    pending.callback().handleSuccess(result);
    return true;
  }

  private void checkLimits(Pending<?> pending) {
    long ageNanos = clock.getNanos() - pending.startNanos();
    String cause;
    if (operations.size() >= MAX_OPERATION_COUNT) {
      cause = MAX_OPERATION_COUNT + " operations are already waiting";
    } else if (ageNanos >= STORE_OUTAGE_TIMEOUT_NANOS
        && outageStartNanos <= clock.getNanos() - MIN_OUTAGE_NANOS) {
      cause = "the object store is unreachable; it may still take effect";
    } else if (ageNanos >= TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS)) {
      cause = "it took over " + TIMEOUT_SECONDS + " s; it may still take effect";
    } else {
      return;
    }
    throw new OperationException(
        Reason.UNAVAILABLE, pending.operation().getDescription() + " did not complete: " + cause);
  }
}
