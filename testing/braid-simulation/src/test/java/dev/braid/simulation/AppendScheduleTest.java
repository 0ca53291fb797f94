package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.control.MessageCodec;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.job.AggregateSwitch;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SwitchProposal;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.SimulatedNetwork;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Appended aggregates. {@link dev.braid.simulation.workload.AppendedOutputs} checks every row. */
class AppendScheduleTest {
  private ScriptedJob job = new ScriptedJob();

  @Test
  void totalsOfDeletedInputStayAndNoSourceRestarts() {
    job.runWithLoad(3 * SECOND);
    job.runUntilInputIsDeleted();
    long startOffset = job.getInputLog().getEndOffset();

    appendAggregates();
    runUntilComplete();
    job.runWithLoad(2 * SECOND);
    job.assertConverges();

    assertThat(getLastSwitch().getOffset(0)).isEqualTo(startOffset);
    assertThat(job.simulation.getTopology().listTasks())
        .allMatch(task -> job.getEpoch(task) == (task.kind() == TaskKind.SOURCE ? 1 : 2));
    assertThat(readAppendedCount()).isEqualTo(20);
    job.faults.crashCluster();
    job.assertConverges();
    assertThat(readAppendedCount()).isEqualTo(20);
  }

  @Test
  void ownerRestoresABackupWithTheEarlierLayoutAndReplaysAcrossTwoSwitches() {
    job.runWithLoad(2 * SECOND);
    new BackupOperator(job.simulation).backUpJob();
    for (int generation = 1; generation <= 2; generation++) {
      appendAggregates();
      job.runWithLoad(2 * SECOND);
      runUntilComplete();
    }
    long count = readAppendedCount();

    Damage.loseState(job.simulation, job.owner, /* deletesObjects= */ true);
    job.partials.forEach(partial -> Damage.loseState(job.simulation, partial, true));
    job.simulation.runFor(2 * SECOND);
    job.assertConverges();

    assertThat(readAppendedCount()).isPositive().isEqualTo(count);
  }

  @Test
  void aggregatesStartOnlyAfterATransactionThatTheyOmit() {
    job.runWithLoad(SECOND);
    job.simulation.getProducer().produceEvent(0, List.of(job.key), /* isTransactional= */ true);
    long endOffset = job.getInputLog().getEndOffset();

    appendAggregates();
    job.simulation.runFor(5 * SECOND);
    assertThat(getLastSwitch().isPreparing()).isFalse();
    assertThat(getLastSwitch().isComplete()).isFalse();
    job.simulation.getProducer().endTransaction(0, /* isCommitted= */ true);
    runUntilComplete();
    job.produceKeyEvents(1);
    job.assertConverges();

    assertThat(getLastSwitch().getOffset(0)).isEqualTo(endOffset);
    assertThat(readAppendedCount()).isOne();
  }

  @Test
  void sourcesWaitForNothingWhileAnOwnerCannotRestart() {
    job.runWithLoad(SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");
    appendAggregates();
    job.runWithLoad(3 * SECOND);

    assertThat(getLastSwitch().isPreparing()).isTrue();
    job.readUntilKeyIsCurrent();
    assertThatThrownBy(this::appendAggregates).hasMessageContaining("have not started yet");
    assertThatThrownBy(() -> new RescaleScript(job).beginRescale(4))
        .hasMessageContaining("have not started yet");
    puts.releaseItems();
    runUntilComplete();
    job.assertConverges();
  }

  @Test
  void proposalOfAnEndedEpochIsNotStored() {
    job.runWithLoad(SECOND);
    var proposals = holdProposals();
    appendAggregates();
    job.runUntilHeld(proposals);
    job.produceKeyEvents(5);
    job.restartTasks(ScriptedJob.SOURCE);
    job.simulation.runFor(SECOND);

    proposals.releaseItems();
    runUntilComplete();

    assertThat(getLastSwitch().getOffset(0)).isEqualTo(job.getInputLog().getEndOffset());
    job.assertConverges();
  }

  @Test
  void delayedProposalDoesNotApplyToTheNextSwitch() {
    job.runWithLoad(SECOND);
    appendAggregates();
    runUntilComplete();
    SwitchProposal delayed =
        new SwitchProposal(
            getStoredJob().id(), ScriptedJob.SOURCE, 1, getLastSwitch().getOffset(0), 1);
    job.runWithLoad(SECOND);
    var proposals = holdProposals();
    appendAggregates();
    job.runUntilHeld(proposals);

    job.simulation
        .getCluster()
        .listCoordinators()
        .forEach(
            process -> process.callCoordinator(coordinator -> coordinator.proposeSwitch(delayed)));
    job.simulation.runFor(SECOND);

    assertThat(getLastSwitch().awaitsProposal(0)).isTrue();
    proposals.releaseItems();
    job.assertConverges();
  }

  @Test
  void partitionThatIsAddedLaterCountsAllItsRecords() {
    appendAggregates();
    runUntilComplete();

    job.simulation.getKafka().addInputPartition(0);
    job.simulation.getProducer().produceEvent(2, List.of(job.key), false);
    job.simulation.runUntil("the source exists", () -> job.getEpoch(TaskId.ofSource(2)) > 0);
    job.assertConverges();

    assertThat(readAppendedCount()).isOne();
  }

  @Test
  void jobStartsFromTheStateOfOneWhoseSwitchWasPendingAndIsRescaled() {
    job.runWithLoad(2 * SECOND);
    var proposals = holdProposals();
    appendAggregates();
    job.runUntilHeld(proposals);
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    proposals.dropItems();

    job = JobSuccession.startExactly(job);
    runUntilComplete();
    job.runWithLoad(SECOND);
    RescaleScript rescale = new RescaleScript(job);
    rescale.beginRescale(4);
    rescale.runWithLoadUntilComplete();
    job.assertConverges();

    assertThat(readAppendedCount()).isEqualTo(job.key.getEvents().size() - 20);
  }

  @Test
  void startThatTheSourceHadNotReachedIsChosenAgainInAMirror() {
    job.runWithLoad(2 * SECOND);
    job.assertConverges();
    long countedOffset = job.getInputLog().getEndOffset();
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceKeyEvents(5);
    appendAggregates();
    job.simulation.runUntil("the aggregates have started", () -> getLastSwitch().isComplete());
    JobSuccession.cancelJob(job, CancelMode.FORCE);
    fetches.dropItems();
    List<byte[]> values = job.getInputLog().listValues(0);
    job.simulation.getKafka().recreateInputTopic();
    values.forEach(value -> job.getInputLog().appendRecord(value, false));

    job = JobSuccession.startWithLoss(job, List.of(countedOffset, 0L));
    runUntilComplete();
    job.produceKeyEvents(1);
    job.assertConverges();

    assertThat(readAppendedCount()).isOne();
  }

  private Interceptor<SimulatedNetwork.Message>.Hold holdProposals() {
    return job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            message ->
                message.traffic() == SimulatedNetwork.Traffic.CONTROL
                    && MessageCodec.decodeEnvelope(message.content()).message()
                        instanceof ControlMessage.RuleSwitchRequest request
                    && request.proposal().source().equals(ScriptedJob.SOURCE));
  }

  private void appendAggregates() {
    job.simulation.getCheckers().getScope().removeBound();
    JobUpdate update = AppendOperator.createUpdate(job.simulation, getStoredJob());
    JobSuccession.<JobTopology>runOperation(
        job, (coordinator, callback) -> coordinator.getCommands().updateJob(update, callback));
  }

  private void runUntilComplete() {
    job.simulation.runUntil("the aggregates have started", () -> getLastSwitch().isComplete());
    job.simulation.runFor(100 * MILLISECOND);
    job.simulation.runUntilAllTasksRun();
  }

  private JobTopology getStoredJob() {
    return JobSuccession.getState(job).findJob(job.simulation.getTopology().id()).getTopology();
  }

  private AggregateSwitch getLastSwitch() {
    List<AggregateSwitch> switches = getStoredJob().ruleSwitches().aggregateSwitches();
    return switches.get(switches.size() - 1);
  }

  /** Returns the hot key's counter of generation 1, which is the first word of that generation. */
  private long readAppendedCount() {
    job.readUntilKeyIsCurrent();
    TaskId owner = new KeyRouter(getStoredJob()).getOwner(0, job.key.encodeKey());
    return job.readKey(job.getLoop(owner))
        .result()
        .row()[getStoredJob().plan().views().get(0).layout().getWidth(0)];
  }
}
