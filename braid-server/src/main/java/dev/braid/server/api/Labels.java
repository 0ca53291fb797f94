package dev.braid.server.api;

import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.ViewPlan;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;

/** How replies spell names and times. */
final class Labels {
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  private Labels() {}

  static String formatEnum(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }

  static String formatTaskState(TaskStatus task) {
    TaskState state = task.state();
    if (state == null) {
      return task.worker() == null ? "pending" : "unknown";
    }
    return formatEnum(state == TaskState.LAGGING ? TaskState.CATCHING_UP : state);
  }

  /** Returns ISO 8601 in UTC, always with three digits of milliseconds. */
  static String formatTime(long wallMillis) {
    return TIME.format(Instant.ofEpochMilli(wallMillis));
  }

  static List<String> listWindowedViewNames(JobTopology job) {
    return job.plan().views().stream()
        .filter(view -> view.window() != null && !view.isDropped())
        .map(ViewPlan::name)
        .toList();
  }

  static List<String> listViewNames(JobTopology job) {
    return job.plan().views().stream()
        .filter(view -> !view.isDropped())
        .map(ViewPlan::name)
        .toList();
  }
}
