package dev.braid.server.api;

import dev.braid.core.coordinator.JobStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether a job delivers its results, how far behind each result topic is, and its input rate. */
record Delivery(List<Problem> problems, List<SinkLag> sinks, @Nullable Long recordsPerSecond) {
  static final Delivery UNKNOWN = new Delivery(List.of(), List.of(), null);

  /**
   * All problems of one cause, described by the one that has lasted longest.
   *
   * @param task null, like {@code durationMs}, if the coordinator has found the problem itself
   * @param taskCount how many tasks report this cause
   */
  record Problem(
      String cause,
      @Nullable String task,
      int taskCount,
      @Nullable Long durationMs,
      String message) {}

  /** Returns whether the tasks of a job in {@code state} are meant to run. */
  static boolean isExpectedIn(JobStatus.State state) {
    return switch (state) {
      case STARTING, RUNNING, RECOVERING, FAILED -> true;
      default -> false;
    };
  }

  /** Returns the state that users see. A failed task outranks a problem. */
  String formatState(JobStatus.State state) {
    return problems.isEmpty() || state == JobStatus.State.FAILED || !isExpectedIn(state)
        ? Labels.formatEnum(state)
        : "degraded";
  }
}
