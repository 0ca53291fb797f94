package dev.braid.core.coordinator;

import dev.braid.core.control.ControlMessage.SessionEnded;
import dev.braid.core.control.Messenger;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Tells the workers whose tasks wait for a session (R6) as soon as it is fenced. The write that
 * removes the session tells them again, so a lost notice costs only the time of that write.
 */
final class FenceNotifier {
  private final Messenger messenger;

  /** By revoked session, the workers that have not had its notice yet. */
  private final Map<Integer, Set<String>> waitingAddresses = new HashMap<>();

  FenceNotifier(Messenger messenger) {
    this.messenger = messenger;
  }

  void handleStateChange(ClusterState state, StateChange change) {
    waitingAddresses.keySet().removeIf(sessionId -> state.findSession(sessionId) == null);
    for (TaskPlacement task : change.tasks()) {
      WorkerSession worker = state.findSession(task.session());
      if (worker != null) {
        for (int sessionId : task.unfencedSessions()) {
          waitingAddresses
              .computeIfAbsent(sessionId, key -> new TreeSet<>())
              .add(worker.getNode().address());
        }
      }
    }
  }

  void sendNotices(Collection<Integer> fencedSessionIds, ClusterState state) {
    for (int sessionId : fencedSessionIds) {
      Set<String> addresses = waitingAddresses.remove(sessionId);
      WorkerSession session = state.findSession(sessionId);
      if (addresses != null && session != null) {
        messenger.broadcastMessage(
            addresses, new SessionEnded(sessionId, session.registration().nonce()));
      }
    }
  }
}
