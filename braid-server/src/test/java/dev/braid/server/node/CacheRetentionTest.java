package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.NodeInfo;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.WorkerRegistration;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A worker has joined while a job's source runs on another. */
class CacheRetentionTest {
  private static final String SQL =
      """
      CREATE SOURCE events (shop VARCHAR)
      WITH (connector = 'kafka', bootstrap_servers = 'kafka:9092', topic = 'events', format = 'json');
      CREATE MATERIALIZED VIEW shops AS SELECT shop, COUNT(*) AS n FROM events GROUP BY shop;
      """;
  private static final TaskId SOURCE = TaskId.ofSource(0);

  private final CacheRetention retention = new CacheRetention("returned", 0);
  private final JobTopology job;
  private final StateDraft draft;

  CacheRetentionTest() throws JobFileException {
    job =
        new JobTopology(
            1,
            "shop",
            "shop-0",
            JobCompiler.compileJob(SQL, Map.of()),
            Parallelism.ofAggregateCount(2),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", List.of(0L)),
            List.of());
    StateDraft earlier = new StateDraft(ClusterState.EMPTY);
    earlier.addSession(createRegistration("other"));
    earlier.putJob(JobDefinition.of(job, JobDefinition.Phase.RUNNING));
    earlier.putTask(earlier.getState().findJob(1).getPlacement(SOURCE).startNextEpoch(1, 0));
    draft = new StateDraft(earlier.getState());
    draft.addSession(createRegistration("returned"));
  }

  @Test
  void filesStayForAtMostTenMinutes() {
    assertThat(listPrefixes(9)).containsExactly(job.getStoragePrefix(SOURCE));
    assertThat(listPrefixes(10)).isEmpty();
  }

  @Test
  void filesOfOtherTasksGoOnceTheWorkerHasItsShare() {
    draft.settleSession(draft.getState().findSession(2));

    assertThat(listPrefixes(1)).isEmpty();
  }

  @Test
  void filesOfACancelledJobGo() {
    draft.putJob(JobDefinition.of(job, JobDefinition.Phase.CANCELLED));

    assertThat(listPrefixes(1)).isEmpty();
  }

  private List<String> listPrefixes(long elapsedMinutes) {
    return retention.listPrefixes(draft.getState(), TimeUnit.MINUTES.toNanos(elapsedMinutes));
  }

  private static WorkerRegistration createRegistration(String id) {
    return new WorkerRegistration(
        new NodeInfo(id, id + ":1", "rack", "http://" + id), 1, 1, 1, false);
  }
}
