package dev.braid.benchmarks.state;

import dev.braid.benchmarks.cluster.BenchmarkCluster;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.cluster.NodeEntry;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.cli.pollenfeed.Violations;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.state.store.StoreSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Seeds a job's state, runs a scenario under load, and checks every answer. */
final class StateBenchmark {
  private static final int ACTIVE_READS_PER_SECOND = 1_000;
  private static final int COLD_READS_PER_SECOND = 100;
  private static final int FINAL_READ_COUNT = 100_000;
  private static final Duration MIN_RECOVERY_WINDOW = Duration.ofSeconds(10);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

  private final BenchmarkCluster cluster;
  private final BlockingObjectStore store;
  private final StoreProxy proxy;
  private final Scenario scenario;
  private final Violations violations;
  private final PrintWriter output;
  private final List<List<NodeEntry>> killedGroups;
  private final List<TaskInfo> seededTasks;
  private final AccountJob job;
  private final EventSchedule schedule;
  private final SplittableRandom random;
  private final long createdNanos = System.nanoTime();

  /**
   * Starts the job. Only the tasks that will be lost are seeded, or all if none will be.
   *
   * @param store the cluster's object store, without the proxy
   */
  StateBenchmark(
      BenchmarkCluster cluster,
      BlockingObjectStore store,
      StoreProxy proxy,
      Scenario scenario,
      Violations violations,
      PrintWriter output) {
    this.cluster = cluster;
    this.store = store;
    this.proxy = proxy;
    this.scenario = scenario;
    this.violations = violations;
    this.output = output;
    random = new SplittableRandom(~scenario.seed());
    AccountJob.startJob(cluster.openClient(), cluster.getKafka(), scenario.aggregateCount());
    List<NodeEntry> workers = cluster.listNodes(NodeRole.WORKER);
    killedGroups = scenario.failure().selectWorkers(workers);
    seededTasks =
        OutageRunner.selectTasks(
                AccountJob.listTasks(cluster.openClient()),
                killedGroups.isEmpty()
                    ? workers
                    : killedGroups.stream().flatMap(List::stream).toList())
            .stream()
            .filter(task -> task.kind().equals("aggregate"))
            .toList();
    Accounts accounts =
        Accounts.ofStateBytes(
            scenario.seed(),
            scenario.taskStateBytes() * scenario.aggregateCount(),
            scenario.eventsPerSecond());
    job =
        new AccountJob(
            accounts,
            scenario.aggregateCount(),
            AccountJob.collectIndexes(seededTasks, "aggregate"));
    schedule =
        new EventSchedule(
            accounts,
            scenario.seed(),
            scenario.eventsPerSecond(),
            scenario.hotPercent() / 100.0,
            scenario.countEvents(scenario.warmUp().plus(scenario.window())),
            scenario.countEvents(scenario.warmUp()));
  }

  /** Returns the summary's lines. */
  List<String> runBenchmark(StoreSettings settings, Duration storeLatency)
      throws IOException, InterruptedException {
    reportProgress("seeding " + seededTasks.size() + " tasks");
    StatePreparation.loadState(
        cluster,
        seededTasks,
        new StateSeeder(job, store, settings.segmentBytes(), settings.blockBytes()),
        () -> reportProgress("downloading the seeded state"));
    if (scenario.hasStandbys()) {
      StatePreparation.waitForTasks(
          cluster.openClient(),
          seededTasks.stream().map(TaskInfo::id).toList(),
          "a warm standby",
          TaskInfo::isStandbyWarm);
    }
    proxy.setLatency(storeLatency);
    proxy.setBandwidth(scenario.storeBytesPerSecond());
    List<String> lines = new ArrayList<>();
    lines.add(
        "state tasks=%d mb_per_task=%.1f seeded_runs=%d rate=%d store_mb_per_s=%d"
            .formatted(
                seededTasks.size(),
                (double) OutageRunner.sumStateBytes(store, seededTasks) / seededTasks.size() / 1e6,
                job.accounts().getRunCount(),
                scenario.eventsPerSecond(),
                scenario.storeBytesPerSecond() / 1_000_000));
    try (AccountLoad load = new AccountLoad(cluster.getKafka(), job, schedule);
        TopicObserver topic = new TopicObserver(cluster.getKafka(), job, schedule, violations);
        HttpObserver http = new HttpObserver(job, violations, cluster::listLiveWorkers)) {
      lines.addAll(runLoad(load, topic, http));
      reportProgress("reading final rows");
      checkFinalRows(load.getSentCount());
      lines.add(
          "check %s events=%d violations=%d"
              .formatted(
                  violations.getCount() == 0 ? "EXACT" : "WRONG",
                  load.getSentCount(),
                  violations.getCount()));
    }
    return lines;
  }

  private List<String> runLoad(AccountLoad load, TopicObserver topic, HttpObserver http)
      throws IOException, InterruptedException {
    reportProgress("warming up");
    List<TaskInfo> initialTasks = AccountJob.listTasks(cluster.openClient());
    topic.startReading();
    load.startLoad(index -> sampleEvent(index, http));
    int faultIndex = scenario.countEvents(scenario.warmUp());
    long windowStartNanos = load.getDueNanos(faultIndex);
    sleepUntil(windowStartNanos);
    reportProgress("measuring");
    Outage outage =
        killedGroups.isEmpty() ? null : OutageRunner.runOutage(cluster, store, killedGroups);
    List<String> lines = new ArrayList<>();
    long endNanos = load.getDueNanos(schedule.getEventCount());
    if (outage != null) {
      endNanos =
          Math.max(outage.restoredNanos(), outage.startNanos() + MIN_RECOVERY_WINDOW.toNanos());
    } else if (scenario.failure() == Scenario.Failure.PLANNED_MOVES) {
      lines.addAll(
          new MoveRunner(cluster, cluster.listNodes(NodeRole.WORKER).get(1).id()).runMoves());
      endNanos = System.nanoTime() + SETTLING_TIME.toNanos();
    } else if (scenario.failure() != Scenario.Failure.NONE) {
      String killedWorker =
          scenario.failure() == Scenario.Failure.RESCALE
              ? null
              : cluster.listNodes(NodeRole.WORKER).get(1).id();
      lines.addAll(new RescaleRunner(cluster, killedWorker).runRescale());
      endNanos = System.nanoTime() + SETTLING_TIME.toNanos();
    }
    MemoryReport memory = new MemoryReport(cluster);
    memory.sampleUntil(endNanos);
    long windowEndNanos = System.nanoTime();
    load.stopLoad();
    topic.finishReading(load.getSentCount(), DRAIN_TIMEOUT);
    StateFreshness freshness =
        new StateFreshness(job, schedule, load, topic, http.finishReads(DRAIN_TIMEOUT));
    RequestReport requests = new RequestReport(proxy.listRequests(), initialTasks);
    lines.add(freshness.formatDriverLine(faultIndex));
    if (outage == null) {
      lines.addAll(freshness.listSteadyLines(windowStartNanos));
      lines.addAll(
          requests.listSteadyLines(
              windowStartNanos, windowEndNanos, load.getSentCount() - faultIndex));
    } else {
      lines.addAll(freshness.listOutageLines(outage));
      lines.addAll(requests.listOutageLines(outage, scenario.storeBytesPerSecond()));
    }
    lines.add(memory.formatLine());
    lines.add(
        "other_restarts="
            + countOtherRestarts(initialTasks, outage == null ? List.of() : outage.lostTasks()));
    return lines;
  }

  /** Follows some events of active accounts over HTTP, and paces the reads of cold ones. */
  private void sampleEvent(int index, HttpObserver http) {
    long seededRate =
        (long) scenario.eventsPerSecond() * seededTasks.size() / scenario.aggregateCount();
    int rank = schedule.getRank(index);
    if (index % Math.max(1, seededRate / ACTIVE_READS_PER_SECOND) == 0
        && schedule.isActiveEvent(index)
        && job.isSeeded(rank)) {
      http.startRead(rank, schedule.getOrdinal(index));
    }
    if (index % Math.max(1, scenario.eventsPerSecond() / COLD_READS_PER_SECOND) == 0) {
      random
          .ints(FINAL_READ_COUNT, 0, job.accounts().getCount())
          .filter(candidate -> !schedule.isActive(candidate) && job.isSeeded(candidate))
          .findFirst()
          .ifPresent(cold -> http.startRead(cold, 0));
    }
  }

  /** Reads the accounts of random events, and random accounts, most of which had no event. */
  private void checkFinalRows(int eventCount) {
    int[] ranks =
        IntStream.concat(
                random.ints(FINAL_READ_COUNT / 2, 0, eventCount).map(schedule::getRank).distinct(),
                random
                    .split()
                    .ints(0, job.accounts().getCount())
                    .filter(job::isSeeded)
                    .limit(FINAL_READ_COUNT / 2))
            .toArray();
    List<KeyResult> results =
        cluster
            .openClient()
            .getRows(
                AccountJob.NAME,
                AccountJob.VIEW,
                IntStream.of(ranks).mapToObj(job::formatKey).toList(),
                Duration.ofSeconds(30));
    for (int index = 0; index < ranks.length; index++) {
      KeyResult result = results.get(index);
      int expectedCount = schedule.countEvents(ranks[index], eventCount);
      if (HttpObserver.isUnavailable(result)
          || job.countCoveredEvents(ranks[index], HttpObserver.parseResult(result))
              != expectedCount) {
        violations.addViolation(
            "HTTP has %s, expected the old totals and %d events".formatted(result, expectedCount));
      }
    }
  }

  private long countOtherRestarts(List<TaskInfo> initialTasks, List<TaskInfo> lostTasks) {
    List<String> expectedIds =
        new ArrayList<>(MoveRunner.listMovedTasks(cluster.openClient().getJob(AccountJob.NAME)));
    lostTasks.forEach(task -> expectedIds.add(task.id()));
    List<String> initialIds = initialTasks.stream().map(TaskInfo::id).toList();
    return new TaskSnapshot(
            AccountJob.listTasks(cluster.openClient()).stream()
                .filter(task -> initialIds.contains(task.id()))
                .toList())
        .listRestartedTasks(new TaskSnapshot(initialTasks)).stream()
            .filter(id -> !expectedIds.contains(id))
            .count();
  }

  private void reportProgress(String phase) {
    output.println(
        "%3d s: %s"
            .formatted(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - createdNanos), phase));
  }

  private static void sleepUntil(long deadlineNanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(deadlineNanos - System.nanoTime());
  }
}
