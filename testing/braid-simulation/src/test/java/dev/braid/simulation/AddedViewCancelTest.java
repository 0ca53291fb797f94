package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.workload.EventProducer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancellation is complete only if no view still needs the input that another one has read. */
class AddedViewCancelTest {
  private static final TaskId ADDED_SOURCE = TaskId.ofSource(1, 0);

  private final ScriptedJob job = new ScriptedJob(options -> options.viewCount = 2);
  private final List<Object> outcomes = new ArrayList<>();

  @Test
  void cancellationIsIncompleteWhileAnAddedViewLags() {
    runWithLoad();
    job.simulation.runFor(SECOND);
    // Both sources of the partition match, but only the new one has records to fetch.
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    addView();
    assertThat(fetches.getHeldCount()).isOne();

    requestCancellation();
    job.simulation.runFor(3 * SECOND);

    assertThat(outcomes).containsExactly(false);
  }

  @Test
  void cancellationUnderLoadIsCompleteIfNoViewLags() {
    addView();

    runWithLoad();
    requestCancellation();
    runWithLoad();

    assertThat(outcomes).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void viewsStopAtOneOffsetAfterASourceRestartsDuringTheCancellation(int restartedGroup) {
    addView();
    runWithLoad();
    var puts = job.holdStoreRequests(job.owner, "put", "");
    requestCancellation();
    runWithLoad();
    long firstStopOffset = job.getMetric(ADDED_SOURCE, TaskMetric.POSITION);

    job.restartTasks(TaskId.ofSource(restartedGroup, 0));
    job.simulation.runFor(3 * SECOND);

    assertThat(job.getMetric(ADDED_SOURCE, TaskMetric.POSITION))
        .isEqualTo(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION))
        .isGreaterThan(firstStopOffset);
    puts.releaseItems();
    job.simulation.runUntil("the job stops", () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(true);
  }

  @Test
  void cancellationIsIncompleteIfASourceCannotReachTheOffsetOfARestartedOne() {
    addView();
    runWithLoad();
    var puts = job.holdStoreRequests(job.owner, "put", "");
    var offsets = job.holdPackets(MessageType.STOP_POSITION, List.of(ScriptedJob.SOURCE));
    requestCancellation();
    runWithLoad();

    job.restartTasks(ScriptedJob.SOURCE);
    puts.releaseItems();
    job.simulation.runUntil("the job stops", () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(false);
    assertThat(offsets.getHeldCount()).isPositive();
  }

  @Test
  void viewsStopAtOneOffsetIfARestartedSourceReachesItsHeadLate() {
    addView();
    runWithLoad();
    var puts = job.holdStoreRequests(job.owner, "put", "");
    requestCancellation();
    runWithLoad();
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.faults.restartTask(ADDED_SOURCE, 0);
    runWithLoad();
    fetches.releaseItems();

    job.restartTasks(ScriptedJob.SOURCE);
    puts.releaseItems();
    job.simulation.runUntil("the job stops", () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(true);
  }

  @Test
  void viewsStopAtOneOffsetIfARestartedSourceHasNoRecentEndOffsetAtTheCancellation() {
    addView();
    runWithLoad();
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.restartTasks(ADDED_SOURCE);
    job.runUntilHeld(fetches);
    fetches.stopMatching();
    // This outlasts a recent end offset, but not the timeout of the held fetch.
    runWithLoad(240);
    assertThat(job.getMetric(ADDED_SOURCE, TaskMetric.POSITION))
        .isLessThan(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION));

    requestCancellation();
    job.simulation.runFor(500 * MILLISECOND);
    fetches.releaseItems();
    job.simulation.runUntil("the job stops", () -> !outcomes.isEmpty());

    assertThat(outcomes).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startOffsetInAnOpenTransactionIsNoStopOffset(boolean commitsDuringCancellation) {
    EventProducer producer = job.simulation.getProducer();
    producer.produceInvalidRecord(0, false);
    long stableOffset = job.getInputLog().getEndOffset();
    producer.produceInvalidRecord(0, true);
    List<Long> startOffsets = new ArrayList<>(job.simulation.getTopology().input().startOffsets());
    startOffsets.set(0, job.getInputLog().getEndOffset());
    job.simulation.runUntil("the view is added", job.addSink(startOffsets));
    job.simulation.runFor(SECOND);
    var puts = job.holdStoreRequests(job.owner, "put", "");

    requestCancellation();
    job.simulation.runFor(SECOND);
    if (commitsDuringCancellation) {
      producer.endTransaction(0, true);
    }
    job.simulation.runFor(SECOND);

    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION)).isEqualTo(stableOffset);
    puts.releaseItems();
    job.simulation.runUntil("the job stops", () -> !outcomes.isEmpty());
    assertThat(outcomes).containsExactly(true);
  }

  private void addView() {
    job.simulation.runUntil("the view is added", job.addSink());
    job.simulation.runFor(SECOND);
  }

  private void requestCancellation() {
    String name = job.simulation.getTopology().name();
    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(
                        name, CancelMode.CHECKPOINT, Callback.of(outcomes::add, outcomes::add)));
  }

  private void runWithLoad() {
    runWithLoad(600);
  }

  private void runWithLoad(int eventCount) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < eventCount; index++) {
      producer.produceEvent(
          0,
          List.of(producer.getEventKey(0, "k" + index), producer.getEventKey(1, "k" + index)),
          false);
      job.simulation.runFor(5 * MILLISECOND);
    }
  }
}
