package dev.braid.benchmarks.stubs;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.benchmarks.stubs.ClusterProcess.Role;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.load.LoadRunner;
import dev.braid.cli.load.Workload;
import dev.braid.cli.pollenfeed.PollenfeedJob;
import dev.braid.cli.pollenfeed.View;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The phases of the benchmark, with the main job. Each returns its figures as text. */
final class StubBenchmark {
  private static final int STATUS_REQUEST_COUNT = 5;

  private static final int STOLEN_PERCENT = 60;
  private static final int PAGE_SIZE = 1_000;

  /** The placement is timed without the load of the requests that observe it. */
  private static final Duration RECOVERY_POLL_DELAY = Duration.ofSeconds(3);

  private final StubCluster cluster;
  private final BraidClient client;
  private final String kafka;
  private final int parallelism;
  private final Workload workload;
  private @Nullable OwnerProbes probes;
  private long eventCount;
  private boolean isExact;

  StubBenchmark(StubCluster cluster, String kafka, int parallelism, Workload workload) {
    this.cluster = cluster;
    this.kafka = kafka;
    this.parallelism = parallelism;
    this.workload = workload;
    client = cluster.getClient();
  }

  boolean isExact() {
    return isExact;
  }

  String startJob() {
    long startNanos = System.nanoTime();
    JsonNode status =
        client.submitJob(
            PollenfeedJob.NAME, PollenfeedJob.readSql(), Map.of("kafka", kafka), parallelism);
    cluster.waitUntil("the job runs", () -> isJobRunning(client));
    return "tasks=%s start_ms=%d"
        .formatted(
            status.path("task_count"),
            TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
  }

  /** Returns the real workers' numbers of tasks, and throws if a stub has a source. */
  String checkPlacement() {
    Map<String, Integer> taskCounts = new TreeMap<>();
    List<TaskInfo> tasks = client.listTasks(PollenfeedJob.NAME);
    for (TaskInfo task : tasks) {
      if (isOnRealWorker(task)) {
        taskCounts.merge(String.valueOf(task.worker()), 1, Integer::sum);
      } else if (task.partition() != null) {
        throw new CommandException(
            "%s (epoch %d) is on %s, which reads no input: raise --source-workers or lower --partitions"
                .formatted(task.id(), task.epoch(), task.worker()));
      }
    }
    return "restarted_tasks=%d real_tasks=%s"
        .formatted(tasks.stream().filter(task -> task.epoch() > 1).count(), taskCounts);
  }

  String writeLoad(Duration duration) throws InterruptedException {
    if (probes == null) {
      probes = new OwnerProbes(kafka, createOwnerClient(), findRealItemOwners());
    }
    LoadRunner runner = startLoad(duration);
    return probes.measureDelays(duration) + " " + awaitLoad(runner);
  }

  /**
   * Stops the first source worker for 60% of each {@code cycle}, as a host that steals its time.
   */
  String slowDownSourceWorker(Duration duration, Duration cycle) throws InterruptedException {
    ClusterProcess worker = cluster.listProcesses(Role.SOURCE_WORKER).get(0);
    Duration pause = cycle.multipliedBy(STOLEN_PERCENT).dividedBy(100);
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    Callable<Boolean> pauseWorker =
        () -> {
          worker.pauseProcess(pause);
          return true;
        };
    try {
      var unused =
          timer.scheduleAtFixedRate(
              () -> new FutureTask<>(pauseWorker).run(), 0, cycle.toNanos(), TimeUnit.NANOSECONDS);
      return writeLoad(duration);
    } finally {
      timer.shutdown();
      timer.awaitTermination(1, TimeUnit.MINUTES);
    }
  }

  /** Kills a source worker after a third of a load. */
  String loseSourceWorker(Duration duration) throws InterruptedException {
    LoadRunner runner = startLoad(duration);
    Thread.sleep(duration.dividedBy(3).toMillis());
    long killMillis = System.currentTimeMillis();
    String workerId = cluster.killSourceWorker();
    String figures = awaitLoad(runner);
    JsonNode recovery =
        client
            .getJob(PollenfeedJob.NAME)
            .path("recoveries")
            .valueStream()
            .filter(each -> each.path("worker").asText().equals(workerId))
            .findFirst()
            .orElseThrow();
    return "%s tasks=%d fenced_ms=%d running_ms=%d"
        .formatted(
            figures,
            recovery.path("tasks").size(),
            getPhaseMillis(recovery, "fenced") - killMillis,
            getPhaseMillis(recovery, "running") - killMillis);
  }

  private LoadRunner startLoad(Duration duration) {
    EventGenerator generator = new EventGenerator(workload);
    long firstIndex = eventCount;
    return LoadRunner.startLoad(
        index -> generator.generateEvent(firstIndex + index),
        workload.eventsPerSecond(),
        Workload.countEvents(duration, workload.eventsPerSecond()),
        KafkaEventWriter.openWriters(
            kafka,
            PollenfeedJob.INPUT_TOPIC,
            KafkaEventWriter.Partitioning.COMPRESSED_RANGES,
            KafkaEventWriter.getDefaultWriterCount()));
  }

  private String awaitLoad(LoadRunner runner) throws InterruptedException {
    long writtenCount = runner.awaitCompletion();
    eventCount += writtenCount;
    return "events=%d producer_lag_ms=%d"
        .formatted(writtenCount, TimeUnit.NANOSECONDS.toMillis(runner.takeMaxLagNanos()));
  }

  String checkRows() {
    OwnerCheck check =
        new OwnerCheck(new EventGenerator(workload), eventCount, findRealItemOwners());
    int inexactCount = check.countInexactKeys(createOwnerClient());
    isExact = check.countKeys() > 0 && inexactCount == 0;
    return "%s keys=%d inexact_keys=%d"
        .formatted(isExact ? "EXACT" : "FAILED", check.countKeys(), inexactCount);
  }

  /** Returns a test of whether an item's owner is on a real worker. */
  private Predicate<String> findRealItemOwners() {
    String prefix = "aggregate-" + View.ITEMS.getViewName() + "-";
    BitSet ownerIndexes = new BitSet();
    client.listTasks(PollenfeedJob.NAME).stream()
        .filter(task -> task.id().startsWith(prefix) && isOnRealWorker(task))
        .forEach(task -> ownerIndexes.set(Integer.parseInt(task.id().substring(prefix.length()))));
    if (ownerIndexes.isEmpty()) {
      throw new CommandException("no real worker has an owner of items: raise --owner-workers");
    }
    return key ->
        ownerIndexes.get(
            Utils.toPositive(Utils.murmur2(key.getBytes(StandardCharsets.UTF_8))) % parallelism);
  }

  private BraidClient createOwnerClient() {
    return cluster.createClient(cluster.listProcesses(Role.OWNER_WORKER).get(0));
  }

  String requestStatuses() {
    List<Long> statusMillis = new ArrayList<>();
    List<Long> overviewMillis = new ArrayList<>();
    List<Long> pageMillis = new ArrayList<>();
    List<Long> listingMillis = new ArrayList<>();
    List<String> completeness = new ArrayList<>();
    for (int index = 0; index < STATUS_REQUEST_COUNT; index++) {
      var unused = timeRequest(() -> client.getJob(PollenfeedJob.NAME), statusMillis);
      unused = timeRequest(() -> client.getOverview(PollenfeedJob.NAME), overviewMillis);
      unused =
          timeRequest(() -> client.getTaskPage(PollenfeedJob.NAME, PAGE_SIZE, null), pageMillis);
      JsonNode tasks =
          timeRequest(() -> client.getTasks(PollenfeedJob.NAME), listingMillis).path("tasks");
      long completeCount =
          tasks.valueStream().filter(task -> !task.path("metrics").isEmpty()).count();
      completeness.add(completeCount + "/" + tasks.size());
    }
    return "status_ms=%s overview_ms=%s page_ms=%s listing_ms=%s tasks_with_metrics=%s"
        .formatted(statusMillis, overviewMillis, pageMillis, listingMillis, completeness)
        .replace(", ", ",");
  }

  String loseRack() throws InterruptedException {
    long killMillis = System.currentTimeMillis();
    Set<String> workerIds = cluster.killRack();
    Thread.sleep(RECOVERY_POLL_DELAY.toMillis());
    Map<String, JsonNode> recoveries = new HashMap<>();
    cluster.waitUntil(
        "each worker of the lost rack has a recovery whose tasks are fenced",
        () -> {
          for (JsonNode recovery : client.getJob(PollenfeedJob.NAME).path("recoveries")) {
            String workerId = recovery.path("worker").asText();
            if (workerIds.contains(workerId) && getPhaseMillis(recovery, "fenced") >= killMillis) {
              recoveries.put(workerId, recovery);
            }
          }
          return recoveries.size() == workerIds.size();
        });
    LongSummaryStatistics placements =
        recoveries.values().stream()
            .mapToLong(recovery -> getPhaseMillis(recovery, "placed"))
            .summaryStatistics();
    return "tasks=%d first_placed_ms=%d all_placed_ms=%d all_fenced_ms=%d"
        .formatted(
            recoveries.values().stream()
                .flatMap(recovery -> recovery.path("tasks").valueStream())
                .distinct()
                .count(),
            placements.getMin() - killMillis,
            placements.getMax() - killMillis,
            recoveries.values().stream()
                .mapToLong(recovery -> getPhaseMillis(recovery, "fenced") - killMillis)
                .max()
                .orElseThrow());
  }

  /** Stops the coordinator in {@code slot} for {@code outage}, and observes as long afterwards. */
  String pauseCoordinator(int slot, Duration outage) throws InterruptedException {
    ClusterProcess paused = cluster.findCoordinator(slot);
    paused.pauseProcess(outage);
    Thread.sleep(outage.toMillis());
    return "coordinator=" + paused.id();
  }

  /** Kills the coordinator that writes, and restarts it after {@code outage}. */
  String restartCoordinator(Duration outage) throws InterruptedException {
    // A real task that has recovered waits for its stub senders, so the job may not be running.
    int runningCount = countRunningTasks(client);
    int index = cluster.killWritingCoordinator();
    Thread.sleep(outage.toMillis());
    long startNanos = System.nanoTime();
    BraidClient restarted;
    try {
      restarted = cluster.createClient(cluster.startCoordinator(index));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    cluster.waitUntil(
        "the restarted coordinator sees " + runningCount + " tasks run",
        () -> countRunningTasks(restarted) >= runningCount);
    return "return_ms=" + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static int countRunningTasks(BraidClient coordinator) {
    return coordinator.getJob(PollenfeedJob.NAME).path("running_task_count").asInt();
  }

  private static boolean isJobRunning(BraidClient coordinator) {
    return coordinator.listJobs().findValuesAsText("state").contains("running");
  }

  private boolean isOnRealWorker(TaskInfo task) {
    return cluster.hasRole(task.worker(), Role.SOURCE_WORKER)
        || cluster.hasRole(task.worker(), Role.OWNER_WORKER);
  }

  private static long getPhaseMillis(JsonNode recovery, String phase) {
    return Instant.parse(recovery.path("started_at").asText()).toEpochMilli()
        + recovery.path(phase + "_after_ms").asLong();
  }

  private static JsonNode timeRequest(Supplier<JsonNode> request, List<Long> durationsMillis) {
    long startNanos = System.nanoTime();
    JsonNode reply = request.get();
    durationsMillis.add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
    return reply;
  }
}
