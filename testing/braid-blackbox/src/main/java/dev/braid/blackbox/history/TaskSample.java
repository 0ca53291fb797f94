package dev.braid.blackbox.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One reply of the job's task list. */
public record TaskSample(long startMicros, long endMicros, List<Task> tasks) {
  /** One task, with the field names of the HTTP route. */
  public record Task(
      String id,
      String kind,
      @Nullable Integer partition,
      @Nullable String worker,
      long epoch,
      String state,
      String storagePrefix,
      @Nullable String cause) {}

  public boolean areAllRunning() {
    return !tasks.isEmpty() && tasks.stream().allMatch(task -> task.state().equals("running"));
  }
}
