package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.report.PreloadTable;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.origin.InputInspector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.LoadTable;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.state.object.ObjectStore;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Plans the changes that follow from what every coordinator observes, and says when to store them.
 */
final class Planner {
  private final PeerTracker peers;
  private final ReportTable reports;
  private final CheckpointRecordPlanner checkpointRecords;
  private final HealthTracker health;
  private final SessionPlanner sessions;
  private final LoadTable loads;
  private final TaskPlanner tasks;
  private final RuleSwitchPlanner ruleSwitches = new RuleSwitchPlanner();
  private final MovePlanner moves;
  private final CancelPlanner cancellations;
  private final ShutdownTracker shutdown;
  private final CrashPlanner crashes;
  private final EarlySuccessorPlanner earlySuccessors;
  private final FailoverWarmUp warmUp;
  private final JobCleaner cleaner;
  private final StartPlanner starts;
  private final RescalePlanner rescales;
  private final DropPlanner drops;
  private final AppendPlanner appends;
  private final WriteScheduler scheduler;

  Planner(
      ControlEnvironment environment,
      CoordinatorSettings coordinatorSettings,
      ObjectStore store,
      FailureDetector detector,
      PeerTracker peers,
      ReportTable reports,
      PreloadTable preloads,
      ShutdownTracker shutdown,
      DeletionChecks deletionChecks,
      Runnable onProgress) {
    Clock clock = environment.clock();
    ControlSettings settings = environment.settings();
    this.peers = peers;
    this.reports = reports;
    checkpointRecords = new CheckpointRecordPlanner(clock, reports);
    this.shutdown = shutdown;
    loads = new LoadTable(clock, detector::measureMembershipNanos);
    health = new HealthTracker(clock, loads::hasHeadroom);
    sessions = new SessionPlanner(clock, settings, detector, peers, health);
    tasks = new TaskPlanner(clock, settings, detector, health, reports, loads);
    moves =
        new MovePlanner(
            clock,
            coordinatorSettings,
            detector,
            reports,
            preloads,
            loads,
            health::findSession,
            shutdown::isExiting);
    cancellations = new CancelPlanner(reports, deletionChecks);
    crashes = new CrashPlanner(clock, detector);
    earlySuccessors = new EarlySuccessorPlanner(clock, settings, detector);
    warmUp = new FailoverWarmUp(clock, settings);
    cleaner = new JobCleaner(store, clock, onProgress);
    starts = new StartPlanner(store, clock);
    rescales = new RescalePlanner(clock, store, detector, reports, shutdown::isExiting);
    drops = new DropPlanner(clock, store);
    appends = new AppendPlanner(clock, reports);
    scheduler = new WriteScheduler(clock, settings);
  }

  void setInputInspector(InputInspector inspector) {
    starts.setInspector(inspector);
  }

  /** Call it before the failure detector forgets the sessions that {@code change} revokes. */
  void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {

    crashes.handleChange(change);
    checkpointRecords.handleStateChange(previous, change);
    cleaner.handleStateChange(previous, current);
    sessions.handleStateChange(previous, current, change);
    tasks.handleStateChange(previous, current, change);
    loads.handleStateChange(current, change);
    moves.handleStateChange(previous, current, change);
  }

  /** Queues a request that has no session yet, and returns whether it is new. */
  boolean queueJoinRequest(WorkerRegistration registration) {
    return sessions.queueJoinRequest(registration);
  }

  void recordLoad(ControlMessage.LoadReport report, ClusterState state) {
    loads.recordMeasurement(report.session(), report.measurement(), state);
  }

  /** Takes the proof that a session has ended, and returns whether it is new. */
  boolean recordSessionEnd(ControlMessage.SessionEnded ended, ClusterState state) {
    return sessions.recordSessionEnd(ended, state);
  }

  Set<Integer> listFencedSessions(ClusterState state) {
    return sessions.listFencedSessions(state);
  }

  void recordPartitionCount(ControlMessage.PartitionCount message, ClusterState state) {
    tasks.recordPartitionCount(message, state);
  }

  void recordSwitchProposal(ControlMessage.RuleSwitchRequest request, ClusterState state) {
    ruleSwitches.recordProposal(request.proposal(), state);
  }

  void recordHealth(ControlMessage.Heartbeat heartbeat, ClusterState state) {
    health.recordHeartbeat(heartbeat, state);
    if (heartbeat.health().isContended() || heartbeat.health().isStarved()) {
      loads.recordContention(heartbeat.session());
    }
  }

  boolean isQuarantined(int sessionId) {
    return health.isQuarantined(sessionId);
  }

  LoadTable getLoads() {
    return loads;
  }

  void handleWriteNotice() {
    checkpointRecords.handleWriteNotice();
  }

  void recordCrash(ControlMessage.CrashReport report) {
    crashes.recordReport(report);
  }

  /**
   * Adds what is due to {@code draft}, whose base is {@code state}, and returns whether to store it
   * now. Edits that the draft already has are known to this coordinator alone, and do not wait.
   */
  boolean completeDraft(StateDraft draft, ClusterState state, int ownSlot) {
    warmUp.maybePlanFailover(state, ownSlot, createPlacer(state));
    boolean hasOwnEdits = !draft.isEmpty();
    int rank = peers.computeWriterRank(ownSlot);
    if (rank == 0) {
      cleaner.maybeDeleteObjects(state);
    }
    cleaner.maybeDeleteLateObjects();
    if (!hasOwnEdits && !scheduler.isPlanningDue(rank, peers.isPeerWritingSlowly(ownSlot))) {
      return false;
    }
    health.updateVerdict(state);
    cleaner.editDraft(draft);
    cancellations.editDraft(draft);
    shutdown.editDraft(draft, state);
    sessions.editDraft(draft, state);
    crashes.editDraft(draft, state);
    InputLossPlanner.editDraft(draft, state, reports);
    earlySuccessors.editDraft(draft);
    tasks.editDraft(draft, state, crashes::isAwaitingReport);
    ruleSwitches.editDraft(draft, state);
    checkpointRecords.editDraft(draft, state);
    starts.editDraft(draft, rank == 0);
    rescales.editDraft(draft, state, rank == 0);
    drops.editDraft(draft, rank == 0);
    if (rank == 0) {
      appends.editDraft(draft);
      // Moves are not urgent, and a single planner cannot disagree with another.
      moves.editDraft(
          draft, tasks::listCandidates, health.getImpairedSessions(), health.getStoreCutSessions());
    }
    return hasOwnEdits || scheduler.shouldWrite(rank, draft, state.getVersion());
  }

  /** Tells other workers to load the tasks of a silent one, if this coordinator would revoke it. */
  void maybeSendEarlySuccessors(ClusterState state, int ownSlot, Messenger messenger) {
    if (peers.computeWriterRank(ownSlot) == 0) {
      earlySuccessors.maybeSendPlan(state, createPlacer(state), messenger);
    }
  }

  void logRevocations(StateChange storedChange) {
    sessions.logRevocations(storedChange);
  }

  /**
   * Returns what places the tasks of a draft that is based on {@code state}, and is never stored.
   */
  private Consumer<StateDraft> createPlacer(ClusterState state) {
    return draft -> tasks.editDraft(draft, state, task -> false);
  }
}
