package dev.braid.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.StateDraft;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.repair.RepairPlan;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairOperationTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairOfAJobThatIsThenCancelledSucceedsOnlyIfItWasStored(boolean isStored) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    JobTopology job =
        cluster.getCoordinator().getQueries().findJob(TestCluster.JOB_NAME).topology();
    Repairs repairs = new Repairs(List.of(), Map.of(new TaskId(TaskKind.SINK, 0, 0).pack(), 1));
    RepairPlan plan =
        new RepairPlan(
            job, job.withRepairs(job.input().topicId(), job.results(), repairs), List.of());
    RepairOperation operation = new RepairOperation(plan, /* permitsCancellingJob= */ false);
    ClusterState running = cluster.getCoordinator().getClusterState();
    assertThat(operation.evaluateState(running, new StateDraft(running))).isNull();
    if (isStored) {
      cluster.<JobTopology>runOperation(
          (coordinator, callback) -> coordinator.getCommands().repairJob(plan, callback));
    }

    cluster.cancelJob(/* deletesState= */ false);

    ClusterState cancelled = cluster.getCoordinator().getClusterState();
    StateDraft draft = new StateDraft(cancelled);
    if (isStored) {
      assertThat(operation.evaluateState(cancelled, draft).repairs()).isEqualTo(repairs);
    } else {
      assertThatThrownBy(() -> operation.evaluateState(cancelled, draft))
          .hasMessageContaining("is not running");
    }
    assertThat(draft.isEmpty()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairDropsRequiredOffsetsWithoutASourceOnlyIfItReplacesTheInput(boolean replacesInput) {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    JobTopology job =
        cluster.getCoordinator().getQueries().findJob(TestCluster.JOB_NAME).topology();
    TopicClaim claim =
        TopicClaim.INITIAL.withRequiredOffsets(Collections.nCopies(job.countSources() + 1, 1L));
    cluster.<TopicClaim>runOperation(
        (coordinator, callback) ->
            coordinator
                .getCommands()
                .replaceClaim(job.id(), 0, TopicClaim.INITIAL, claim, callback));
    Repairs repairs = new Repairs(List.of(), Map.of(new TaskId(TaskKind.SINK, 0, 0).pack(), 1));
    String topicId = replacesInput ? "recreated" : job.input().topicId();
    RepairPlan plan =
        new RepairPlan(job, job.withRepairs(topicId, job.results(), repairs), List.of());

    cluster.<JobTopology>runOperation(
        (coordinator, callback) -> coordinator.getCommands().repairJob(plan, callback));

    ClusterState state = cluster.getCoordinator().getClusterState();
    assertThat(state.findJob(job.id()).getDefinition().getClaim(0).requiredOffsets())
        .hasSize(job.countSources() + (replacesInput ? 0 : 1));
  }

  @Test
  void repairThatWouldTakeTheResultTopicOfAnotherJobIsRefused() {
    TestCluster cluster = TestCluster.startWithJob(3, 4);
    JobTopology job =
        cluster.getCoordinator().getQueries().findJob(TestCluster.JOB_NAME).topology();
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
                    (coordinator, callback) -> coordinator.getCommands().repairJob(plan, callback)))
        .isInstanceOf(OperationException.class)
        .hasMessageContaining("belongs to job other");
  }
}
