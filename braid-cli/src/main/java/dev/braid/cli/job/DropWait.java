package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.Progress;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.output.TerminalText;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Follows the field {@code drops} of a job's status. */
final class DropWait {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final String FINAL_PHASE = "dropped";

  private DropWait() {}

  /** Waits for the drops in {@code updateReply}, and returns all of them, such as "view items". */
  static List<String> waitForDrops(
      BraidClient client, JsonNode updateReply, Duration timeout, Progress progress) {
    String job = updateReply.path("name").asText();
    Deadline deadline = new Deadline(timeout);
    Map<String, String> phasesByStage = readPhases(updateReply);
    while (!phasesByStage.values().stream().allMatch(FINAL_PHASE::equals)) {
      String line =
          phasesByStage.entrySet().stream()
              .filter(entry -> !entry.getValue().equals(FINAL_PHASE))
              .map(entry -> entry.getKey() + " (" + entry.getValue() + ")")
              .collect(Collectors.joining(", "));
      progress.maybePrint(() -> "Dropping " + line);
      if (!deadline.waitForRetry(POLL_INTERVAL)) {
        throw new CommandException(
            "the drop of %s is not complete, and continues; see `braid status %s`"
                .formatted(line, job));
      }
      JsonNode status = client.getJob(job);
      if (!status.path("instance").equals(updateReply.path("instance"))) {
        throw new CommandException("job " + job + " was deleted during the drop");
      }
      // A coordinator that has not read the update yet reports none of its drops.
      readPhases(status).forEach(phasesByStage::replace);
    }
    return List.copyOf(phasesByStage.keySet());
  }

  private static Map<String, String> readPhases(JsonNode status) {
    Map<String, String> phasesByStage = new LinkedHashMap<>();
    for (JsonNode drop : status.path("drops")) {
      phasesByStage.put(
          drop.path("kind").asText()
              + " "
              + TerminalText.escapeControls(drop.path("name").asText()),
          drop.path("phase").asText());
    }
    return phasesByStage;
  }
}
