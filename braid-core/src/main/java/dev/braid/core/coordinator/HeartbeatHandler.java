package dev.braid.core.coordinator;

import dev.braid.base.runtime.Clock;
import dev.braid.core.control.ControlMessage.Heartbeat;
import dev.braid.core.control.ControlMessage.VersionNotice;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.grant.LeaseGranter;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import dev.braid.core.coordinator.store.StateReplica;

/** The part of a heartbeat's work that runs on the coordinator's own thread. */
final class HeartbeatHandler {
  private final Clock clock;
  private final StateReplica replica;
  private final Messenger messenger;
  private final LeaseGranter granter;
  private final FailureDetector detector;
  private final ReportTable reports;
  private final Planner planner;

  HeartbeatHandler(
      Clock clock,
      StateReplica replica,
      Messenger messenger,
      LeaseGranter granter,
      FailureDetector detector,
      ReportTable reports,
      Planner planner) {
    this.clock = clock;
    this.replica = replica;
    this.messenger = messenger;
    this.granter = granter;
    this.detector = detector;
    this.reports = reports;
    this.planner = planner;
  }

  /** Handles a heartbeat that {@link Coordinator#receiveMessage} has not granted. */
  void handleHeartbeat(Envelope envelope, Heartbeat heartbeat) {
    checkReportSequence(heartbeat);
    boolean isGranted = granter.tryGrantLease(envelope);
    recordHeartbeat(heartbeat, isGranted, clock.getNanos());
    if (!isGranted) {
      messenger.sendMessage(
          envelope.senderAddress(), new VersionNotice(replica.getState().getVersion()));
    }
  }

  void handleGrantedHeartbeat(Heartbeat heartbeat, long arrivalNanos) {
    checkReportSequence(heartbeat);
    recordHeartbeat(heartbeat, /* isGranted= */ true, arrivalNanos);
  }

  /** Messages are handled in order, so a report that the heartbeat names and this lacks is lost. */
  private void checkReportSequence(Heartbeat heartbeat) {
    long receivedSequence = reports.getReceivedSequence(heartbeat.session());
    if (receivedSequence < heartbeat.reportSequence()) {
      granter.recordReportLoss(heartbeat.session(), receivedSequence);
    }
  }

  private void recordHeartbeat(Heartbeat heartbeat, boolean isGranted, long arrivalNanos) {
    detector.recordHeartbeat(heartbeat.session(), heartbeat.health(), arrivalNanos);
    planner.recordHealth(heartbeat, replica.getState());
    detector.recordLeaseStatus(heartbeat.session(), isGranted, heartbeat.lease().wasValid());
  }
}
