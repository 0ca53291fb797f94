package dev.braid.core.worker;

import dev.braid.base.runtime.Clock;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.control.ControlEnvironment;
import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.ControlMessage.EarlySuccessor;
import dev.braid.core.control.ControlMessage.ExitRequest;
import dev.braid.core.control.ControlMessage.Grant;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlMessage.JoinRequest;
import dev.braid.core.control.ControlMessage.PartitionCount;
import dev.braid.core.control.ControlMessage.PreloadedTasks;
import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.ControlMessage.StateRequest;
import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.ControlMessage.VersionNotice;
import dev.braid.core.control.ControlSettings;
import dev.braid.core.control.EncodedStatistics;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.control.Messenger;
import dev.braid.core.control.RestoreShare;
import dev.braid.core.health.HealthMonitor;
import dev.braid.core.health.HealthProber;
import dev.braid.core.health.WorkerHealth;
import dev.braid.core.host.HostAssignment;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.host.TaskAssignment;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.lease.MajorityLease;
import dev.braid.core.lease.SendTime;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import dev.braid.state.store.StoreResources;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a worker's session and lease (R12), applies the cluster's state changes in order, and tells
 * each event loop what to run (R6).
 *
 * <p>All methods run on the worker's heartbeat thread, except where noted. Call {@link #step} after
 * any of them.
 */
public final class WorkerAgent {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerAgent.class);
  private static final long JOIN_WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int MAX_STATE_BACKOFF_COUNT = 3;
  private static final int WORKERS_PER_BROADCAST_INTERVAL = 1000;

  private final ControlEnvironment environment;
  private final StoreResources storeResources;
  private final AssignmentListener listener;
  private final Messenger messenger;
  private final HealthMonitor health;
  private volatile WorkerHealth lastHealth = WorkerHealth.NORMAL;
  private final WorkerShutdown shutdown;
  private final List<String> configuredAddresses;
  private final Set<String> coordinatorAddresses;

  private final Set<PartitionCount> partitionCounts = new LinkedHashSet<>();
  private final List<ControlMessage> pendingMeasurements = new ArrayList<>();
  private final Set<Long> preloadedTaskKeys = new TreeSet<>();
  private final SentPositionExchange sentPositions =
      new SentPositionExchange(this::broadcastMessage);
  private volatile WorkerRegistration registration;
  private volatile ClusterState state = ClusterState.EMPTY;
  private volatile @Nullable Session session;
  private boolean hasNewAssignments;
  private boolean isDrained;

  private long sentReportSequence;
  private long nextHeartbeatNanos;
  private long nextStateRequestNanos;
  private int stateBackoffCount;
  private long behindSinceNanos = Clock.NEVER;
  private long nextJoinWarningNanos = Clock.NEVER;

  private record Session(int id, MajorityLease lease, SessionTasks tasks) {}

  public WorkerAgent(
      ControlEnvironment environment,
      NodeInfo node,
      int loopCount,
      List<String> coordinatorAddresses,
      StoreResources storeResources,
      HealthProber prober,
      AssignmentListener listener) {
    JobDefinition.initializeCodec();
    this.environment = environment;
    this.storeResources = storeResources;
    this.listener = listener;
    this.configuredAddresses = List.copyOf(coordinatorAddresses);
    this.coordinatorAddresses = new LinkedHashSet<>(coordinatorAddresses);
    messenger = new Messenger(environment.transport(), node.address());
    shutdown = new WorkerShutdown(environment.clock());
    health =
        new HealthMonitor(
            environment.clock(),
            prober,
            node.address(),
            environment.settings().heartbeatIntervalNanos());
    registration = createRegistration(environment, node, loopCount, false);
  }

  /** Returns the newest state that this worker knows. Safe to call from any thread. */
  public ClusterState getClusterState() {
    return state;
  }

  /** Returns whether the worker has a session with a valid lease. Safe to call from any thread. */
  public boolean isReady() {
    Session current = session;
    return current != null && current.lease().isValid();
  }

  /**
   * Returns whether the worker has no tasks because it misses other workers. Safe on any thread.
   */
  public boolean isCutOff() {
    return health.isCutOff();
  }

  /** Returns the measurements of the last heartbeat. Safe on any thread. */
  public WorkerHealth getHealth() {
    return lastHealth;
  }

  /** Handles a coordinator's message, or throws {@link FormatException}. */
  public void handleMessage(byte[] bytes) {
    Envelope envelope = messenger.decodeMessage(bytes);
    if (envelope != null) {
      handleEnvelope(envelope);
    }
  }

  /** Handles a decoded message of this cluster. */
  public void handleEnvelope(Envelope envelope) {
    String sender = envelope.senderAddress();
    if (envelope.message() instanceof Grant grant) {
      handleGrant(sender, grant);
    } else if (envelope.message() instanceof VersionNotice notice) {
      maybeRequestState(sender, notice.stateVersion());
    } else if (envelope.message() instanceof StateUpdate update) {
      update.changes().forEach(change -> handleChange(sender, change));
    } else if (envelope.message() instanceof SessionEnded ended) {
      handleFenceNotice(ended);
    } else if (envelope.message() instanceof EarlySuccessor request) {
      handleEarlySuccessor(request);
    } else if (envelope.message() instanceof ControlMessage.SentPositionReply reply) {
      hasNewAssignments |= sentPositions.recordReply(sender, reply, state.getMajorityCount());
    } else if (envelope.message() instanceof ControlMessage.RelayedStatus relayed
        && coordinatorAddresses.contains(relayed.targetAddress())) {
      messenger.sendMessage(relayed.targetAddress(), relayed);
    }
  }

  public void handleTaskReport(TaskReport report) {
    Session current = session;
    if (current != null) {
      current.tasks().recordReport(report);
    }
  }

  /**
   * Passes on, with the next heartbeat, that an input topic of a job has {@code partitionCount}
   * partitions.
   */
  public void handlePartitionCount(int jobId, int topicIndex, int partitionCount) {
    partitionCounts.add(new PartitionCount(jobId, topicIndex, partitionCount));
  }

  public void handleSentPosition(int jobId, TaskId source, SourceChecksum position) {
    sentPositions.recordPosition(TaskPlacement.packKey(jobId, source), position);
  }

  /** Sends this worker's load to the coordinators, if it has a session. */
  public void reportLoad(LoadMeasurement measurement) {
    Session current = session;
    if (current != null) {
      sendMeasurement(new ControlMessage.LoadReport(current.id(), measurement));
    }
  }

  /** Sends the tasks' statistics to the coordinators, if this worker has a session. */
  public void reportStatistics(EncodedStatistics encodedTasks) {
    Session current = session;
    if (current != null && encodedTasks.bytes().length > 0) {
      sendMeasurement(new ControlMessage.StatisticsReport(current.id(), encodedTasks));
    }
  }

  /** Passes {@code proposal} on at once, since its source may be waiting at that offset. */
  public void handleSwitchProposal(SwitchProposal proposal) {
    broadcastMessage(new ControlMessage.RuleSwitchRequest(proposal));
  }

  /**
   * Passes on, with the next heartbeat, that a task is preloaded here. The first source, and the
   * first task of any other kind, also wait for connections to their peers, so repeat the call.
   */
  public void handlePreload(int jobId, TaskId task) {
    Session current = session;
    if (current == null || pollConnections(current.tasks(), task.kind())) {
      preloadedTaskKeys.add(TaskPlacement.packKey(jobId, task));
    }
  }

  /**
   * Asks the coordinators to move this session's tasks away, or to stop all jobs if no other worker
   * takes tasks. Call it until the result {@link ExitProgress#isFinished}.
   */
  public ExitProgress prepareExit() {
    isDrained = true;
    Session current = session;
    return current == null
        ? shutdown.prepareExit(state, WorkerSession.NONE, 0, false)
        : shutdown.prepareExit(state, current.id(), current.tasks().countTasks(), isReady());
  }

  /** Tells the coordinators that {@code task} is ending this process, and how. */
  public void reportCrash(TaskAssignment task, String cause) {
    broadcastMessage(createCrashReport(task, cause));
  }

  /** Tells the coordinators that {@code task} has not ended this process after all. */
  public void withdrawCrashReport(TaskAssignment task) {
    Session current = session;
    // An earlier release takes this for a report, which would count at once without a session.
    if (current != null) {
      broadcastMessage(
          new ControlMessage.CrashReport(
              current.id(), task.jobId(), task.task(), task.epoch(), ""));
    }
  }

  /** Returns the message of {@link #reportCrash}. Safe to call from any thread. */
  public byte[] encodeCrashReport(TaskAssignment task, String cause) {
    return MessageCodec.encodeEnvelope(
        new Envelope(
            state.getClusterId(), registration.node().address(), createCrashReport(task, cause)));
  }

  /**
   * Returns the message that fences the current session, or null without a session. It may be sent
   * only after this process has exited (R12).
   */
  public byte @Nullable [] encodeExitReport() {
    Session current = session;
    return current == null
        ? null
        : messenger.encodeMessage(new SessionEnded(current.id(), registration.nonce()));
  }

  public List<String> listCoordinatorAddresses() {
    return List.copyOf(coordinatorAddresses);
  }

  /** Returns whether this worker is connected to the peers of a task of {@code kind}. */
  private boolean pollConnections(SessionTasks tasks, TaskKind kind) {
    return kind == TaskKind.SOURCE
        ? tasks.hasSource() || health.pollConnectionsToAllWorkers(state)
        : tasks.countTasks() > 0 || health.pollConnectionsToSourceWorkers(state);
  }

  /** A worker that has joined a running job may get a lost owner at any time, without a preload. */
  private void maybeConnectToSourceWorkers(Session current) {
    WorkerSession stored = state.findSession(current.id());
    if (stored != null
        && stored.mode() == WorkerSession.Mode.NEEDS_SHARE
        && current.tasks().countTasks() == 0) {
      var unused = health.pollConnectionsToSourceWorkers(state);
    }
  }

  private ControlMessage createCrashReport(TaskAssignment task, String cause) {
    Session current = session;
    return new ControlMessage.CrashReport(
        current == null ? WorkerSession.NONE : current.id(),
        task.jobId(),
        task.task(),
        task.epoch(),
        "%s: %.400s".formatted(registration.node().id(), cause));
  }

  /** Hands out new assignments, sends what is due, and returns the next deadline on the clock. */
  public long step() {

    Session current = session;
    if (current != null) {
      hasNewAssignments |=
          current
              .tasks()
              .getEarlySuccessors()
              .removeExpiredRequests(environment.clock().getNanos());
      maybePublishAssignments(current);
      maybeSendReports(current);
    }
    long now = environment.clock().getNanos();
    if (now >= nextHeartbeatNanos) {
      long intervalNanos = environment.settings().computeHeartbeatIntervalNanos(state);
      nextHeartbeatNanos = now + intervalNanos;
      WorkerHealth measuredHealth =
          health.runRound(
              state,
              current == null ? WorkerSession.NONE : current.id(),
              current != null && current.tasks().hasKafkaTask());
      health.setRoundInterval(intervalNanos);
      lastHealth = measuredHealth;
      if (current == null) {
        broadcastMessage(new JoinRequest(registration));
        maybeWarnOfPendingJoin(now);
      } else {
        nextJoinWarningNanos = Clock.NEVER;
        if (shutdown.isExiting()) {
          broadcastMessage(new ExitRequest(current.id()));
        }
        SendTime sendTime = SendTime.readClock(environment.clock());
        broadcastMessage(
            new Heartbeat(
                current.id(),
                sendTime,
                sentReportSequence,
                storeResources.getPendingRestoreBytes(),
                measuredHealth,
                current.lease().pollStatus()));
        sendObservations(current);
        maybeConnectToSourceWorkers(current);
      }
      sentPositions.sendWithHeartbeat(
          now, taskKey -> current != null && current.tasks().hasTask(taskKey));
    }
    return Math.min(nextHeartbeatNanos, sentPositions.step(now, state.getSessions().size()));
  }

  /** A worker gets no state before its first session, so only a coordinator knows the cause. */
  private void maybeWarnOfPendingJoin(long nowNanos) {
    if (nowNanos >= nextJoinWarningNanos) {
      LOG.warn(
          "No coordinator admits this worker. Another worker may have its id {}, or {} may lack a majority or the object store. Their logs name the cause",
          registration.node().id(),
          coordinatorAddresses);
      nextJoinWarningNanos = Clock.NEVER;
    }
    nextJoinWarningNanos = Math.min(nextJoinWarningNanos, nowNanos + JOIN_WARNING_INTERVAL_NANOS);
  }

  private void handleGrant(String sender, Grant grant) {
    Session current = session;
    Heartbeat heartbeat = grant.heartbeat();
    if (current == null || heartbeat.session() != current.id()) {
      return;
    }
    boolean hasHadLease = current.lease().isGrantedAfter(Long.MIN_VALUE);
    current.lease().recordCoordinatorTime(grant.slot(), grant.wallMillis(), heartbeat.sendTime());
    current.lease().recordGrant(grant.slot(), grant.generations(), heartbeat.sendTime());
    if (!hasHadLease && current.lease().isValid()) {
      // A session gets tasks only once it has reported a lease.
      nextHeartbeatNanos = 0;
    }
    RestoreShare share = grant.restoreShare();
    storeResources.setRestoreBudget(share.bytesPerSecond(), share.requestsPerSecond());
    if (grant.receivedReportSequence() < heartbeat.reportSequence()) {
      messenger.sendMessage(sender, current.tasks().collectReports(grant.receivedReportSequence()));
    }
    if (grant.stateVersion() < state.getVersion()) {
      messenger.sendMessage(sender, new VersionNotice(state.getVersion()));
    }
    if (grant.stateVersion() > state.getVersion()) {
      long now = environment.clock().getNanos();
      behindSinceNanos = Math.min(behindSinceNanos, now);
      if (now - behindSinceNanos >= computeBroadcastNanos()) {
        maybeRequestState(sender, grant.stateVersion());
      }
    }
  }

  /** Returns by how much a grant can overtake the change that it names: 300 ms at 2,000 workers. */
  private long computeBroadcastNanos() {
    return environment.settings().heartbeatIntervalNanos()
        * Math.round(
            (float) state.getHeader().expectedWorkerCount() / WORKERS_PER_BROADCAST_INTERVAL);
  }

  private void handleFenceNotice(SessionEnded ended) {
    Session current = session;
    if (current != null && ended.appliesTo(state)) {
      hasNewAssignments |= current.tasks().recordFence(ended.session(), state);
    }
  }

  private void handleEarlySuccessor(EarlySuccessor request) {
    Session current = session;
    if (current != null && request.session() == current.id()) {
      long lifetimeNanos = environment.settings().getEarlySuccessorLifetimeNanos();
      current
          .tasks()
          .getEarlySuccessors()
          .addRequest(request, environment.clock().getNanos() + lifetimeNanos);
      hasNewAssignments = true;
    }
  }

  /** Asks for missing changes, one coordinator at a time, since the reply may be a snapshot. */
  private void maybeRequestState(String coordinatorAddress, long availableVersion) {
    long now = environment.clock().getNanos();
    if (availableVersion > state.getVersion() && now >= nextStateRequestNanos) {
      nextStateRequestNanos =
          now + ((environment.settings().leaseNanos() / 2) << stateBackoffCount);
      if (computeBroadcastNanos() > 0) {
        // The reply may be queued behind those to thousands of workers, and a copy adds to that.
        stateBackoffCount = Math.min(MAX_STATE_BACKOFF_COUNT, stateBackoffCount + 1);
      }
      messenger.sendMessage(coordinatorAddress, new StateRequest(state.getVersion()));
    }
  }

  private void handleChange(String sender, StateChange change) {
    if (!state.canApply(change)) {
      maybeRequestState(sender, change.version());
      return;
    }
    WorkerSession joinedSession = session == null ? findOwnSession(change) : null;
    if (state.getVersion() == 0 && joinedSession == null) {
      // Only the nonce proves that a state belongs to the cluster that this worker asked to join.
      return;
    }
    state = state.applyChange(change);
    messenger.setClusterId(state.getClusterId());
    hasNewAssignments = true;
    nextStateRequestNanos = 0;
    stateBackoffCount = 0;
    behindSinceNanos = Clock.NEVER;
    if (!change.coordinators().isEmpty()) {
      coordinatorAddresses.retainAll(configuredAddresses);
      state.listCoordinatorNodes().forEach(node -> coordinatorAddresses.add(node.address()));
    }
    if (joinedSession != null) {
      startSession(joinedSession.id());
    }
    Session current = session;
    WorkerSession stored = current == null ? null : state.findSession(current.id());
    isDrained |= stored != null && stored.isDraining();
    if (current != null && state.isSessionActive(current.id())) {
      current.tasks().applyPlacements(change.tasks());
    } else if (current != null) {
      endSession(current);
    }
  }

  private @Nullable WorkerSession findOwnSession(StateChange change) {
    return change.sessions().stream()
        .filter(candidate -> candidate.registration().equals(registration))
        .reduce((older, newer) -> newer)
        .orElse(null);
  }

  private void startSession(int sessionId) {
    LOG.info("Worker {} joined as session {}", registration.node().id(), sessionId);
    MajorityLease lease =
        new MajorityLease(
            environment.clock(), registration.leaseNanos(), state.getHeader().coordinatorCount());
    session = new Session(sessionId, lease, new SessionTasks(sessionId));
    sentReportSequence = 0;
    nextHeartbeatNanos = 0;
  }

  private void endSession(Session revoked) {
    LOG.warn(
        "Session {} of worker {} was revoked; dropping its tasks and joining again",
        revoked.id(),
        registration.node().id());
    revoked.lease().endLease();
    health.handleRevocation();
    broadcastMessage(new SessionEnded(revoked.id(), registration.nonce()));
    session = null;
    HostAssignment empty =
        new HostAssignment(revoked.lease(), state.listRunningJobs(), List.of(), List.of());
    for (int loop = 0; loop < registration.loopCount(); loop++) {
      listener.applyAssignment(loop, empty);
    }
    registration =
        createRegistration(environment, registration.node(), registration.loopCount(), isDrained);
    nextHeartbeatNanos = 0;
  }

  private void maybePublishAssignments(Session current) {
    if (!hasNewAssignments) {
      return;
    }
    hasNewAssignments = false;
    List<JobPlacement> jobs = state.listRunningJobs();

    List<List<TaskAssignment>> loops = current.tasks().assignTasks(state, registration.loopCount());
    List<List<PreloadAssignment>> preloads =
        current.tasks().assignPreloads(state, registration.loopCount());
    for (int loop = 0; loop < loops.size(); loop++) {
      loops.get(loop).replaceAll(sentPositions::completeAssignment);
      listener.applyAssignment(
          loop, new HostAssignment(current.lease(), jobs, loops.get(loop), preloads.get(loop)));
    }
  }

  private void maybeSendReports(Session current) {
    if (current.tasks().getLastSequence() > sentReportSequence) {
      sentPositions.flushPositions(environment.clock().getNanos());
      broadcastMessage(current.tasks().collectReports(sentReportSequence));
      sentReportSequence = current.tasks().getLastSequence();
    }
  }

  /** While heartbeats are at their budget, {@code report} shares the next one's packet. */
  private void sendMeasurement(ControlMessage report) {
    ControlSettings settings = environment.settings();
    if (settings.computeHeartbeatIntervalNanos(state) > settings.heartbeatIntervalNanos()) {
      pendingMeasurements.add(report);
    } else {
      broadcastMessage(report);
    }
  }

  /** Sends each observation once. Its origin repeats it for as long as it is true. */
  private void sendObservations(Session current) {
    partitionCounts.forEach(this::broadcastMessage);
    partitionCounts.clear();
    pendingMeasurements.forEach(this::broadcastMessage);
    pendingMeasurements.clear();
    // A worker that only a minority hears could not run the tasks, and is about to be revoked.
    if (!preloadedTaskKeys.isEmpty() && current.lease().isValid()) {
      broadcastMessage(new PreloadedTasks(current.id(), List.copyOf(preloadedTaskKeys)));
    }
    preloadedTaskKeys.clear();
  }

  private void broadcastMessage(ControlMessage message) {
    messenger.broadcastMessage(coordinatorAddresses, message);
  }

  private static WorkerRegistration createRegistration(
      ControlEnvironment environment, NodeInfo node, int loopCount, boolean isDrained) {
    return new WorkerRegistration(
        node,
        loopCount,
        environment.settings().leaseNanos(),
        environment.random().nextLong(),
        isDrained);
  }
}
