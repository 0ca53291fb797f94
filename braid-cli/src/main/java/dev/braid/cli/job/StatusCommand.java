package dev.braid.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.ClientOptions;
import dev.braid.cli.output.OutputOptions;
import dev.braid.cli.output.Table;
import java.io.PrintWriter;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code braid status}. */
@Command(
    name = "status",
    description = "Shows the nodes and jobs of the cluster, or one job in detail.")
public final class StatusCommand implements Runnable {
  private static final String[] JOB_FIELDS = {
    "name",
    "state",
    "running_task_count",
    "task_count",
    "records_per_second",
    "lag_offsets",
    "rejected_count",
    "complete_through"
  };

  @Parameters(arity = "0..1", paramLabel = "JOB")
  private @Nullable String job;

  @Mixin private ClientOptions clientOptions;
  @Mixin private OutputOptions outputOptions;

  @Override
  public void run() {
    BraidClient client = clientOptions.openClient();
    if (job != null) {
      JsonNode status = client.getJob(job);
      outputOptions.printResult(status, output -> printJob(status, output));
      return;
    }
    ObjectNode status = client.getCluster().deepCopy();
    ArrayNode jobs = status.putArray("jobs");
    for (JsonNode summary : client.listJobs().path("jobs")) {
      jobs.add(client.getJob(summary.path("name").asText()));
    }
    outputOptions.printResult(status, output -> printCluster(status, output));
  }

  static void printGaps(JsonNode gaps, PrintWriter output) {
    printSection(
        "Accepted gaps",
        qualifyPartitions(gaps),
        output,
        "accepted_at",
        "cause",
        "partition",
        "loss",
        "tasks");
  }

  static void printOrigin(JsonNode origin, PrintWriter output) {
    printSection(
        "Losses at the start from job " + origin.path("job").asText(),
        origin.path("losses"),
        output,
        "cause",
        "loss",
        "views",
        "tasks");
  }

  /**
   * Prints the {@code final_offsets} of {@code job}, if it has any, in the syntax of {@code
   * --resume-from}.
   */
  static void printFinalOffsets(JsonNode job, PrintWriter output) {
    StringJoiner offsets = new StringJoiner(",");
    for (JsonNode entry : qualifyPartitions(job.path("final_offsets"))) {
      offsets.add(entry.path("partition").asText() + "=" + entry.path("offset").asLong());
    }
    if (offsets.length() > 0) {
      output.println();
      output.println("First uncounted offsets: " + offsets);
    }
  }

  private static void printCluster(JsonNode status, PrintWriter output) {
    output.println("Workers:");
    Table.ofObjects(
            status.path("workers"),
            "id",
            "rack",
            "state",
            "task_count",
            "utilization_percent",
            "url")
        .print(output);
    if (status.hasNonNull("load")) {
      output.println();
      output.println(status.path("load").path("message").asText());
    }
    printSection("Coordinators", status.path("coordinators"), output, "address", "state");
    printSection("Jobs", status.path("jobs"), output, JOB_FIELDS);
    status.path("jobs").forEach(job -> printProblems(job, output));
  }

  private static void printProblems(JsonNode status, PrintWriter output) {
    printSection(
        "Problems of " + status.path("name").asText(),
        status.path("problems"),
        output,
        "cause",
        "task_count",
        "duration_ms",
        "task",
        "message");
  }

  private static void printJob(JsonNode status, PrintWriter output) {
    Table.ofObjects(List.of(status), JOB_FIELDS).print(output);
    if (status.hasNonNull("rescale")) {
      output.println();
      output.println("Rescale: " + RescaleCommand.describeProgress(status));
    }
    printWaits(status, output);
    printFinalOffsets(status, output);
    printProblems(status, output);
    printSection(
        "Appended aggregates",
        status.path("appended_aggregates"),
        output,
        "view",
        "columns",
        "phase",
        "start_time",
        "start_offsets");
    printSection("Drops", status.path("drops"), output, "kind", "name", "phase");
    printSection("Result topics", status.path("sinks"), output, "topic", "sink", "view", "lag_ms");
    printSection(
        "View starts",
        status.path("view_starts"),
        output,
        "view",
        "start_from",
        "skipped_offsets",
        "start_offsets");
    printSection(
        "Added views",
        status.path("added_views"),
        output,
        "views",
        "lag_offsets",
        "rejected_count");
    printSection("Failures", status.path("failures"), output, "task", "cause");
    printGaps(status.path("accepted_gaps"), output);
    printOrigin(status.path("origin"), output);
    printSection("Expiry", status.path("expiry"), output, "view", "horizon", "expired_count");
    printSection(
        "Input rule switches", status.path("rule_switches"), output, "task", "offset", "state");
    printSection("Hot keys", status.path("hot_keys"), output, "view", "key");
    printSection(
        "Recent recoveries",
        status.path("recoveries"),
        output,
        "started_at",
        "cause",
        "worker",
        "running_after_ms",
        "committed_after_ms",
        "has_exact_times",
        "tasks");
    printRejections(status, output);
  }

  /** Names the waits that are no problem of the cluster, because a client has caused them. */
  private static void printWaits(JsonNode status, PrintWriter output) {
    JsonNode origin = status.path("origin");
    if (origin.path("state").asText().equals("copying")
        && List.of("import", "copy").contains(origin.path("kind").asText())) {
      output.println();
      output.println(
          "The job waits for the upload of its %s. If that client has ended, run `braid cancel %s --delete-state` and submit the job again."
              .formatted(origin.path("kind").asText(), status.path("name").asText()));
    }
    StringJoiner heldTasks = new StringJoiner(", ");
    for (JsonNode recovery : status.path("recoveries")) {
      // Any other restart is listed only with its new epoch.
      if (recovery.path("cause").asText().equals("task_restart")
          && recovery.path("placed_after_ms").isNull()) {
        recovery.path("tasks").forEach(task -> heldTasks.add(task.asText()));
      }
    }
    if (heldTasks.length() > 0) {
      output.println();
      output.println("Held tasks: " + heldTasks);
    }
  }

  private static void printRejections(JsonNode status, PrintWriter output) {
    if (status.path("rejected_count").isNull()) {
      output.println();
      output.println("Rejected records: at least " + status.path("rejected_count_lower_bound"));
    }
    JsonNode unmatchedCount = status.path("unmatched_count");
    if (unmatchedCount.isNull() || unmatchedCount.asLong() > 0) {
      output.println();
      output.println(
          "Records with none of the declared fields: "
              + (unmatchedCount.isNull()
                  ? "at least " + status.path("unmatched_count_lower_bound")
                  : unmatchedCount));
    }
    JsonNode views = status.path("view_rejections");
    if (views.findValues("rejected_count").stream().anyMatch(count -> count.asLong() > 0)) {
      printSection("Rejected records of each view", views, output, "view", "rejected_count");
    }
    printSection(
        "Recently rejected records",
        qualifyPartitions(status.path("rejected_records")),
        output,
        "partition",
        "offset",
        "reason");
  }

  /** Returns a copy in which each partition with a topic is {@code TOPIC:PARTITION}. */
  private static JsonNode qualifyPartitions(JsonNode objects) {
    JsonNode copy = objects.deepCopy();
    for (JsonNode object : copy) {
      if (object.has("topic")) {
        ((ObjectNode) object)
            .put("partition", object.get("topic").asText() + ":" + object.path("partition"));
      }
    }
    return copy;
  }

  private static void printSection(
      String title, JsonNode objects, PrintWriter output, String... fields) {
    if (!objects.isEmpty()) {
      output.println();
      output.println(title + ":");
      Table.ofObjects(objects, fields).print(output);
    }
  }
}
