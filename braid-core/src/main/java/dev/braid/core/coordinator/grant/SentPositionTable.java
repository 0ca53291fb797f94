package dev.braid.core.coordinator.grant;

import dev.braid.base.runtime.CriticalSection;
import dev.braid.core.channel.SourceChecksum;
import dev.braid.core.control.ControlMessage.SentPositionReply;
import dev.braid.core.control.ControlMessage.SentPositionReport;
import dev.braid.core.control.ControlMessage.SentPositionRequest;
import dev.braid.core.control.ControlTransport;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.Messenger;
import dev.braid.core.control.SentPosition;
import dev.braid.core.placement.ClusterState;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest {@link SentPosition} of each source. Like a lease, it is served on any thread, so
 * that no source's start waits for planning.
 */
public final class SentPositionTable {
  private final CriticalSection section;
  private final Messenger messenger;
  private final Map<Long, SourceChecksum> checksumsByTaskKey = new HashMap<>();
  private ClusterState state = ClusterState.EMPTY;

  public SentPositionTable(ControlTransport transport, String ownAddress, CriticalSection section) {
    this.section = section;
    this.messenger = new Messenger(transport, ownAddress);
  }

  public void handleState(ClusterState newState) {
    section.runExclusively(
        () -> {
          state = newState;
          messenger.setClusterId(newState.getClusterId());
          checksumsByTaskKey.keySet().removeIf(taskKey -> !newState.hasJobOfTask(taskKey));
        });
  }

  /** Handles a {@link SentPositionReport} or a {@link SentPositionRequest}. */
  public void handleEnvelope(Envelope envelope) {
    section.runExclusively(
        () -> {
          if (envelope.clusterId() != state.getClusterId()) {
            return;
          }
          if (envelope.message() instanceof SentPositionReport report) {
            report.positions().forEach(this::recordPosition);
          } else if (envelope.message() instanceof SentPositionRequest request) {
            SentPosition position =
                new SentPosition(request.taskKey(), checksumsByTaskKey.get(request.taskKey()));
            messenger.sendMessage(
                envelope.senderAddress(), new SentPositionReply(request.epoch(), position));
          }
        });
  }

  private void recordPosition(SentPosition position) {
    if (position.checksum() != null && state.hasJobOfTask(position.taskKey())) {
      checksumsByTaskKey.merge(
          position.taskKey(), position.checksum(), SourceChecksum::selectLater);
    }
  }
}
