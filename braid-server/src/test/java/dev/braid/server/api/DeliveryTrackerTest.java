package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.StatisticsCodec;
import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.coordinator.report.PushedStatistics;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import dev.braid.sql.JobCompiler;
import dev.braid.sql.JobFileException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Which of its tasks' problems a job reports. */
class DeliveryTrackerTest {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR) WITH (bootstrap_servers = 'kafka:1', topic = 't');
      CREATE MATERIALIZED VIEW v AS SELECT k, COUNT(*) FROM s GROUP BY k;
      CREATE SINK results FROM v WITH (bootstrap_servers = 'kafka:1', topic = 'results');
      """;

  private final JobTopology topology;

  DeliveryTrackerTest() throws JobFileException {
    topology =
        new JobTopology(
            1,
            "job",
            "job-0",
            JobCompiler.compileJob(SQL, Map.of()),
            Parallelism.ofAggregateCount(2),
            HotKeyPolicy.DEFAULT,
            new InputTopic("id", List.of(0L)),
            List.of(new ResultTopic("results", List.of(0L), 1)));
  }

  @Test
  void sinkThatPublishesButConfirmsNothingIsAProblem() {
    assertThat(listCauses(TaskState.LAGGING)).containsExactly("sink_stalled");
  }

  @Test
  void sinkThatIsDownExplainsItsStall() {
    assertThat(listCauses(TaskState.HELD)).isEmpty();
  }

  @Test
  void failingBackupIsNamedOnlyWhileTheRestOfTheStoreWorks() {
    DeliveryProblem backup =
        DeliveryProblem.createBackupProblem(TimeUnit.MINUTES.toNanos(1), "GET").orElseThrow();
    DeliveryProblem checkpoint = new DeliveryProblem(Cause.STORE_STALLED, 21_000, "checkpoint");

    assertThat(listProblems(TaskState.RUNNING, true, backup))
        .extracting(Delivery.Problem::message)
        .containsExactly(backup.message());
    assertThat(listProblems(TaskState.RUNNING, false, backup))
        .singleElement()
        .matches(problem -> problem.message().startsWith("The coordinator gets no answer"));
    assertThat(listProblems(TaskState.RUNNING, false, backup, checkpoint))
        .singleElement()
        .matches(problem -> problem.message().equals("checkpoint") && problem.taskCount() == 1);
  }

  private List<String> listCauses(TaskState sinkState) {
    return listProblems(
            sinkState,
            true,
            new DeliveryProblem(Cause.SINK_STALLED, 21_000, "no confirmation"),
            new DeliveryProblem(Cause.RESULTS_STALLED, 26_000, "no frame"))
        .stream()
        .map(Delivery.Problem::cause)
        .toList();
  }

  private List<Delivery.Problem> listProblems(
      TaskState sinkState, boolean isStoreReachable, DeliveryProblem... ownerProblems) {
    List<TaskStatus> tasks =
        topology.listTasks().stream()
            .map(
                task ->
                    createStatus(
                        task, task.kind() == TaskKind.SINK ? sinkState : TaskState.RUNNING))
            .toList();
    TaskStatistics owner =
        new TaskStatistics(
            1, new TaskId(TaskKind.AGGREGATE, 0, 0), 1, Map.of(), List.of(), List.of());
    owner.problems().addAll(List.of(ownerProblems));
    JobSnapshot job =
        new JobSnapshot(
            new JobStatus(
                topology,
                JobStatus.State.RECOVERING,
                tasks.size(),
                tasks.size() - 1,
                0,
                List.of(),
                List.of()),
            tasks,
            List.of(),
            List.of(),
            Optional.empty(),
            List.of(new PushedStatistics(StatisticsCodec.encodeTasks(List.of(owner)), 0)));
    ClusterStatus cluster = new ClusterStatus(1, 1, isStoreReachable, List.of(), List.of());
    return new DeliveryTracker(topic -> Optional.empty())
        .updateDelivery(job, JobStatistics.decodePushedStatistics(job), cluster, 0)
        .problems();
  }

  private static TaskStatus createStatus(TaskId task, TaskState state) {
    NodeInfo worker = new NodeInfo("worker", "", "", "");
    return new TaskStatus(task, worker, 0, 1, state, null, 0, null, false, false);
  }
}
