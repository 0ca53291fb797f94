package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.state.object.ObjectStore;

/**
 * Plans the changes that follow from what every coordinator observes, and says when to store them.
 */
final class Planner {
  private final PeerTracker peers;
  private final BrokenLinkTracker brokenLinks;
  private final ServiceReachability services;
  private final SessionPlanner sessions;
  private final TaskPlanner tasks;
  private final RuleSwitchPlanner ruleSwitches = new RuleSwitchPlanner();
  private final MovePlanner moves;
  private final CancelPlanner cancellations;
  private final CrashPlanner crashes;
  private final JobCleaner cleaner;
  private final WriteScheduler scheduler;

  Planner(
      ControlEnvironment environment,
      CoordinatorSettings coordinatorSettings,
      ObjectStore store,
      FailureDetector detector,
      PeerTracker peers,
      ReportTable reports,
      PreloadTable preloads,
      Runnable onProgress) {
    Clock clock = environment.clock();
    ControlSettings settings = environment.settings();
    this.peers = peers;
    brokenLinks = new BrokenLinkTracker(clock, detector);
    services = new ServiceReachability(clock, detector);
    sessions = new SessionPlanner(clock, settings, detector, peers, brokenLinks, services);
    tasks = new TaskPlanner(clock, settings, detector, brokenLinks, services, reports);
    moves = new MovePlanner(clock, coordinatorSettings, detector, reports, preloads);
    cancellations = new CancelPlanner(reports);
    crashes = new CrashPlanner(clock, detector);
    cleaner = new JobCleaner(store, clock, onProgress);
    scheduler = new WriteScheduler(clock, settings);
  }

  /** Call it before the failure detector forgets the sessions that {@code change} revokes. */
  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
    brokenLinks.handleChange(change);
    crashes.handleChange(change);
    sessions.handleStateChange(previous, current, change);
    tasks.handleStateChange(previous, current);
    moves.handleStateChange(previous, current, change);
  }

  /** Queues a request that has no session yet, and returns whether it is new. */
  boolean queueJoinRequest(WorkerRegistration registration) {
    return sessions.queueJoinRequest(registration);
  }

  void recordPartitionCount(ControlMessage.PartitionCount message, ClusterState state) {
    tasks.recordPartitionCount(message, state);
  }

  void recordSwitchProposal(ControlMessage.RuleSwitchRequest request, ClusterState state) {
    ruleSwitches.recordProposal(request.proposal(), state);
  }

  void recordUnreachableServices(ControlMessage.UnreachableServices report) {
    services.recordReport(report);
  }

  void recordCrash(ControlMessage.CrashReport report) {
    crashes.recordReport(report);
  }

  void recordBrokenLinks(ControlMessage.BrokenLinks report) {
    brokenLinks.recordReport(report);
  }

  /**
   * Adds what is due to {@code draft}, whose base is {@code state}, and returns whether to store it
   * now. Edits that the draft already has are known to this coordinator alone, and do not wait.
   */
  boolean completeDraft(StateDraft draft, ClusterState state, int ownSlot) {
    boolean hasOwnEdits = !draft.isEmpty();
    int rank = peers.computeWriterRank(ownSlot);
    if (rank == 0) {
      cleaner.maybeDeleteObjects(state);
    }
    if (!hasOwnEdits && !scheduler.isPlanningDue(rank)) {
      return false;
    }
    cleaner.editDraft(draft);
    cancellations.editDraft(draft);
    sessions.editDraft(draft, state);
    crashes.editDraft(draft, state);
    tasks.editDraft(draft, state, crashes::isAwaitingReport);
    ruleSwitches.editDraft(draft, state);
    if (rank == 0) {
      // Moves are not urgent, and a single planner cannot disagree with another.
      moves.editDraft(draft, tasks::listCandidates);
    }
    return hasOwnEdits || scheduler.shouldWrite(rank, draft, state.getVersion());
  }

  void logRevocations(StateChange storedChange) {
    sessions.logRevocations(storedChange);
  }
}
