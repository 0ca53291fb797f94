package dev.braid.core.coordinator.peer;

import dev.braid.core.control.ControlMessage.RelayedReports;
import dev.braid.core.control.ControlMessage.UnheardSession;
import dev.braid.core.control.Messenger;
import dev.braid.core.coordinator.liveness.FailureDetector;
import dev.braid.core.coordinator.report.ReportTable;
import java.util.List;

/** Gives a coordinator the task reports of the workers that only its peers hear. */
public final class ReportRelay {
  private final Messenger messenger;
  private final FailureDetector detector;
  private final ReportTable reports;

  public ReportRelay(Messenger messenger, FailureDetector detector, ReportTable reports) {
    this.messenger = messenger;
    this.detector = detector;
    this.reports = reports;
  }

  public List<UnheardSession> listUnheardSessions() {
    return detector.listUnheardSessions().stream()
        .map(sessionId -> new UnheardSession(sessionId, reports.getReceivedSequence(sessionId)))
        .toList();
  }

  /** Answers for those of a peer's {@code unheardSessions} that are healthy here. */
  public void sendReports(String peerAddress, List<UnheardSession> unheardSessions) {
    List<UnheardSession> healthySessions =
        unheardSessions.stream().filter(unheard -> detector.isHealthy(unheard.session())).toList();
    if (!healthySessions.isEmpty()) {
      messenger.sendMessage(
          peerAddress, new RelayedReports(reports.collectMissingReports(healthySessions)));
    }
  }
}
