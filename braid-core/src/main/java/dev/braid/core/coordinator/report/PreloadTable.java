package dev.braid.core.coordinator.report;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.Successor;
import dev.braid.core.placement.TaskPlacement;
import java.util.HashMap;
import java.util.Map;

/** The successors that have reported that their task is preloaded. They repeat that report. */
public final class PreloadTable {
  private final Map<Long, Successor> readySuccessors = new HashMap<>();
  private long readyCount;

  public void handleChange(StateChange change) {
    for (TaskPlacement placement : change.tasks()) {
      if (!isPreloaded(placement)) {
        readySuccessors.remove(placement.getKey());
      }
    }
  }

  public void recordPreloads(ControlMessage.PreloadedTasks message, ClusterState state) {
    for (long key : message.taskKeys()) {
      TaskPlacement placement = state.findPlacement(key);
      Successor successor = placement == null ? null : placement.successor();
      if (successor != null
          && successor.session() == message.session()
          && !successor.equals(readySuccessors.put(key, successor))) {
        readyCount++;
      }
    }
  }

  /** Returns a number that rises whenever a successor becomes ready. */
  public long getReadyCount() {
    return readyCount;
  }

  public boolean isPreloaded(TaskPlacement placement) {
    Successor successor = placement.successor();
    return successor != null && successor.equals(readySuccessors.get(placement.getKey()));
  }
}
