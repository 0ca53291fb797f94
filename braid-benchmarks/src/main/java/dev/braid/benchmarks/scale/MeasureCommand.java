package dev.braid.benchmarks.scale;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.CommandException;
import dev.braid.cli.Deadline;
import dev.braid.cli.client.ApiException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.load.IdentifierFormat;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.pollenfeed.ExpectedRows;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.ResultVerifier;
import dev.braid.cli.pollenfeed.Verification;
import dev.braid.cli.pollenfeed.View;
import dev.braid.cli.pollenfeed.Violations;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale measure}. */
@Command(
    name = "measure",
    description =
        "Submits the main job, measures it under the load, checks every key's row in the result"
            + " topics, and then deletes the job and those topics.",
    showDefaultValues = true,
    sortOptions = false)
final class MeasureCommand implements Callable<Integer> {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);
  private static final Duration STATE_POLL_INTERVAL = Duration.ofMillis(250);

  @Spec private CommandSpec spec;
  @Mixin private LoadOptions load;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The coordinators' HTTP addresses.")
  private List<URI> coordinators;

  @Option(
      names = "--readers",
      split = ",",
      paramLabel = "URL",
      description =
          "The workers through which probes are read. Without it there are no probes, and the job drains a load that has been written.")
  private List<URI> readers = List.of();

  @Option(names = "--workers", description = "Waits until this many workers are live.")
  private int workerCount = 1;

  @Option(
      names = "--job",
      required = true,
      description = "A new name for the job, and the prefix of its result topics.")
  private String jobName;

  @Option(names = "--parallelism", description = "Aggregate tasks for each view.")
  private @Nullable Integer parallelism;

  @Option(names = "--sample-interval", description = "The period of the nodes' metrics.")
  private Duration sampleInterval = Duration.ofSeconds(5);

  @Option(names = "--warm-up", description = "The load that the steady figures leave out.")
  private Duration warmUp = Duration.ofSeconds(30);

  @Option(names = "--timeout", description = "For the workers, the job's start and the last probe.")
  private Duration timeout = Duration.ofMinutes(3);

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    BraidClient client = new BraidClient(coordinators);
    JobInstance job = JobInstance.ofName(jobName);
    int probeCount =
        readers.isEmpty() ? 0 : load.getDurationSeconds() * UniqueProbes.PROBES_PER_SECOND;
    UniqueProbes probes = new UniqueProbes(load.sellerCount, probeCount, load.partitionCount);
    ExpectedRows expectedRows =
        new ExpectedRows(probes.getSellerLimit(), IdentifierFormat.PREFIXED);
    CompletableFuture<Void> counting =
        CompletableFuture.runAsync(
            () -> {
              expectedRows.countEvents(load.createGenerator()::generateEvent, load.countEvents());
              expectedRows.countEvents(probes::createEvent, probeCount);
            });
    load.createMissingTopic();
    waitUntil(workerCount + " workers are live", () -> countLiveWorkers(client) >= workerCount);

    Violations violations = new Violations();
    Verification verification;
    try (ClusterSampler sampler = new ClusterSampler(client, load.getStartMillis(), output)) {
      sampler.startSampling(sampleInterval);
      startJob(client, job, output);
      try (ResultVerifier verifier =
          new ResultVerifier(
              load.kafka, job, expectedRows, violations, probes.createTopicListener())) {
        if (probeCount > 0) {
          runProbes(probes, violations, output);
          output.println("most rows that a reader was behind: " + verifier.takeMaxReaderLagRows());
        }
        counting.get();
        verification = verifier.verifyResults(List.of());
      }
    }
    printFreshness(client, probes, output);
    output.printf(
        "%d events, %d keys, %d rows, %d violations %s%n",
        verification.eventCount(),
        verification.keyCount(),
        verification.topicRowCount(),
        verification.violationCount(),
        verification.examples());
    if (!verification.isExact()) {
      return 1;
    }
    deleteJob(client, job);
    return 0;
  }

  private void startJob(BraidClient client, JobInstance job, PrintWriter output) {
    String sql =
        PollenfeedJob.readSql(job, COMMIT_INTERVAL)
            .replace("topic = '" + PollenfeedJob.INPUT_TOPIC + "'", "topic = '" + load.topic + "'");
    long startMillis = System.currentTimeMillis();
    JsonNode status = client.submitJob(jobName, sql, Map.of("kafka", load.kafka), parallelism);
    waitUntil("the job runs", () -> isJobRunning(client));
    output.printf(
        "%s tasks run %d ms after the submission%n",
        status.path("task_count"), System.currentTimeMillis() - startMillis);
  }

  private void runProbes(UniqueProbes probes, Violations violations, PrintWriter output)
      throws InterruptedException {
    KafkaEventWriter writer =
        KafkaEventWriter.openWriters(load.kafka, load.topic, Partitioning.ROUND_ROBIN, 1).get(0);
    List<BraidClient> workers = readers.stream().map(url -> new BraidClient(List.of(url))).toList();
    load.sleepUntil(Duration.ZERO);
    try (ProbeReader reader = new ProbeReader(probes, jobName, workers)) {
      reader.startPolling();
      LoadRunner.startLoad(
              probes::createEvent,
              UniqueProbes.PROBES_PER_SECOND,
              probes.size(),
              List.of(probes.createWriter(writer)))
          .awaitCompletion();
      if (!new Deadline(timeout).waitUntil(reader::hasSeenAllProbes)) {
        violations.addViolation("HTTP has not shown every probe after " + timeout);
      }
      output.println("failed reads: " + reader.getFailedRequestCount());
    }
  }

  private void printFreshness(BraidClient client, UniqueProbes probes, PrintWriter output) {
    List<Incident> incidents = Incident.listIncidents(client.getJob(jobName).path("recoveries"));
    long startMillis = System.currentTimeMillis();
    List<TaskInfo> tasks = client.listTasks(jobName);
    output.printf(
        "the task listing took %d ms; %d of %d tasks have metrics, %d have restarted, and their current epochs restored %d bytes%n",
        System.currentTimeMillis() - startMillis,
        tasks.stream().filter(task -> !task.metrics().isEmpty()).count(),
        tasks.size(),
        tasks.stream().filter(task -> task.epoch() > 1).count(),
        tasks.stream().mapToLong(TaskInfo::restoredBytes).sum());
    new ProbeReport(probes, incidents, tasks)
        .printReport(output, load.getStartMillis(), (int) warmUp.toSeconds());
  }

  private void deleteJob(BraidClient client, JobInstance job)
      throws InterruptedException, ExecutionException {
    client.cancelJob(jobName, true);
    try (Admin admin = load.createAdmin()) {
      admin.deleteTopics(Arrays.stream(View.values()).map(job::getTopic).toList()).all().get();
    }
  }

  /** The list of jobs, unlike a job's status, asks no worker. */
  private boolean isJobRunning(BraidClient client) {
    return client
        .listJobs()
        .path("jobs")
        .valueStream()
        .filter(job -> job.path("name").asText().equals(jobName))
        .anyMatch(job -> job.path("state").asText().equals("running"));
  }

  private static int countLiveWorkers(BraidClient client) {
    return ClusterSampler.listLiveUrls(client.getCluster().path("workers")).size();
  }

  private void waitUntil(String description, BooleanSupplier condition) {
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
}
