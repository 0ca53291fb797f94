package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Interceptor;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task reports a stall after 20 s and until it ends. Idle time before it does not count. */
class DeliveryProblemTest {
  private final ScriptedJob job = createIdleJob();

  @Test
  void sourceThatDoesNotAdvanceIsStalled() {
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");

    assertReportedDuringHold(ScriptedJob.SOURCE, Cause.SOURCE_STALLED, fetches);
  }

  @Test
  void ownerThatGetsNoFramesFromOneSourceIsStalled() {
    assertInputStallIsReported(ScriptedJob.SOURCE);
  }

  @Test
  void ownerThatGetsNoRowsFromOnePartialTaskIsStalled() {
    assertInputStallIsReported(job.partials.get(0));
  }

  @Test
  void ownerThatIsNotRestartedForAnAddedSinkIsStalled() {
    ScriptedJob growing = new ScriptedJob(options -> options.startsWithoutSink = true);
    growing.faults.restartTask(ScriptedJob.SOURCE, 40 * SECOND);
    growing.simulation.runFor(SECOND);
    growing.simulation.runUntil("the sink is added", growing.addSink());

    growing.runWithLoad(22 * SECOND);

    assertThat(growing.simulation.getMonitor().listProblems(growing.owner))
        .extracting(DeliveryProblem::cause)
        .contains(Cause.SINK_STALLED);
    growing.assertConverges();
  }

  @Test
  void ownerThatIsCatchingUpBlamesNoSink() {
    job.produceKeyEvents(6 * ScriptedJob.BLOCK_SIZE);
    job.runWithLoad(SECOND);
    var packets = holdPacketsOf(ScriptedJob.SOURCE);
    job.restartTasks(job.owner);

    job.runWithLoad(27 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.CATCHING_UP);
    assertThat(listProblems(job.owner))
        .extracting(DeliveryProblem::cause)
        .doesNotContain(Cause.SINK_STALLED);
    packets.releaseItems();
    job.assertConverges();
  }

  @Test
  void ownerThatWithholdsASplitKeyBlamesNoSink() {
    var checkpoints = job.holdStoreRequests(job.owner, "put", ".checkpoint");
    job.produceKeyEvents(6 * ScriptedJob.BLOCK_SIZE);
    job.simulation.runFor(SECOND);
    job.partials.forEach(partial -> job.faults.restartTask(partial, 40 * SECOND));
    job.restartTasks(job.owner);
    checkpoints.releaseItems();
    job.produceKeyEvents(ScriptedJob.BLOCK_SIZE);

    job.simulation.runFor(27 * SECOND);

    assertThat(job.getState(job.owner)).isEqualTo(TaskState.LAGGING);
    assertThat(listProblems(job.owner))
        .extracting(DeliveryProblem::cause)
        .doesNotContain(Cause.SINK_STALLED);
    job.assertConverges();
  }

  @Test
  void sinkThatDoesNotAnswerIsStalled() {
    var confirmations = job.holdPackets(MessageType.ROW_STATUS, List.of(job.sink));

    assertReportedDuringHold(job.owner, Cause.SINK_STALLED, confirmations);
  }

  @Test
  void sinkThatAnswersButDoesNotCommitIsStalled() {
    var commits = job.holdKafkaRequests(job.sink, "commit");

    assertReportedDuringHold(job.owner, Cause.SINK_STALLED, commits);
  }

  @Test
  void sinkThatReceivesNoFramesIsStalled() {
    var frames = job.holdPackets(MessageType.ROW_FRAME, List.of(job.owner));

    assertReportedDuringHold(job.owner, Cause.SINK_STALLED, frames);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void unwrittenCheckpointOfEachTaskKindIsAStalledStore(int taskIndex) {
    TaskId task = List.of(ScriptedJob.SOURCE, job.partials.get(0), job.owner).get(taskIndex);
    var checkpoints = job.holdStoreRequests(task, "put", ".checkpoint");

    assertReportedDuringHold(task, Cause.STORE_STALLED, checkpoints);
  }

  private static ScriptedJob createIdleJob() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(SECOND);
    job.simulation.runFor(30 * SECOND);
    return job;
  }

  private void assertReportedDuringHold(TaskId task, Cause cause, Interceptor<?>.Hold hold) {
    assertThat(listProblems(task)).as("while idle").isEmpty();
    job.runWithLoad(15 * SECOND, 50 * MILLISECOND);
    assertThat(listProblems(task)).as("after 15 s").isEmpty();

    job.runWithLoad(12 * SECOND);

    assertThat(listProblems(task)).extracting(DeliveryProblem::cause).containsExactly(cause);
    assertThat(listProblems(task).get(0).durationMillis()).isBetween(20_000L, 29_000L);

    hold.releaseItems();
    job.runWithLoad(5 * SECOND);

    assertThat(listProblems(task)).as("after the hold").isEmpty();
    job.assertConverges();
  }

  private Interceptor<?>.Hold holdPacketsOf(TaskId sender) {
    return job.simulation
        .getNetwork()
        .getInterceptor()
        .holdItems(
            packet ->
                ScriptedJob.containsMessage(packet, header -> header.sender().equals(sender)));
  }

  private void assertInputStallIsReported(TaskId sender) {
    assertThat(listProblems(job.owner)).as("while idle").isEmpty();
    var packets = holdPacketsOf(sender);
    job.produceKeyEvents(6 * ScriptedJob.BLOCK_SIZE);

    job.runWithLoad(27 * SECOND);
    assertThat(listProblems(job.owner))
        .filteredOn(problem -> problem.cause() == Cause.RESULTS_STALLED)
        .anyMatch(
            problem ->
                problem.message().contains(job.simulation.getTopology().getTaskName(sender)));

    packets.releaseItems();
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE + 1);
    job.simulation.runFor(40 * SECOND);
    assertThat(listProblems(job.owner)).as("while idle with a marked key").isEmpty();
    job.assertConverges();
  }

  private List<DeliveryProblem> listProblems(TaskId task) {
    return job.simulation.getMonitor().listProblems(task);
  }
}
