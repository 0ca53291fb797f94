package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.EarlySuccessor;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Chooses the next workers of a silent worker's tasks before it is revoked, so that they load and
 * replay while its lease runs out. Nothing is stored, and a plan simply expires if the worker is
 * heard again. See journal/silent-workers.md.
 */
final class EarlySuccessorPlanner {
  private record Plan(Set<Integer> sessionIds, List<TaskPlacement> nextEpochs, long expiryNanos) {}

  /**
   * A plan reads all placements, and among thousands of workers one is often late. So plans are 200
   * ms apart with 40,000 tasks, which is a third of their lead.
   */
  private static final long SPACING_PER_TASK_NANOS = 5_000;

  private final Clock clock;
  private final ControlSettings settings;
  private final FailureDetector detector;
  private final List<Plan> plans = new ArrayList<>();
  private long nextPlanNanos = Long.MIN_VALUE;

  EarlySuccessorPlanner(Clock clock, ControlSettings settings, FailureDetector detector) {
    this.clock = clock;
    this.settings = settings;
    this.detector = detector;
  }

  /**
   * {@code placeTasks} gives workers to the unassigned tasks of a draft, which is then discarded.
   */
  void maybeSendPlan(ClusterState state, Consumer<StateDraft> placeTasks, Messenger messenger) {
    long now = clock.getNanos();
    plans.removeIf(plan -> plan.expiryNanos() <= now);
    if (now < nextPlanNanos) {
      return;
    }
    Set<Integer> plannedIds = new HashSet<>();
    plans.forEach(plan -> plannedIds.addAll(plan.sessionIds()));
    long leadNanos = settings.getEarlySuccessorLeadNanos();
    if (detector.listSessionsSuspectedWithin(leadNanos).stream()
        .allMatch(session -> plannedIds.contains(session.id()))) {
      return;
    }
    // The last heartbeats of workers that fail together are up to one interval apart.
    List<WorkerSession> silent =
        detector.listSessionsSuspectedWithin(
            leadNanos + settings.computeHeartbeatIntervalNanos(state));
    if (silent.size() > state.listActiveSessions().size() / 2) {
      // An overload or this coordinator's own network is the likelier cause.
      return;
    }
    long taskCount =
        state.listRunningJobs().stream().mapToLong(job -> job.getTopology().countTasks()).sum();
    nextPlanNanos = now + taskCount * SPACING_PER_TASK_NANOS;
    StateDraft draft = new StateDraft(state);
    draft.revokeSessions(silent);
    // The tasks of earlier plans count on the workers that are loading them.
    editDraft(draft);
    placeTasks.accept(draft);
    List<TaskPlacement> nextEpochs = new ArrayList<>();
    for (TaskPlacement next : draft.createChange().tasks()) {
      TaskPlacement current = state.findPlacement(next.getKey());
      WorkerSession target = state.findSession(next.session());
      if (current != null
          && target != null
          && needsEarlySuccessor(current)
          && !plannedIds.contains(current.session())
          && !draft.getState().isSessionActive(current.session())) {
        nextEpochs.add(next);
        messenger.sendMessage(
            target.getNode().address(),
            new EarlySuccessor(target.id(), next.getKey(), next.epoch(), next.loop()));
      }
    }
    plans.add(
        new Plan(
            silent.stream().map(WorkerSession::id).collect(Collectors.toSet()),
            nextEpochs,
            now + settings.getEarlySuccessorLifetimeNanos()));
  }

  /**
   * Directs the tasks that {@code draft} has taken from their workers to their early successors.
   */
  void editDraft(StateDraft draft) {
    if (plans.isEmpty() || draft.countTaskUpdates() == 0) {
      return;
    }
    ClusterState state = draft.getState();
    for (Plan plan : plans) {
      for (TaskPlacement next : plan.nextEpochs()) {
        TaskPlacement task = state.findPlacement(next.getKey());
        WorkerSession target = state.findSession(next.session());
        if (task != null
            && !task.isAssigned()
            && task.successor() == null
            && task.epoch() + 1 == next.epoch()
            && target != null
            && !target.isRevoked()
            && !target.isDraining()) {
          draft.putTask(
              task.withSuccessor(new Successor(target.id(), next.loop(), Successor.Phase.STANDBY)));
        }
      }
    }
  }

  /** A task that has ended a worker could end the next one too, before it is reported. */
  private static boolean needsEarlySuccessor(TaskPlacement task) {
    return task.isAssigned() && task.successor() == null && task.crash() == null;
  }
}
