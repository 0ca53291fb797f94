package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.repair.RepairPlan;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairOperationTest {
  @Test
  void repairThatWouldTakeTheResultTopicOfAnotherJobIsRefused() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    JobTopology job = cluster.getCoordinator().findJob(TestCluster.JOB_NAME).topology();
    ResultTopic deleted = job.results().get(0);
    List<ResultTopic> recreated =
        List.of(new ResultTopic("recreated", deleted.startOffsets(), deleted.taskCount()));
    cluster.submitJob(
        new JobSubmission(
            "other", job.plan(), job.parallelism(), job.hotKeyPolicy(), job.input(), recreated));
    RepairPlan plan =
        new RepairPlan(
            job, job.withRepairs(job.input().topicId(), recreated, job.repairs()), List.of());

    assertThatThrownBy(
            () ->
                cluster.<JobTopology>runOperation(
                    (coordinator, callback) -> coordinator.repairJob(plan, callback)))
        .isInstanceOf(OperationException.class)
        .hasMessageContaining("belongs to job other");
  }
}
