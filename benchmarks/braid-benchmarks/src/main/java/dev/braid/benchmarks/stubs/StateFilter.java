package dev.braid.benchmarks.stubs;

import dev.braid.core.control.ControlMessage.StateUpdate;
import dev.braid.core.control.Envelope;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.TaskPlacement;
import dev.braid.core.placement.WorkerSession;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reduces each state change to what one stub needs: its own tasks and sessions, the sources, the
 * real workers and the revoked sessions. Otherwise each change would cost the stubs' process time
 * and memory in proportion to workers times tasks. See journal/cheap-scale-tests.md.
 */
final class StateFilter {
  private final String address;
  private final UpdateCache cache;
  private final Set<Integer> ownSessionIds = new HashSet<>();

  /** The keys of all tasks that have ever had this stub as their worker or successor. */
  private final Set<Long> ownTaskKeys = new HashSet<>();

  /** The last state updates that the stubs of one loop have received, decoded once. */
  static final class UpdateCache {
    private static final int MAX_ENTRY_COUNT = 16;

    private final Deque<Update> updates = new ArrayDeque<>();

    private void addUpdate(Update update) {
      updates.addFirst(update);
      if (updates.size() > MAX_ENTRY_COUNT) {
        updates.removeLast();
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record Update(byte[] packet, Envelope envelope, List<IndexedChange> changes) {}

  private static final class IndexedChange {
    final StateChange change;
    final List<WorkerSession> commonSessions = new ArrayList<>();
    final Map<String, List<WorkerSession>> stubSessionsByAddress = new HashMap<>();
    final Map<Long, TaskPlacement> sourcesByKey = new HashMap<>();
    final Map<Long, TaskPlacement> tasksByKey = new HashMap<>();
    final Map<Integer, List<Long>> taskKeysBySession = new HashMap<>();

    IndexedChange(StateChange change) {
      this.change = change;
      for (WorkerSession session : change.sessions()) {
        if (session.isRevoked() || !StubProcess.isStub(session.getNode().id())) {
          commonSessions.add(session);
        } else {
          stubSessionsByAddress
              .computeIfAbsent(session.getNode().address(), absent -> new ArrayList<>())
              .add(session);
        }
      }
      for (TaskPlacement task : change.tasks()) {
        (task.task().kind() == TaskKind.SOURCE ? sourcesByKey : tasksByKey)
            .put(task.getKey(), task);
        for (int session : List.of(task.session(), task.getSuccessorSession())) {
          taskKeysBySession
              .computeIfAbsent(session, absent -> new ArrayList<>())
              .add(task.getKey());
        }
      }
    }
  }

  /** All filters that share {@code cache} must run on one thread. */
  StateFilter(String address, UpdateCache cache) {
    this.address = address;
    this.cache = cache;
  }

  /** Decodes {@code packet}, and filters it if it is a state update. */
  Envelope decodeMessage(byte[] packet) {
    for (Update cached : cache.updates) {
      if (Arrays.equals(cached.packet(), packet)) {
        return filterUpdate(cached);
      }
    }
    Envelope envelope = MessageCodec.decodeEnvelope(packet);
    if (!(envelope.message() instanceof StateUpdate message)) {
      return envelope;
    }
    Update update =
        new Update(packet, envelope, message.changes().stream().map(IndexedChange::new).toList());
    cache.addUpdate(update);
    return filterUpdate(update);
  }

  private Envelope filterUpdate(Update update) {
    return new Envelope(
        update.envelope().clusterId(),
        update.envelope().senderAddress(),
        new StateUpdate(update.changes().stream().map(this::filterChange).toList()));
  }

  private StateChange filterChange(IndexedChange indexed) {
    List<WorkerSession> sessions = new ArrayList<>(indexed.commonSessions);
    for (WorkerSession own : indexed.stubSessionsByAddress.getOrDefault(address, List.of())) {
      sessions.add(own);
      ownSessionIds.add(own.id());
    }
    sessions.sort(Comparator.comparingInt(WorkerSession::id));
    for (int sessionId : ownSessionIds) {
      ownTaskKeys.addAll(indexed.taskKeysBySession.getOrDefault(sessionId, List.of()));
    }
    Map<Long, TaskPlacement> tasks = new TreeMap<>(indexed.sourcesByKey);
    for (Long key : ownTaskKeys) {
      TaskPlacement task = indexed.tasksByKey.get(key);
      if (task != null) {
        tasks.put(key, task);
      }
    }
    StateChange change = indexed.change;
    return new StateChange(
        change.baseVersion(),
        change.version(),
        change.header(),
        change.coordinators(),
        sessions,
        change.fencedSessions(),
        change.jobs(),
        change.removedJobs(),
        List.copyOf(tasks.values()));
  }
}
