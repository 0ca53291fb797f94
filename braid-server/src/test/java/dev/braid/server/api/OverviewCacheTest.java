package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.runtime.Clock;
import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.coordinator.report.PushedStatistics;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.api.OverviewCache.Observation;
import dev.braid.server.http.Json;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;

/** The overview of a job with 1,000 sources on 100 workers, and 39,000 tasks on 1,900 others. */
class OverviewCacheTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      """;
  private static final int SOURCE_WORKER_COUNT = 100;
  private static final long START_MILLIS = 1_000_000;
  private static final TaskId AGGREGATE = new TaskId(TaskKind.AGGREGATE, 0, 0);

  private final JobTopology topology;
  private final Set<TaskId> downTasks = new HashSet<>();
  private final OverviewCache cache = new OverviewCache(new TestClock(), this::observeJob);
  private long elapsedMillis;
  private long position;
  private long reportAgeMillis;
  private final Map<TaskMetric, Long> furtherValues = new EnumMap<>(TaskMetric.class);
  private final Set<TaskId> silentTasks = new HashSet<>();
  private int observationCount;

  OverviewCacheTest() throws JobFileException {
    topology =
        new JobTopology(
            1,
            "large",
            "large-0",
            JobCompiler.compileJob(SQL, Map.of()),
            new Parallelism(38_400, 600, 8),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", Collections.nCopies(1_000, 0L)),
            List.of());
  }

  @Test
  void anyNumberOfClientsCostsOneObservationInFiveSeconds() {
    for (; elapsedMillis < 20_000; elapsedMillis += 10) {
      cache.getOverview().join();
    }

    assertThat(observationCount).isEqualTo(4);
  }

  @Test
  void pushedStatisticsCoverEveryOwnerAndTheirAgeIsNoStaleness() {
    reportAgeMillis = 2_500;

    JsonNode overview = readOverview();

    assertThat(overview.get("sampled_aggregate_count").asInt()).isEqualTo(38_400);
    assertThat(overview.at("/job/statistics_age_ms").asLong()).isEqualTo(2_500);
    assertThat(overview.at("/job/complete_through").asText())
        .isEqualTo(Labels.formatTime(START_MILLIS - 2_500));
    assertThat(overview.at("/history/0/worst_staleness_ms")).hasToString("0");
  }

  @Test
  void throughputFollowsTheTimesOfTheReports() {
    takeNextSample();
    position = 30;
    reportAgeMillis = 2_000;
    JsonNode afterNewReport = takeNextSample();
    reportAgeMillis = 7_000;
    JsonNode afterSameReport = takeNextSample();

    assertThat(afterNewReport.get("records_per_second").asLong()).isEqualTo(10_000);
    assertThat(afterSameReport.get("records_per_second").asLong()).isEqualTo(10_000);
  }

  @Test
  void totalIsUnknownWhileAnOwnersWorkerLooksDead() {
    downTasks.add(AGGREGATE);

    assertThat(readOverview().at("/job/complete_through").isNull()).isTrue();
  }

  @Test
  void pagesListEachTaskOnceAndRefuseAnUnknownCursor() {
    JobSnapshot job = createSnapshot();
    JobStatistics statistics = JobStatistics.decodePushedStatistics(job);
    List<String> taskNames = new ArrayList<>();
    String cursor = null;
    do {
      TaskListing page =
          TaskListing.describeTasks(job, statistics, new TaskListing.Page(cursor, 20_000));
      assertThat(page.tasks()).hasSize(20_000).allMatch(task -> task.metrics().size() == 2);
      page.tasks().forEach(task -> taskNames.add(task.id()));
      cursor = page.nextCursor();
    } while (cursor != null);

    assertThat(taskNames)
        .isEqualTo(topology.listTasks().stream().map(topology::getTaskName).toList());
    assertThatThrownBy(
            () -> TaskListing.describeTasks(job, statistics, new TaskListing.Page("source-x", 1)))
        .hasMessage("cursor 'source-x' names no task of job large");
  }

  @Test
  void withoutClientsTheHistoryGrowsSlowlyAndKeepsFifteenMinutes() {
    for (; elapsedMillis <= 20 * 60_000; elapsedMillis += 1_000) {
      cache.maybeSampleHistory().join();
    }

    assertThat(observationCount).isEqualTo(25);
    assertThat(readOverview().get("history")).hasSize(19);
  }

  @Test
  void taskMapNamesEachTasksStageWorkerAndState() {
    downTasks.add(AGGREGATE);

    JsonNode map = readOverview().get("task_map");

    assertThat(map.get("stages").findValuesAsText("prefix"))
        .containsExactly("source-", "partial-v-", "aggregate-v-");
    assertThat(map.get("stages").findValuesAsText("task_count"))
        .containsExactly("1000", "600", "38400");
    assertThat(map.get("states")).hasToString("{\"1600\":\"unknown\"}");
    assertThat(map.get("workers")).hasSize(2_000);
    assertThat(map.get("workers").get("worker-" + SOURCE_WORKER_COUNT).toString())
        .startsWith("[1000,1600,3500,");
  }

  @Test
  void replayAfterARestartIsNotCountedAsThroughput() {
    List<String> rates = new ArrayList<>();
    for (long nextPosition : new long[] {100, 150, 120, 160}) {
      position = nextPosition;
      rates.add(takeNextSample().get("records_per_second").asText());
    }

    assertThat(rates).containsExactly("null", "10000", "0", "2000");
  }

  @Test
  void onlyTheWorstStalenessGrowsWhileOneOwnerIsDown() {
    takeNextSample();
    downTasks.add(AGGREGATE);
    takeNextSample();

    JsonNode sample = takeNextSample();

    assertThat(sample.get("worst_staleness_ms").asLong()).isEqualTo(10_000);
    assertThat(sample.get("median_staleness_ms").asLong()).isZero();
  }

  @Test
  void heldOwnerStaysInTheWorstStalenessAlthoughItsReportsHadEndedBefore() {
    takeNextSample();
    silentTasks.add(AGGREGATE);
    takeNextSample();
    downTasks.add(AGGREGATE);

    assertThat(takeNextSample().get("worst_staleness_ms").asLong()).isEqualTo(10_000);
  }

  @Test
  void reportThatArrivesLateCausesNoSpikeInTheNextSample() {
    furtherValues.put(TaskMetric.POSITION_TIME_MILLIS, START_MILLIS - 20_000);
    takeNextSample();
    furtherValues.put(TaskMetric.POSITION_TIME_MILLIS, START_MILLIS + 10_000);
    position = 300;

    assertThat(takeNextSample().get("records_per_second").asLong()).isEqualTo(10_000);
  }

  @Test
  void busySourceThatAdvancesInStepsHasASteadyThroughputUntilItStalls() {
    furtherValues.put(TaskMetric.LAG_OFFSETS, 500L);
    List<String> rates = new ArrayList<>();
    for (long nextPosition : new long[] {0, 50, 50, 150, 150, 150}) {
      position = nextPosition;
      rates.add(takeNextSample().get("records_per_second").asText());
    }

    assertThat(rates).containsExactly("null", "10000", "10000", "10000", "10000", "0");
  }

  @Test
  void throughputResumesAfterTheInputTopicIsRecreated() {
    furtherValues.put(TaskMetric.LAG_OFFSETS, 5L);
    List<String> rates = new ArrayList<>();
    for (long nextPosition : new long[] {1000, 1050, 10, 60}) {
      position = nextPosition;
      rates.add(takeNextSample().get("records_per_second").asText());
    }

    assertThat(rates).containsExactly("null", "10000", "0", "10000");
  }

  @Test
  void runningJobWhoseResultsStayOldIsFallingBehind() {
    DeliveryTracker tracker = new DeliveryTracker(topic -> Optional.empty());
    ClusterStatus cluster =
        new ClusterStatus(1, 1, true, List.of(), List.of(LoadSummaryTest.createWorker("a", 95, 5)));
    JobSnapshot job = createSnapshot();
    JobStatistics statistics = JobStatistics.decodePushedStatistics(job);
    LongFunction<List<Delivery.Problem>> listProblems =
        ageMillis ->
            tracker.updateDelivery(job, statistics, cluster, START_MILLIS + ageMillis).problems();

    assertThat(listProblems.apply(29_000)).isEmpty();
    assertThat(listProblems.apply(102_000)).isEmpty();
    assertThat(listProblems.apply(112_000))
        .singleElement()
        .matches(problem -> problem.cause().equals("falling_behind"))
        .extracting(Delivery.Problem::message)
        .asString()
        .startsWith("Results are up to 112 s old. The mean utilization is 95%")
        .endsWith("more workers on further cores would help.");
    assertThat(listProblems.apply(1_000)).isEmpty();
  }

  private JsonNode takeNextSample() {
    elapsedMillis += 5_000;
    JsonNode history = readOverview().get("history");
    return history.get(history.size() - 1);
  }

  private JsonNode readOverview() {
    return Json.parseObject(cache.getOverview().join().body());
  }

  private CompletableFuture<Observation> observeJob() {
    observationCount++;
    JobSnapshot job = createSnapshot();
    JobStatistics statistics = JobStatistics.decodePushedStatistics(job);
    return CompletableFuture.completedFuture(
        new Observation(
            job,
            statistics,
            JobReport.describeJob(job, statistics, List.of(), Delivery.UNKNOWN),
            new ClusterReport(List.of(), List.of(), true, null)));
  }

  private List<TaskStatistics> createStatistics() {
    Map<TaskMetric, Long> values = new EnumMap<>(furtherValues);
    values.put(TaskMetric.POSITION, position);
    values.put(TaskMetric.COMPLETE_THROUGH_MILLIS, START_MILLIS + elapsedMillis - reportAgeMillis);
    return topology.listTasks().stream()
        .filter(task -> !silentTasks.contains(task))
        .map(task -> new TaskStatistics(1, task, 1, values, List.of(), List.of()))
        .toList();
  }

  private JobSnapshot createSnapshot() {
    List<TaskStatus> tasks = new ArrayList<>();
    for (TaskId task : topology.listTasks()) {
      int worker =
          task.kind() == TaskKind.SOURCE
              ? task.index() % SOURCE_WORKER_COUNT
              : SOURCE_WORKER_COUNT + task.index() % 1_900;
      TaskState state = downTasks.contains(task) ? null : TaskState.RUNNING;
      tasks.add(
          new TaskStatus(
              task,
              new NodeInfo("worker-" + worker, "", "", ""),
              0,
              1,
              state,
              null,
              0,
              null,
              false,
              false));
    }
    return new JobSnapshot(
        new JobStatus(
            topology, JobStatus.State.RUNNING, tasks.size(), tasks.size(), 0, List.of(), List.of()),
        tasks,
        List.of(),
        List.of(),
        Optional.empty(),
        List.of(
            new PushedStatistics(
                StatisticsCodec.encodeTasks(createStatistics()), reportAgeMillis)));
  }

  private final class TestClock implements Clock {
    @Override
    public long getNanos() {
      return TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    }

    @Override
    public long getWallMillis() {
      return START_MILLIS + elapsedMillis;
    }
  }
}
