package dev.braid.core.worker;

import dev.braid.core.control.ControlMessage.EarlySuccessor;
import dev.braid.core.host.PreloadAssignment;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.TaskPlacement;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The tasks of silent workers that a coordinator has asked one session to load ahead. */
final class EarlySuccessorTable {
  private record Entry(EarlySuccessor request, long expiryNanos) {}

  private final Map<Long, Entry> entriesByTaskKey = new TreeMap<>();

  void addRequest(EarlySuccessor request, long expiryNanos) {
    entriesByTaskKey.put(request.taskKey(), new Entry(request, expiryNanos));
  }

  /** Returns whether any request has expired. */
  boolean removeExpiredRequests(long now) {
    return entriesByTaskKey.values().removeIf(entry -> entry.expiryNanos() <= now);
  }

  /** Adds to each event loop's list the tasks whose next epoch is still the requested one. */
  void addPreloads(ClusterState state, List<List<PreloadAssignment>> loops) {
    for (Entry entry : entriesByTaskKey.values()) {
      EarlySuccessor request = entry.request();
      TaskPlacement task = state.findPlacement(request.taskKey());
      if (task != null
          && task.epoch() + 1 == request.epoch()
          && task.successor() == null
          && Objects.requireNonNull(state.findJob(task.jobId())).isRunning()) {
        loops
            .get(request.loop())
            .add(new PreloadAssignment(task.jobId(), task.task(), true, request.epoch()));
      }
    }
  }
}
