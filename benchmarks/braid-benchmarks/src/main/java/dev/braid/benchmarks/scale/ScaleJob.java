package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The main job on a running cluster, and the options that identify both. */
final class ScaleJob {
  private static final String RUNNING_TASKS = "braid_job_running_tasks";
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(250);

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators' HTTP addresses.")
  private List<URI> coordinators = List.of();

  @Option(
      names = "--job",
      required = true,
      description = "The job's name, and the prefix of its result topics.")
  String name = "";

  @Option(
      names = "--workers",
      required = true,
      description = "A submission waits until exactly this many workers are live.")
  private int workerCount;

  @Option(names = "--parallelism", description = "Aggregate tasks for each view.")
  private @Nullable Integer parallelism;

  @Option(
      names = "--timeout",
      description = "For the workers, the job's start, a drain and the last probe.")
  Duration timeout = Duration.ofMinutes(2);

  BraidClient createClient() {
    return new BraidClient(coordinators);
  }

  /** Returns the number of aggregate tasks of each view. */
  int getOwnerCount() {
    if (parallelism == null) {
      throw new CommandException("--state-mb needs --parallelism");
    }
    return parallelism;
  }

  /** Stores the job without starting it. */
  void createJob(InputOptions input) throws InterruptedException, ExecutionException {
    BraidClient client = createClient();
    prepareSubmission(client, input);
    client.submitJob(
        name, readSql(input), Map.of("kafka", input.kafka), parallelism, Map.of("start", false));
  }

  /** Returns once all tasks run, with the epoch milliseconds of the submission. */
  long submitJob(InputOptions input, PrintWriter output)
      throws InterruptedException, ExecutionException {
    BraidClient client = createClient();
    prepareSubmission(client, input);
    String sql = readSql(input);
    long startMillis = System.currentTimeMillis();
    JsonNode status = client.submitJob(name, sql, Map.of("kafka", input.kafka), parallelism);
    PhaseProgress tasks = new PhaseProgress(startMillis);
    waitUntil(
        "the job is running",
        () -> {
          MetricsSample sample = MetricsSample.parseSample(client.getMetrics(coordinators.get(0)));
          tasks.addSample((long) sample.getValue(RUNNING_TASKS), System.currentTimeMillis());
          return hasState(client, "running");
        });
    tasks.addSample(status.path("task_count").asLong(), System.currentTimeMillis());
    output.printf(
        "%s tasks run on %d workers %d ms after the submission at %d: %s%n",
        status.path("task_count"),
        workerCount,
        System.currentTimeMillis() - startMillis,
        startMillis / 1000,
        tasks.describeTail());
    return startMillis;
  }

  private void prepareSubmission(BraidClient client, InputOptions input)
      throws InterruptedException, ExecutionException {
    input.createMissingTopic();
    waitUntil(
        workerCount + " workers are live",
        () ->
            ClusterSampler.listLiveUrls(client.getCluster().path("workers")).size() == workerCount);
  }

  private String readSql(InputOptions input) {
    return PollenfeedJob.readSql(JobInstance.ofName(name), COMMIT_INTERVAL)
        .replace("topic = '" + PollenfeedJob.INPUT_TOPIC + "'", "topic = '" + input.topic + "'");
  }

  Map<String, String> listRacksByWorker() {
    Map<String, String> racks = new HashMap<>();
    createClient()
        .getCluster()
        .path("workers")
        .forEach(worker -> racks.put(worker.path("id").asText(), worker.path("rack").asText()));
    return racks;
  }

  void deleteJob(InputOptions input) throws InterruptedException, ExecutionException {
    createClient().cancelJob(name, true);
    try (Admin admin = input.createAdmin()) {
      admin
          .deleteTopics(
              Arrays.stream(View.values()).map(JobInstance.ofName(name)::getTopic).toList())
          .all()
          .get();
    }
  }

  void waitUntil(String description, BooleanSupplier condition) {
    Deadline deadline = new Deadline(timeout);
    String lastFailure = "";
    do {
      try {
        if (condition.getAsBoolean()) {
          return;
        }
      } catch (ApiException failure) {
        lastFailure = ": " + failure.getMessage();
      }
    } while (deadline.waitForRetry(STATE_POLL_INTERVAL));
    throw new CommandException(
        "timeout after " + timeout + " while waiting until " + description + lastFailure);
  }

  /** The list of jobs, unlike a job's status, asks no worker. */
  private boolean hasState(BraidClient client, String state) {
    return client
        .listJobs()
        .path("jobs")
        .valueStream()
        .filter(job -> job.path("name").asText().equals(name))
        .anyMatch(job -> job.path("state").asText().equals(state));
  }
}
