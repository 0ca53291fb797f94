package dev.braid.core.coordinator;

import dev.braid.core.control.ControlMessage.RelayedReports;
import dev.braid.core.control.ControlMessage.UnheardSession;
import dev.braid.core.control.Messenger;
import java.util.List;

/** Gives a coordinator the task reports of the workers that only its peers hear. */
final class ReportRelay {
  private final Messenger messenger;
  private final FailureDetector detector;
  private final ReportTable reports;

  ReportRelay(Messenger messenger, FailureDetector detector, ReportTable reports) {
    this.messenger = messenger;
    this.detector = detector;
    this.reports = reports;
  }

  List<UnheardSession> listUnheardSessions() {
    return detector.listUnheardSessions().stream()
        .map(sessionId -> new UnheardSession(sessionId, reports.getReceivedSequence(sessionId)))
        .toList();
  }

  /** Answers for those of a peer's {@code unheardSessions} that are healthy here. */
  void sendReports(String peerAddress, List<UnheardSession> unheardSessions) {
    List<UnheardSession> healthySessions =
        unheardSessions.stream().filter(unheard -> detector.isHealthy(unheard.session())).toList();
    if (!healthySessions.isEmpty()) {
      messenger.sendMessage(
          peerAddress, new RelayedReports(reports.collectMissingReports(healthySessions)));
    }
  }
}
