package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Progress;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.output.TerminalText;
import dev.braid.cli.transfer.CopyLocation;
import dev.braid.cli.transfer.JobObjects;
import dev.braid.core.transfer.CopyIndex;
import java.io.PrintWriter;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code braid submit} that start a job from the state of another one. */
final class OriginOptions {

  private static final int MAX_LOSSES_IN_MESSAGE = 20;

  @Option(
      names = "--from",
      paramLabel = "JOB_OR_URI",
      description =
          "Start from the state of this cancelled job, or from a copy of `braid backup --to`. The SQL must be that job's, with unused result topics.")
  private @Nullable String originalName;

  @Option(
      names = "--accept-loss",
      description =
          "With --from, start without the events that neither that state nor Kafka has. Without this option, the command only names them.")
  private boolean acceptsLoss;

  @Option(
      names = "--resume-from",
      paramLabel = "OFFSETS",
      description =
          "With --from, the first uncounted offsets of a recreated or different input topic: [TOPIC:]PARTITION=OFFSET,... for all partitions, earliest or latest.")
  private @Nullable String resumeFrom;

  /** Null unless {@link #toRequestFields} has read a copy. */
  private @Nullable CopyIndex copyIndex;

  /** Returns whether the job waits for {@link #uploadCopy} once it is submitted. */
  boolean hasCopy() {
    return copyIndex != null;
  }

  void uploadCopy(JobObjects objects, Progress progress, PrintWriter errors) {
    try (CopyLocation source =
        CopyLocation.openLocation(
            Objects.requireNonNull(originalName), /* createsDirectory= */ false)) {
      source.uploadCopy(
          Objects.requireNonNull(copyIndex),
          objects,
          progress,
          damage -> errors.println("warning: " + TerminalText.escapeControls(damage)));
    }
  }

  /** Returns the fields that these options add to the request. */
  Map<String, Object> toRequestFields(boolean isUpdate) {
    if (originalName == null && (acceptsLoss || resumeFrom != null)) {
      throw new CommandException("--accept-loss and --resume-from need --from");
    }
    if (originalName == null) {
      return Map.of();
    }
    if (isUpdate) {
      throw new CommandException("--from starts a new job, so it excludes --update");
    }
    Map<String, Object> fields = new TreeMap<>(Map.of("accept_loss", acceptsLoss));
    if (CopyLocation.isLocation(originalName)) {
      try (CopyLocation source =
          CopyLocation.openLocation(originalName, /* createsDirectory= */ false)) {
        copyIndex = source.readIndex();
      }
      fields.put("from_copy", copyIndex.description().encodeDescription());
    } else {
      fields.put("from", originalName);
    }
    if (resumeFrom != null) {
      fields.put("resume_from", resumeFrom);
    }
    return fields;
  }

  /**
   * Deletes the job if {@code status} says that its start was refused, and throws with the losses.
   */
  static void checkNotRefused(BraidClient client, JsonNode status) {
    JsonNode origin = status.path("origin");
    if (!origin.path("state").asText().equals("refused")) {
      return;
    }
    StringBuilder message =
        new StringBuilder(
            "an exact start from "
                + (origin.has("job") ? "job " + origin.path("job").asText() : "the import")
                + " is not possible. It would lose:");
    for (int index = 0;
        index < Math.min(MAX_LOSSES_IN_MESSAGE, origin.path("losses").size());
        index++) {
      JsonNode loss = origin.path("losses").get(index);
      StringJoiner tasks = new StringJoiner(", ").setEmptyValue("many tasks");
      loss.path("tasks").forEach(task -> tasks.add(task.asText()));
      message.append(
          "%n  %s (%s; in %s)"
              .formatted(loss.path("loss").asText(), loss.path("cause").asText(), tasks));
    }
    int omittedCount = origin.path("loss_count").asInt() - MAX_LOSSES_IN_MESSAGE;
    message.append(omittedCount > 0 ? "%n  and %d more".formatted(omittedCount) : "");
    message.append(
        origin.has("job")
            ? "\nTo accept that, repeat the command with --accept-loss"
            : "\nImport newer totals, or raise the input topic's retention first");
    String name = status.path("name").asText();
    try {
      client.cancelJob(name, status, /* deleteState= */ true, /* isForced= */ false, null);
    } catch (ApiException e) {
      message.append(
          ", after `braid cancel %s --delete-state` (%s)".formatted(name, e.getMessage()));
    }
    throw new CommandException(message.toString());
  }
}
