package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.CancelledJobSwitches;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionRules;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.plan.InputRules;
import dev.braid.core.repair.TopicSnapshot;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A job of the last release takes the new input rules. Every second event has a record that only
 * those accept, so the checkers notice any offset that is read under the wrong rules.
 */
class RuleSwitchScheduleTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;
  private static final int UPGRADE_OFFSET = 2 * BLOCK_SIZE + BLOCK_SIZE / 2;
  private static final TaskId SOURCE = ScriptedJob.SOURCE;

  private ScriptedJob job;
  private ReleaseUpgrade upgrade;
  private int eventCount;

  @Test
  void sourceWaitsAtItsProposalUntilTheSwitchIsStored() {
    startReleasedJob(options -> {});
    var proposals = upgradeAndHoldProposals();

    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(2 * SECOND);
    assertThat(job.getMetric(SOURCE, TaskMetric.POSITION)).isEqualTo(UPGRADE_OFFSET);
    proposals.releaseItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
  }

  @Test
  void recordsThatNoCheckpointCoversAreReplayedUnderTheOldRules() {
    startReleasedJob(options -> options.checkpointIntervalNanos = 600 * SECOND);
    var fetches = job.holdKafkaRequests(SOURCE, "fetch");
    upgrade.upgradeCluster();
    runUntilSwitchIsStored();

    job.produceKeyEvents(2 * BLOCK_SIZE);
    fetches.releaseItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
  }

  @Test
  void proposalOfAnEarlierEpochIsNotStored() {
    startReleasedJob(options -> {});
    var proposals = upgradeAndHoldProposals();
    var offsetRequests = job.holdKafkaRequests(SOURCE, "listOffsets");
    job.restartTasks(SOURCE);
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(SECOND);

    proposals.releaseItems();
    job.simulation.runFor(SECOND);
    offsetRequests.releaseItems();
    runUntilSwitchIsStored();
    job.produceKeyEvents(2 * BLOCK_SIZE);

    assertConvergesWithSwitchAt(UPGRADE_OFFSET + 4 * BLOCK_SIZE);
  }

  @Test
  void proposalLiesAboveWhatWasReadWhileTheEndOffsetWasOnItsWay() {
    startReleasedJob(options -> {});
    var offsetRequests = job.holdKafkaRequests(SOURCE, "listOffsets");
    int epoch = job.getEpoch(SOURCE);
    upgrade.upgradeCluster();
    job.runUntilEpoch(SOURCE, epoch + 1);
    job.simulation.runUntil(
        "the source starts", () -> job.getState(SOURCE) == TaskState.CATCHING_UP);
    var replies = job.simulation.getKafka().getOffsetReplies().holdItems("source-0"::equals);
    offsetRequests.releaseItems();
    job.runUntilHeld(replies);
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(SECOND);

    replies.releaseItems();
    runUntilSwitchIsStored();
    job.produceKeyEvents(2 * BLOCK_SIZE);

    assertConvergesWithSwitchAt(UPGRADE_OFFSET + 4 * BLOCK_SIZE);
  }

  @Test
  void backfillOfTheSwitchingEpochCrossesTheSwitch() {
    startReleasedJob(options -> options.bufferBudgetBytes = 1);
    var proposals = upgradeAndHoldProposals();
    job.partials.forEach(partial -> job.faults.restartTask(partial, 5 * SECOND));
    job.faults.restartTask(job.owner, 5 * SECOND);

    proposals.releaseItems();
    job.runWithLoad(3 * SECOND);

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
    assertThat(job.getMetric(SOURCE, TaskMetric.BACKFILLED_RECORDS)).isPositive();
  }

  @Test
  void chunksOfTheSwitchingEpochUseTheNewRules() {
    startReleasedJob(
        options -> {
          options.backfillRecords = 2 * BLOCK_SIZE;
          options.maxFetchOffsetCount = 500;
        });
    var proposals = upgradeAndHoldProposals();
    job.produceKeyEvents(20 * BLOCK_SIZE);

    proposals.releaseItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
    assertThat(job.getMetric(SOURCE, TaskMetric.RECORDS_READ_IN_PARALLEL)).isPositive();
  }

  @Test
  void chunkDecodersOfTheReplayAreNotReusedAfterTheSwitch() {
    startReleasedJob(
        options -> {
          options.checkpointIntervalNanos = 600 * SECOND;
          options.backfillRecords = 2 * BLOCK_SIZE;
          options.maxFetchOffsetCount = 500;
        });
    job.produceKeyEvents(10 * BLOCK_SIZE);
    var proposals = upgradeAndHoldProposals();
    job.simulation.runUntil(
        "the source has replayed a chunk",
        () -> job.getMetric(SOURCE, TaskMetric.RECORDS_READ_IN_PARALLEL) > 0);
    job.produceKeyEvents(20 * BLOCK_SIZE);

    proposals.releaseItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET + 10 * BLOCK_SIZE);
  }

  @Test
  void sourceFallsBackToACheckpointOfTheLastRelease() {
    startReleasedJob(options -> {});
    var puts = job.holdStoreRequests(SOURCE, "put", "");
    upgradeAndPassSwitch();

    assertThat(job.faults.corruptNewestCheckpoint(SOURCE)).isTrue();
    job.restartTasks(SOURCE, job.owner);
    puts.dropItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void rebuiltSourceAndOwnerReplayBothSidesOfTheSwitch() {
    startReleasedJob(options -> {});
    upgradeAndPassSwitch();

    for (TaskId task : List.of(SOURCE, job.owner)) {
      Damage.loseStateAndBackup(job.simulation, task, /* deletesObjects= */ false);
      job.simulation.runUntil(task + " fails", () -> job.getState(task) == TaskState.FAILED);
    }
    new RepairOperator(job.simulation, job.simulation.getContext().random(), false)
        .startRepairing();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
    assertThat(job.countPath("REBUILD of SOURCE after STATE_LOST")).isOne();
  }

  @Test
  void replayTaskOfAHeldSourceStaysBelowItsProposal() {
    startReleasedJob(options -> {});
    var proposals = upgradeAndHoldProposals();
    job.faults.restartTask(SOURCE, 5 * SECOND);
    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.restartTasks(job.owner, job.partials.get(0), job.partials.get(1));
    job.runUntilRunning(job.owner);
    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.HELD);
    proposals.releaseItems();

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
  }

  @Test
  void cancelledJobSwitchesAtTheEndOffsetOfTheUpgrade() {
    startReleasedJob(options -> {});
    List<Object> outcomes = new ArrayList<>();
    JobTopology topology = job.simulation.getTopology();
    callCoordinator(
        node ->
            node.getCommands()
                .cancelJob(
                    topology.name(), CancelMode.FORCE, Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runUntil("the job is cancelled", () -> !outcomes.isEmpty());
    upgrade.upgradeCluster();
    job.simulation.runFor(15 * SECOND);

    TopicSnapshot topics =
        new TopicSnapshot(
            topology.input().topicId(),
            List.of(0L, 0L),
            List.of(job.getInputLog().getEndOffset(), 0L),
            List.of(0, 0),
            Map.of());
    callCoordinator(
        node ->
            CancelledJobSwitches.createProposals(
                    node.getClusterState().findJob(topology.id()), topics)
                .forEach(node::proposeSwitch));
    job.simulation.runFor(5 * SECOND);
    job.produceKeyEvents(10 * BLOCK_SIZE);
    callCoordinator(
        node -> node.getCommands().resumeJob(topology, Callback.of(outcomes::add, outcomes::add)));

    assertConvergesWithSwitchAt(UPGRADE_OFFSET);
  }

  @Test
  void sourcePassesItsProposalDuringAStoreOutage() {
    startReleasedJob(options -> {});
    var proposals = upgradeAndHoldProposals();
    job.faults.disturbStore(
        "store outage", RemoteService.ServiceFault.ofOutage(request -> true), 60 * SECOND);
    proposals.releaseItems();

    job.produceKeyEvents(4 * BLOCK_SIZE);
    job.simulation.runFor(10 * SECOND);

    long position = job.getMetric(SOURCE, TaskMetric.POSITION);
    expectFailure(
        "A store outage stops a source with a backlog or a rule switch",
        "but was: " + UPGRADE_OFFSET,
        () -> assertThat(position).isEqualTo(UPGRADE_OFFSET + 4 * BLOCK_SIZE));
  }

  private void callCoordinator(Consumer<Coordinator> action) {
    job.simulation.getCluster().listCoordinators().get(0).callCoordinator(action);
  }

  /** Leaves partition 0 in the middle of its third block. */
  private void startReleasedJob(Consumer<ScriptedJob.Options> configuration) {
    job =
        new ScriptedJob(
            configuration.andThen(
                options ->
                    options.beforeSubmission =
                        simulation -> upgrade = new ReleaseUpgrade(simulation)));
    job.simulation.getProducer().setNeedsNewRules(() -> eventCount++ % 2 == 1);
    job.produceKeyEvents(UPGRADE_OFFSET);
    job.simulation.runFor(5 * SECOND);
  }

  private Interceptor<SimulatedNetwork.Message>.Hold upgradeAndHoldProposals() {
    var proposals = upgrade.holdProposals(proposal -> proposal.source().equals(SOURCE));
    upgrade.upgradeCluster();
    job.runUntilHeld(proposals);
    job.simulation.runUntilAllTasksRun();
    return proposals;
  }

  private void upgradeAndPassSwitch() {
    upgrade.upgradeCluster();
    runUntilSwitchIsStored();
    job.runWithLoad(4 * SECOND);
  }

  private void runUntilSwitchIsStored() {
    job.simulation.runUntil(
        "the switch is stored",
        () -> getRules().switchOffset() > 0 && !getRules().isSwitchPending());
  }

  private void assertConvergesWithSwitchAt(int expectedOffset) {
    job.assertConverges();
    assertThat(getRules().switchOffset()).isEqualTo(expectedOffset);
    for (InputRules rules : new InputRules[] {InputRules.V1, InputRules.V2}) {
      assertThat(job.countPath("number with a decimal place under " + rules)).isPositive();
    }
  }

  private PartitionRules getRules() {
    return job.simulation.getTopology().ruleSwitches().getRules(SOURCE);
  }
}
