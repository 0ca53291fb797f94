package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlMessage.ExitRequest;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlMessage.JoinRequest;
import dev.braid.core.control.ControlMessage.PartitionCount;
import dev.braid.core.control.ControlMessage.PeerStatus;
import dev.braid.core.control.ControlMessage.PreloadedTasks;
import dev.braid.core.control.ControlMessage.RelayedReports;
import dev.braid.core.control.ControlMessage.RelayedStatus;
import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.ControlMessage.StateCopy;
import dev.braid.core.control.ControlMessage.StateCopyRequest;
import dev.braid.core.control.ControlMessage.StateRequest;
import dev.braid.core.control.ControlMessage.StoredChange;
import dev.braid.core.control.ControlMessage.TaskReports;
import dev.braid.core.control.ControlMessage.VersionNotice;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.CoordinatorSettings;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.control.Messenger;
import dev.braid.core.control.StopOutcome;
import dev.braid.core.coordinator.grant.GrantLog;
import dev.braid.core.coordinator.grant.LeaseGranter;
import dev.braid.core.coordinator.grant.PauseDetector;
import dev.braid.core.coordinator.grant.SentPositionTable;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.peer.Membership;
import dev.braid.core.coordinator.peer.PauseGuard;
import dev.braid.core.coordinator.peer.PeerTracker;
import dev.braid.core.coordinator.peer.PredecessorCheck;
import dev.braid.core.coordinator.peer.RemainingMajority;
import dev.braid.core.coordinator.peer.ReportRelay;
import dev.braid.core.coordinator.peer.StateCopier;
import dev.braid.core.coordinator.peer.StatusClock;
import dev.braid.core.coordinator.peer.TakeoverCheck;
import dev.braid.core.coordinator.report.PreloadTable;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.coordinator.report.StatisticsTable;
import dev.braid.core.coordinator.store.RecordedVersion;
import dev.braid.core.coordinator.store.StatePublisher;
import dev.braid.core.coordinator.store.StateReplica;
import dev.braid.core.coordinator.store.StoreProbe;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.lease.SendTime;
import dev.braid.core.origin.InputInspector;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.ProcessIdentity;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import dev.braid.state.object.ObjectStore;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator: it dispatches messages to its parts, and runs the planning rounds. It keeps no
 * local state, and any coordinator may write the stored one.
 *
 * <p>All callbacks of the store, and all methods but {@link #receiveMessage}, run on one thread.
 * Call {@link #step} after any of them.
 */
public final class Coordinator {
  /** The result of {@link #receiveMessage} that need not be run. */
  public static final Runnable NO_REMAINING_WORK = () -> {};

  private final Clock clock;
  private final ControlSettings settings;
  private final Consumer<String> onFatalError;
  private final Messenger messenger;
  private final PauseDetector pauses;
  private final PauseGuard pauseGuard;
  private final FenceNotifier fenceNotifier;
  private final StoreProbe probe;
  private final StateReplica replica;
  private final StatePublisher publisher;
  private final PredecessorCheck predecessorCheck;
  private final TakeoverCheck takeover;
  private final Membership membership;
  private final StateCopier stateCopier;
  private final GrantLog grants;
  private final LeaseGranter granter;
  private final SentPositionTable sentPositions;
  private final FailureDetector detector;
  private final PeerTracker peers;
  private final ReportTable reports;
  private final PeerExchange peerExchange;
  private final HeartbeatHandler heartbeats;
  private final PreloadTable preloads = new PreloadTable();
  private final StatisticsTable statistics;
  private final RecoveryLog recoveries;
  private final ShutdownTracker shutdown;
  private final DeletionChecks deletionChecks;
  private final Planner planner;
  private final OperationQueue operations;
  private final Commands commands;
  private final StatusQueries queries;
  private final RoundSchedule rounds;
  private boolean isHalted;

  /**
   * Creates a coordinator, which starts with its first step.
   *
   * @param grantSection guards what the threads of {@link #receiveMessage} share with this one
   * @param onFatalError gets the reason why this process must exit; it does nothing afterwards
   */
  public Coordinator(
      ControlEnvironment environment,
      CoordinatorSettings coordinatorSettings,
      ObjectStore store,
      NodeInfo node,
      List<String> coordinatorAddresses,
      ProcessIdentity identity,
      CriticalSection grantSection,
      Consumer<String> onFatalError) {
    JobDefinition.initializeCodec();
    this.onFatalError = onFatalError;
    clock = environment.clock();
    grants = new GrantLog(grantSection);
    settings = environment.settings();
    rounds = new RoundSchedule(settings.heartbeatIntervalNanos());
    messenger = new Messenger(environment.transport(), node.address());
    pauses = new PauseDetector(clock, settings.getPauseThresholdNanos());
    probe = new StoreProbe(store, environment, this::requestRound, this::haltProcess);
    replica = new StateReplica(store, clock, settings, new ReplicaListener());
    publisher = new StatePublisher(clock, messenger, replica);
    predecessorCheck =
        new PredecessorCheck(
            environment,
            node,
            identity.token(),
            coordinatorAddresses,
            replica,
            messenger,
            this::haltProcess);
    StatusClock statusClock = new StatusClock(environment);
    peers = new PeerTracker(clock, settings, statusClock);
    stateCopier = new StateCopier(environment, statusClock, messenger, node, identity);
    takeover = new TakeoverCheck(clock, grants, peers);
    membership =
        new Membership(
            environment,
            node,
            coordinatorAddresses.size(),
            identity,
            predecessorCheck,
            peers,
            takeover,
            this::haltProcess);
    granter =
        new LeaseGranter(environment, coordinatorSettings, node.address(), grants, grantSection);
    sentPositions = new SentPositionTable(environment.transport(), node.address(), grantSection);
    detector = new FailureDetector(clock, settings);
    pauseGuard = new PauseGuard(clock, settings, replica, peers);
    fenceNotifier = new FenceNotifier(messenger);
    reports = new ReportTable(clock);
    statistics = new StatisticsTable(clock);
    recoveries = new RecoveryLog(clock, detector, reports);
    deletionChecks = new DeletionChecks(clock);
    shutdown = new ShutdownTracker(clock, replica, peers, detector, reports, deletionChecks);
    planner =
        new Planner(
            environment,
            coordinatorSettings,
            store,
            detector,
            peers,
            reports,
            preloads,
            shutdown,
            deletionChecks,
            this::requestRound);
    operations = new OperationQueue(clock, replica);
    heartbeats =
        new HeartbeatHandler(clock, replica, messenger, granter, detector, reports, planner);
    peerExchange =
        new PeerExchange(
            clock,
            replica,
            messenger,
            rounds,
            membership,
            peers,
            detector,
            grants,
            shutdown,
            new ReportRelay(messenger, detector, reports));
    commands =
        new Commands(
            clock,
            environment.random(),
            replica,
            operations,
            rounds,
            peers,
            detector,
            reports,
            deletionChecks,
            pauseGuard,
            this::isReady);
    queries =
        new StatusQueries(
            replica,
            new StatusView(
                detector, peers, reports, preloads, planner.getLoads(), planner::isQuarantined),
            detector,
            takeover,
            recoveries,
            statistics);
  }

  public Commands getCommands() {
    return commands;
  }

  public StatusQueries getQueries() {
    return queries;
  }

  /** Returns whether this process has read the store, holds its slot and grants leases. */
  public boolean isReady() {
    return isGranting() && replica.hasReadStore();
  }

  /** Returns whether it grants from a state, read or copied, that no peer has superseded. */
  public boolean isGrantingFromCurrentState() {
    return isGranting() && !peers.knowsVersionAbove(getClusterState().getVersion());
  }

  private boolean isGranting() {
    return !isHalted && membership.isRegistered() && pauseGuard.permitsGrants();
  }

  /** Returns whether a majority of the coordinators, including this one, is reachable. */
  public boolean reachesMajority() {
    ClusterState state = getClusterState();
    return IntStream.range(0, state.getCoordinators().size()).filter(peers::isReachable).count()
        >= state.getMajorityCount();
  }

  /** Returns whether it misses most workers that the others hear, so that its status is wrong. */
  public boolean isCutOff() {
    return isReady() && peers.isCutOffFromWorkers(membership.getSlot(), getClusterState());
  }

  /**
   * Returns whether it has lost the majority of the coordinators, and so many workers that it may
   * be the one that is cut off. Clients should then ask another node first.
   */
  public boolean isIsolated() {
    return peers.isIsolated(membership.getSlot(), getClusterState());
  }

  /**
   * Returns false while this process may have created its cluster by mistake, in the empty mount
   * point of a running cluster's store. It must then neither deny that cluster's jobs nor take new
   * ones.
   */
  public boolean isClusterEstablished() {
    ClusterState state = getClusterState();
    return hasRegisteredMajority()
        && (state.getHeader().lastSessionId() > 0 || !messenger.hasHeardOtherCluster());
  }

  public ClusterState getClusterState() {
    return replica.getState();
  }

  /**
   * Takes a worker's or coordinator's message on any thread, and grants a heartbeat at once if it
   * may. Returns the rest of the work, to be run on the coordinator's thread in the order of
   * arrival. Both parts can throw {@link FormatException}.
   */
  public Runnable receiveMessage(byte[] bytes) {
    Class<? extends ControlMessage> type = MessageCodec.readType(bytes);
    if (type == ControlMessage.SentPositionReport.class
        || type == ControlMessage.SentPositionRequest.class) {
      sentPositions.handleEnvelope(MessageCodec.decodeEnvelope(bytes));
      return NO_REMAINING_WORK;
    }
    if (type == Heartbeat.class) {
      Envelope envelope = MessageCodec.decodeEnvelope(bytes);
      if (granter.tryGrantLease(envelope)) {
        long arrivalNanos = clock.getNanos();
        return () -> {
          checkForPause();
          heartbeats.handleGrantedHeartbeat((Heartbeat) envelope.message(), arrivalNanos);
        };
      }
    }
    return () -> handleMessage(bytes);
  }

  private void handleMessage(byte[] bytes) {
    checkForPause();
    Envelope envelope = messenger.decodeMessage(bytes);
    if (envelope == null || isHalted) {
      return;
    }
    if (envelope.message() instanceof ControlMessage.WriteNotice) {
      // The sender may be unregistered, so this is no evidence of a running cluster.
      planner.handleWriteNotice();
      return;
    }
    if (!membership.isRegistered()) {
      if (getClusterState().getVersion() > 0
          && envelope.clusterId() == getClusterState().getClusterId()) {
        predecessorCheck.recordClusterMessage();
        requestRound();
      } else if (!replica.hasReadStore()) {
        copyState(envelope);
      }
      return;
    }
    String sender = envelope.senderAddress();
    ControlMessage message = envelope.message();
    if (message instanceof Heartbeat heartbeat) {
      heartbeats.handleHeartbeat(envelope, heartbeat);
    } else if ((message instanceof PeerStatus || message instanceof StoredChange)
        && !peerExchange.listPeerAddresses().contains(sender)) {
      // The sender is a new peer, or runs on a copy of the store. Only the store can tell.
      replica.requestRead();
      requestRound();
    } else if (message instanceof PeerStatus status) {
      peerExchange.handlePeerStatus(sender, status);
    } else if (message instanceof StateCopyRequest request) {
      if (isGranting() && peerExchange.listPeerAddresses().contains(sender)) {
        messenger.sendMessage(
            sender, new StateCopy(request.stamp(), getClusterState().createSnapshot()));
      }
    } else if (message instanceof RelayedStatus relayed) {
      peerExchange.handleRelayedStatus(sender, relayed, isGranting());
    } else if (message instanceof RelayedReports relayed
        && peerExchange.listPeerAddresses().contains(sender)) {
      for (TaskReports taskReports : relayed.sessions()) {
        detector.recordPeerContact(taskReports.session());
        handleTaskReports(taskReports);
      }
    } else if (message instanceof TaskReports taskReports) {
      handleTaskReports(taskReports);
    } else if (message instanceof StoredChange stored) {
      replica.handlePeerChange(stored.change(), stored.tag());
      requestRound();
    } else if (message instanceof SessionEnded ended) {
      handleSessionEnd(ended);
    } else if (message instanceof JoinRequest request) {
      handleJoinRequest(sender, request.registration());
    } else if (message instanceof VersionNotice notice
        && detector.findSessionByAddress(sender) != null) {
      replica.recordWorkerVersion(notice.stateVersion());
    } else if (message instanceof StateRequest request) {
      publisher.handleStateRequest(sender, request.knownVersion());
    } else if (message instanceof ControlMessage.LoadReport report) {
      planner.recordLoad(report, getClusterState());
    } else if (message instanceof ControlMessage.StatisticsReport report) {
      statistics.recordReport(report, getClusterState());
    } else if (message instanceof PartitionCount count) {
      planner.recordPartitionCount(count, getClusterState());
    } else if (message instanceof ControlMessage.RuleSwitchRequest request) {
      planner.recordSwitchProposal(request, getClusterState());
    } else if (message instanceof ControlMessage.CrashReport report) {
      planner.recordCrash(report);

    } else if (message instanceof PreloadedTasks preloaded) {
      preloads.recordPreloads(preloaded, getClusterState());
    } else if (message instanceof ExitRequest request) {
      shutdown.recordExitRequest(request.session(), getClusterState());
    }
  }

  /** Suspects the node at {@code peerAddress} until it is heard from again. */
  public void handleConnectionClosed(String peerAddress) {
    checkForPause();
    detector.recordClosedConnection(peerAddress);
    peers.recordClosedConnection(peerAddress, getClusterState());
    requestRound();
  }

  /** Records that a node of an earlier release, with this store's URI, runs at {@code address}. */
  public void handleEarlierRelease(String address) {
    if (!membership.isRegistered()) {
      predecessorCheck.recordEarlierRelease(address);
    }
  }

  /** Does what is due, and returns the next deadline on the clock. */
  public long step() {
    checkForPause();
    long now = clock.getNanos();
    if (now >= rounds.getNextRoundNanos()) {
      boolean isTick = rounds.startRound(now, getClusterState().getSessions().size());
      rounds.requestRoundAt(grants.findNextExpiryNanos(membership.getAdmissionNanos(), now));
      detector.updateRackTimeouts();
      rounds.requestRoundAt(detector.findNextTimeoutNanos());
      runRound(isTick);
      granter.setPermit(createPermit());
    }
    return Math.min(rounds.getNextRoundNanos(), isHalted ? Clock.NEVER : replica.sendDueAttempts());
  }

  /** Makes this process exit if the store has lost {@code recorded}. Call it before any step. */
  public void requireStateVersion(RecordedVersion recorded) {
    replica.requireVersion(recorded);
  }

  /** Without {@code inspector}, this coordinator starts no job from another one's state. */
  public void setInputInspector(InputInspector inspector) {
    planner.setInputInspector(inspector);
  }

  /**
   * Stores one of the {@link CancelledJobSwitches}, unless its source has a later epoch by then.
   */
  public void proposeSwitch(SwitchProposal proposal) {
    planner.recordSwitchProposal(new ControlMessage.RuleSwitchRequest(proposal), getClusterState());
  }

  /** Makes every stop wait for {@code checker}. Without one, no record counts as deleted. */
  public void setDeletionChecker(DeletionChecker checker) {
    deletionChecks.setChecker(checker);
  }

  /** Tells the peers that this process is about to exit. Call it again to learn their answer. */
  public RemainingMajority announceExit() {
    return peerExchange.announceExit();
  }

  /**
   * Makes all jobs stop reading, and save and deliver their rows. Call it several times a second
   * until the outcome is not {@link StopOutcome#PENDING}. The jobs continue once the calls end.
   */
  public StopOutcome prepareShutdown() {
    return shutdown.prepareShutdown(getClusterState());
  }

  private void copyState(Envelope envelope) {
    if (envelope.message() instanceof PeerStatus) {
      stateCopier.maybeRequestCopy(envelope.senderAddress());
    } else if (envelope.message() instanceof StateCopy copy) {
      stateCopier.recordCopy(envelope.senderAddress(), copy).ifPresent(replica::adoptCopy);
    }
  }

  /** A recent read lets the grants outlast a long step or a short pause. */
  private LeaseGranter.@Nullable Permit createPermit() {
    if (isHalted || !membership.isRegistered()) {
      return null;
    }
    SendTime checkTime = pauses.getLastCheckTime();
    SendTime readTime = replica.getSucceededReadStartTime();
    long validityNanos = settings.getReadValidityNanos();
    long thresholdNanos = settings.getPauseThresholdNanos();
    if (readTime != null
        && (!pauseGuard.permitsGrants()
            || readTime.nanos() + validityNanos > checkTime.nanos() + thresholdNanos)) {
      return createPermit(readTime, validityNanos);
    }
    return pauseGuard.permitsGrants() ? createPermit(checkTime, thresholdNanos) : null;
  }

  private LeaseGranter.Permit createPermit(SendTime startTime, long durationNanos) {
    return new LeaseGranter.Permit(
        startTime,
        durationNanos,
        membership.getSlot(),
        membership.getGenerations(),
        replica.hasReadStore(),
        replica.computeReachableUntilNanos());
  }

  private void handleSessionEnd(SessionEnded ended) {
    if (planner.recordSessionEnd(ended, getClusterState())) {
      // The sender tries only once, and may not reach the coordinator that writes.
      messenger.broadcastMessage(peerExchange.listPeerAddresses(), ended);
      requestRound();
    }
  }

  private void sendFenceNotices() {
    fenceNotifier.sendNotices(planner.listFencedSessions(getClusterState()), getClusterState());
  }

  private void handleTaskReports(TaskReports message) {
    ClusterState state = getClusterState();
    if (state.isSessionActive(message.session())) {
      if (reports.recordReports(message, state)) {
        requestRound();
      } else if (message.reports().stream().anyMatch(TaskReport::hasCheckpointRecord)) {
        requestDeferredRound();
      }
      message.reports().forEach(shutdown::recordReport);
      recoveries.updatePhases(state);
    }
  }

  private boolean hasRegisteredMajority() {
    return getClusterState().getCoordinators().size() >= getClusterState().getMajorityCount();
  }

  private void handleJoinRequest(String sender, WorkerRegistration registration) {
    if (!hasRegisteredMajority()) {
      // A worker stays with the first cluster that admits it.
      return;
    }
    detector.recordJoinRequest(registration);
    WorkerSession session = detector.findSessionByAddress(registration.node().address());
    if (session != null && session.registration().equals(registration)) {
      messenger.sendMessage(sender, new VersionNotice(getClusterState().getVersion()));
    } else if (planner.queueJoinRequest(registration)) {
      requestDeferredRound();
    }
  }

  private void runRound(boolean isTick) {
    StateDraft draft = operations.advanceOperations(isReady() && isClusterEstablished());
    if (isHalted) {
      return;
    }
    if (probe.hasSucceeded()) {
      replica.maybeStartRead();
    } else {
      probe.maybeStartAttempt();
      if (!membership.isRegistered()) {
        return;
      }
    }

    pauseGuard.maybeResumeWithoutRead(membership.getSlot());
    if (isGranting()) {
      peerExchange.publishStatus(isTick);
      sendFenceNotices();
    }
    if (isTick && membership.isRegistered()) {
      shutdown.updateTimers(getClusterState());
      if (!peers.hasMajorityStatus(getClusterState())) {
        recoveries.recordObservationGap();
      }
      takeover.maybeLogWait(getClusterState());
    }
    if (!replica.isStoreReachable()) {
      predecessorCheck.recordStoreOutage();
    } else if (isReady()) {
      planner.maybeSendEarlySuccessors(getClusterState(), membership.getSlot(), messenger);
    }
    if (!replica.canWrite()) {
      return;
    }
    if (!membership.isRegistered() || isReady()) {
      membership.editDraft(draft);
    }
    if (isReady()) {
      shutdown.editStopRecords(draft, membership.getSlot());
    }
    if (!draft.isEmpty()) {
      messenger.broadcastMessage(
          peerExchange.listPeerAddresses(), new ControlMessage.WriteNotice());
    }
    boolean shouldWrite =
        isReady()
            ? planner.completeDraft(draft, getClusterState(), membership.getSlot())
            : !draft.isEmpty();
    // If the store has lost a peer's newer version, this write would issue its epochs again.
    if (shouldWrite && !peers.knowsVersionAbove(getClusterState().getVersion())) {
      replica.writeChange(draft.createChange());
      if (isGranting() && replica.isWritingSlowly()) {
        peerExchange.publishStatus(/* isTick= */ false);
      }
    }
  }

  private void checkForPause() {
    detector.recordActivity();
    long pauseNanos = pauses.measurePauseNanos();
    if (pauseNanos > 0) {
      detector.restartObservation();
      recoveries.recordObservationGap();
      pauseGuard.recordPause(pauseNanos);
      requestRound();
    }
    granter.setPermit(createPermit());
  }

  private void requestRound() {
    rounds.requestRound();
  }

  private void requestDeferredRound() {
    rounds.requestDeferredRound(clock.getNanos(), getClusterState().getSessions().size());
  }

  private void haltProcess(String message) {
    if (!isHalted) {
      isHalted = true;
      granter.setPermit(null);
      onFatalError.accept(message);
    }
  }

  private final class ReplicaListener implements StateReplica.Listener {
    @Override
    public void handleStateChange(ClusterState previous, ClusterState current, StateChange change) {
      messenger.setClusterId(current.getClusterId());
      stateCopier.clearCopies();
      if (membership.isRegistered()) {
        grants.recordNewSessions(previous, current, clock.getNanos());
      }
      membership.handleState(current);
      granter.handleState(current, createPermit());
      sentPositions.handleState(current);
      recoveries.handleStateChange(previous, current, change);
      planner.handleStateChange(previous, current, change);
      reports.handleStateChange(previous, current);
      preloads.handleChange(change);
      statistics.handleChange(change, current);
      takeover.handleChange(change);
      grants.handleState(current);
      deletionChecks.handleState(current);
      peers.handleState(current);
      detector.handleStateChange(previous, current, change);
      fenceNotifier.handleStateChange(current, change);
      // A task whose notice comes before its placement lists its checkpoints only once.
      sendFenceNotices();
    }

    @Override
    public void handleOwnWrite(StateChange change, String tag) {
      messenger.broadcastMessage(peerExchange.listPeerAddresses(), new StoredChange(change, tag));
      publisher.publishChange(change);
      planner.logRevocations(change);
    }

    @Override
    public void handleRequestEnd() {
      granter.setPermit(createPermit());
      requestRound();
    }

    @Override
    public void handleFatalError(String message) {
      haltProcess(message);
    }
  }
}
