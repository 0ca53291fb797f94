package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.coordinator.store.StoredState;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerSession;
import java.util.List;
import java.util.function.Consumer;

/**
 * Plans one failover ahead of time, and discards it. Otherwise the first real one would wait about
 * 100 ms for the JVM to load and link the planner's code (journal/proof-of-exit.md).
 */
final class FailoverWarmUp {
  /** With 2,000 workers it plans the loss of a rack, which also compiles the planner's loops. */
  private static final int WORKERS_PER_REVOCATION = 128;

  private final Clock clock;
  private final ControlSettings settings;
  private long dueNanos = Clock.NEVER;
  private boolean isDone;

  FailoverWarmUp(Clock clock, ControlSettings settings) {
    this.clock = clock;
    this.settings = settings;
  }

  /** {@code placeTasks} gives workers to the unassigned tasks of a draft. */
  void maybePlanFailover(ClusterState state, int ownSlot, Consumer<StateDraft> placeTasks) {
    if (isDone
        || state.listRunningJobs().isEmpty()
        || state.getJobs().stream().anyMatch(JobState::needsPlacement)) {
      return;
    }
    // Planning delays recoveries, so the coordinators do it one after the other.
    dueNanos = Math.min(dueNanos, clock.getNanos() + (ownSlot + 1) * settings.leaseNanos());
    if (clock.getNanos() < dueNanos) {
      return;
    }
    isDone = true;
    List<WorkerSession> revoked =
        state.countTasksBySession().keySet().stream()
            .limit(1 + state.getSessions().size() / WORKERS_PER_REVOCATION)
            .map(state::findSession)
            .toList();
    StateDraft draft = new StateDraft(state);
    draft.revokeSessions(revoked);
    revoked.forEach(session -> draft.fenceSession(session.id()));
    placeTasks.accept(draft);
    new StoredState(draft.getState().createSnapshot(), List.of(draft.createChange()))
        .encodeObject();
  }
}
