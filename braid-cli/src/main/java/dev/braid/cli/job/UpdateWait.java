package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.output.TerminalText;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Follows the fields {@code drops} and {@code appended_aggregates} of a job's status. */
final class UpdateWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  /** {@code summary} is the line for a complete change. */
  private record Change(String phase, boolean isComplete, String summary) {}

  private UpdateWait() {}

  /** Waits for the changes in {@code updateReply}, and returns a line for each of the job's. */
  static List<String> waitForChanges(
      BraidClient client, JsonNode updateReply, Duration timeout, Progress progress) {
    String job = updateReply.path("name").asText();
    Deadline deadline = new Deadline(timeout);
    Map<String, Change> changes = readChanges(updateReply);
    while (!changes.values().stream().allMatch(Change::isComplete)) {
      String line =
          TerminalText.escapeControls(
              changes.entrySet().stream()
                  .filter(entry -> !entry.getValue().isComplete())
                  .map(entry -> entry.getKey() + " (" + entry.getValue().phase() + ")")
                  .collect(Collectors.joining(", ")));
      progress.maybePrint(() -> "Waiting for " + line);
      if (!deadline.waitForRetry(POLL_INTERVAL)) {
        throw new CommandException(
            "the update is stored, and continues with %s; see `braid status %s`"
                .formatted(line, job));
      }
      JsonNode status = client.getJob(job);
      if (!status.path("instance").equals(updateReply.path("instance"))) {
        throw new CommandException("job " + job + " was deleted during the update");
      }
      // A coordinator that has not read the update yet reports none of its changes.
      readChanges(status).forEach(changes::replace);
      // A drop needs no healthy task, and may be what ends the failure.
      if (status.path("state").asText().matches("failed|cancelled")
          && changes.values().stream()
              .noneMatch(change -> change.phase().matches("stopping|deleting"))
          && !changes.values().stream().allMatch(Change::isComplete)) {
        throw new CommandException(
            "the update is stored, and continues once job %s runs again; see `braid status %s`"
                .formatted(job, job));
      }
    }
    return changes.values().stream()
        .map(change -> TerminalText.escapeControls(change.summary()))
        .toList();
  }

  private static Map<String, Change> readChanges(JsonNode status) {
    Map<String, Change> changesBySubject = new LinkedHashMap<>();
    for (JsonNode drop : status.path("drops")) {
      String stage = drop.path("kind").asText() + " " + drop.path("name").asText();
      String phase = drop.path("phase").asText();
      changesBySubject.put(
          "the drop of " + stage,
          new Change(phase, phase.equals("dropped"), "Dropped " + stage + "."));
    }
    for (JsonNode append : status.path("appended_aggregates")) {
      List<String> columns = new ArrayList<>();
      append.path("columns").forEach(column -> columns.add(column.asText()));
      String view = append.path("view").asText();
      String phase = append.path("phase").asText();
      changesBySubject.put(
          "column %s of view %s".formatted(columns.get(0), view),
          new Change(
              phase,
              phase.equals("counting"),
              "View %s counts %s since %s."
                  .formatted(
                      view, String.join(", ", columns), append.path("start_time").asText())));
    }
    return changesBySubject;
  }
}
