package dev.braid.server.api;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.repair.RepairPlan;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A take-over starts a generation of the sink, in which it compares all rows with its topic. */
class ResultTopicTakeoverTest {
  private static final String SQL =
      """
      CREATE SOURCE events (k VARCHAR, ts TIMESTAMP) WITH (bootstrap_servers = 'h:1', topic = 'e');
      CREATE MATERIALIZED VIEW totals %s;
      CREATE SINK sink_a FROM totals WITH (bootstrap_servers = 'h:1', topic = 'a');
      CREATE SINK sink_b FROM totals WITH (bootstrap_servers = 'h:1', topic = 'b');
      """;
  private static final String VIEW = "AS SELECT k, COUNT(*) AS n FROM events GROUP BY k";
  private static final List<Long> START_OFFSETS = List.of(5L, 7L);

  @Test
  void eachTakeoverRaisesTheRebuildCountsOfOnlyTheClaimedSink() throws JobFileException {
    JobTopology job = takeOverSecondSink(createJob(VIEW));

    assertThat(listRebuildCounts(job)).containsExactly(0, 0, 1, 1);
    assertThat(listRebuildCounts(takeOverSecondSink(job))).containsExactly(0, 0, 2, 2);
    assertThat(job.repairs().gaps()).isEmpty();
  }

  @Test
  void topicDoesNotCountAsRecreated() throws JobFileException {
    JobTopology job = takeOverSecondSink(createJob(VIEW));

    assertThat(ResultTopicMonitor.listCheckedOffsets(job, 1)).isEqualTo(START_OFFSETS);
  }

  @Test
  void takeoverComparesTheRowsOfExpiringWindows() throws JobFileException {
    JobTopology job =
        takeOverSecondSink(
            createJob(
                "WITH (retention = '1 hour') AS SELECT k, window_start, COUNT(*) AS n"
                    + " FROM TUMBLE(events, ts, INTERVAL '1' MINUTE) GROUP BY k, window_start"));

    expectFailure(
        "A take-over keeps the rows of expiring windows that the previous holder has lowered",
        "rebuild counts",
        () -> assertThat(listRebuildCounts(job)).as("rebuild counts").containsExactly(0, 0, 1, 1));
  }

  private static List<Integer> listRebuildCounts(JobTopology job) {
    return job.listTasks().stream()
        .filter(task -> task.kind() == TaskKind.SINK)
        .map(job.repairs()::countRebuilds)
        .toList();
  }

  private static JobTopology takeOverSecondSink(JobTopology job) {
    TopicAdministrator topics = new TopicAdministrator(List.of(), "file:///copy");
    return new ResultTopicTakeover(null, topics, job, List.of())
        .assignOwners(
            Map.of(1, new TopicClaim(1, TopicClaim.State.UNVERIFIED)),
            new RepairPlan(job, job, List.of()))
        .repairedJob();
  }

  private static JobTopology createJob(String view) throws JobFileException {
    return new JobTopology(
        1,
        "job",
        "job-1",
        JobCompiler.compileJob(SQL.formatted(view), Map.of()),
        Parallelism.ofAggregateCount(2),
        HotKeyPolicy.DEFAULT,
        new InputTopic("id", List.of(0L)),
        List.of(new ResultTopic("a", START_OFFSETS, 2), new ResultTopic("b", START_OFFSETS, 2)));
  }
}
