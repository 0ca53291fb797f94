package dev.braid.core.control;

import dev.braid.core.health.WorkerHealth;
import dev.braid.core.host.TaskReport;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.lease.LeaseStatus;
import dev.braid.core.lease.SendTime;
import dev.braid.core.load.LoadMeasurement;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.core.placement.WorkerSession;
import java.util.List;

/** A message between a worker and a coordinator, or between two coordinators. */
public sealed interface ControlMessage {
  /** A worker asks every coordinator for a session, until the state has one with its nonce. */
  record JoinRequest(WorkerRegistration registration) implements ControlMessage {}

  /**
   * A worker asks every coordinator to extend its lease.
   *
   * @param reportSequence the number of the last task report that the worker has sent
   * @param pendingRestoreBytes what the worker still has to download, with preloads weighted less
   */
  record Heartbeat(
      int session,
      SendTime sendTime,
      long reportSequence,
      long pendingRestoreBytes,
      WorkerHealth health,
      LeaseStatus lease)
      implements ControlMessage {}

  /**
   * A coordinator grants a heartbeat, whose health and lease status the wire format leaves out.
   *
   * @param generations the generation of every coordinator slot, as far as the sender knows
   * @param receivedReportSequence the sender has every task report up to this number
   * @param wallMillis the sender's wall clock
   */
  record Grant(
      Heartbeat heartbeat,
      int slot,
      long wallMillis,
      List<Integer> generations,
      long stateVersion,
      long receivedReportSequence,
      RestoreShare restoreShare)
      implements ControlMessage {}

  /**
   * A session has no lease and never gets one again (R12). The coordinators hear that from its
   * worker, or from the watcher that has seen the worker's process exit. They tell each other, and
   * the workers that wait for the session.
   *
   * @param nonce that of the session's registration
   */
  record SessionEnded(int session, long nonce) implements ControlMessage {
    /** Returns whether {@code state} has exactly this session, and has not fenced it yet. */
    public boolean appliesTo(ClusterState state) {
      WorkerSession stored = state.findSession(session);
      return stored != null && stored.registration().nonce() == nonce;
    }
  }

  /**
   * A coordinator answers a join request, or a heartbeat that it does not grant. A worker answers a
   * grant from an earlier state than its own.
   */
  record VersionNotice(long stateVersion) implements ControlMessage {}

  /**
   * A coordinator tells a session that it will get this epoch of a task if the task's worker stays
   * silent.
   */
  record EarlySuccessor(int session, long taskKey, int epoch, int loop) implements ControlMessage {}

  /** A worker asks one coordinator for the changes after {@code knownVersion}. */
  record StateRequest(long knownVersion) implements ControlMessage {}

  /** A coordinator sends a worker consecutive stored changes, or a snapshot. */
  record StateUpdate(List<StateChange> changes) implements ControlMessage {}

  /** A worker sends the last report of each task that has one numbered in the range. */
  record TaskReports(int session, long afterSequence, long lastSequence, List<TaskReport> reports)
      implements ControlMessage {}

  /** A worker sends its load every few seconds, for placement. */
  record LoadReport(int session, LoadMeasurement measurement) implements ControlMessage {}

  /**
   * A worker sends its tasks' statistics with its load, for the status of large jobs.
   *
   * @param encodedTasks only a status request decodes them
   */
  record StatisticsReport(int session, EncodedStatistics encodedTasks) implements ControlMessage {}

  /** A worker has seen more partitions in one of a job's input topics than the job lists. */
  record PartitionCount(int jobId, int topicIndex, int partitionCount) implements ControlMessage {}

  /** A source of a job from an earlier release is ready to take the current input rules. */
  record RuleSwitchRequest(SwitchProposal proposal) implements ControlMessage {}

  /** A worker has just refreshed the preloads of the tasks with these placement keys. */
  record PreloadedTasks(int session, List<Long> taskKeys) implements ControlMessage {}

  /**
   * A worker says that this epoch of a task is ending its process, or is about to. An empty {@code
   * cause} withdraws the epoch's earlier report.
   */
  record CrashReport(int session, int jobId, TaskId task, int epoch, String cause)
      implements ControlMessage {
    public boolean isWithdrawal() {
      return cause.isEmpty();
    }
  }

  /** A worker sends the positions of its sources when they change, and with each heartbeat. */
  record SentPositionReport(List<SentPosition> positions) implements ControlMessage {}

  /** A worker asks for the position of a source whose epochs before {@code epoch} are fenced. */
  record SentPositionRequest(long taskKey, int epoch) implements ControlMessage {}

  /** A coordinator answers the request for {@code epoch}. */
  record SentPositionReply(int epoch, SentPosition position) implements ControlMessage {}

  /** A worker is about to exit. It repeats this with each heartbeat. */
  record ExitRequest(int session) implements ControlMessage {}

  /** A coordinator tells the others that it starts to store a change that only it can plan. */
  record WriteNotice() implements ControlMessage {}

  /** A coordinator tells the others of a change that it has stored, and of the object's new tag. */
  record StoredChange(StateChange change, String tag) implements ControlMessage {}

  /**
   * A coordinator tells the others what it observes, periodically and after each change.
   *
   * @param sequence rises with each status of one process
   * @param isWritingSlowly whether the sender has a pending write that the others should wait for
   * @param readTimeoutNanos twice the duration of the sender's recent reads of the store
   * @param unheardSessions the active sessions that the sender has not heard for seconds
   * @param confirmedSessions revoked sessions whose last grant from the sender's slot has expired
   * @param exitingSlots the slots, the sender's included, that it knows to be about to exit
   * @param stamps the sender's current stamp in its own slot, and the last that it has received
   *     from each other slot
   */
  record PeerStatus(
      int slot,
      int generation,
      long sequence,
      long stateVersion,
      boolean isStoreReachable,
      boolean isWritingSlowly,
      long readTimeoutNanos,
      List<UnheardSession> unheardSessions,
      List<Integer> suspectedSessions,
      List<Integer> confirmedSessions,
      List<Integer> exitingSlots,
      List<Long> stamps)
      implements ControlMessage {
    public boolean isExiting() {
      return exitingSlots.contains(slot);
    }
  }

  /** A coordinator that has restarted and cannot read the store asks a peer for its state. */
  record StateCopyRequest(long stamp) implements ControlMessage {}

  /** A coordinator that grants leases answers the request with {@code stamp}. */
  record StateCopy(long stamp, StateChange snapshot) implements ControlMessage {}

  /** A session of which a coordinator has every task report up to {@code receivedSequence}. */
  record UnheardSession(int session, long receivedSequence) {}

  /** A coordinator answers a status with the missing reports of each session that is healthy. */
  record RelayedReports(List<TaskReports> sessions) implements ControlMessage {}

  /** A coordinator's status, which a worker passes on to the peer at {@code targetAddress}. */
  record RelayedStatus(
      String originAddress, String targetAddress, PeerStatus status, boolean needsReply)
      implements ControlMessage {}
}
