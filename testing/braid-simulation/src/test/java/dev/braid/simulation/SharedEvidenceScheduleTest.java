package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import dev.braid.simulation.runtime.Interceptor;
import dev.braid.simulation.runtime.RemoteService;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The evidence of lost input is in the result topic of another owner, or of another view. */
class SharedEvidenceScheduleTest {
  private static final TaskId ADDED_SOURCE = TaskId.ofSource(1, 0);

  private ScriptedJob job = ScriptedJob.createWithoutSentPositions();

  @Test
  void ownerWhoseSinkHasNoEvidenceServesNoLowerRow() {
    KeyHistory otherKey = findKeyOfOtherOwner();

    loseEventsOfBothKeys(otherKey);

    assertReadsWaitForSinkFailure(otherKey);
  }

  @Test
  void addedViewWithoutASinkServesNoLowerRow() {
    KeyHistory otherKey = addView();

    loseEventsOfBothKeys(otherKey);

    assertReadsWaitForSinkFailure(otherKey);
  }

  /** The first view's check advances, and finds the loss only after the timeout of 10 s. */
  @Test
  void addedViewWaitsWhileTheCheckOfAnotherViewMakesProgress() {
    KeyHistory otherKey =
        addView(
            options -> {
              options.maxFrameBytes = 1024;
              options.checkpointIntervalNanos = 600 * SECOND;
            });
    produceEventsOfOwner();
    loseEventsOfBothKeys(otherKey);

    delayScans(job.holdKafkaRequests(job.sink, "scan"), otherKey);

    assertStaysUnavailable(otherKey, 15 * SECOND);
    assertThat(job.getState(job.sink)).isEqualTo(TaskState.FAILED);
  }

  /** The first view's tasks keep running, and can skip the loss exactly. */
  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void addedViewServesNoLowerRowAfterAnotherSourceHasFoundTheLoss(int newEventCount) {
    KeyHistory otherKey = addView();
    loseEventsOfBothKeys(otherKey, this::isOfAddedView);
    produceEventsOfBothKeys(otherKey, newEventCount);

    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();

    assertStaysUnavailable(otherKey, 30 * SECOND);
    assertThat(job.getState(ADDED_SOURCE)).isEqualTo(TaskState.FAILED);
  }

  /** The added view's owners have passed their barriers when the first source returns. */
  @Test
  void addedViewSkipsNoLossAfterItsOwnersHaveRecovered() {
    KeyHistory otherKey = addView();
    loseEventsOfBothKeys(otherKey, task -> isOfAddedView(task) || task.equals(SOURCE));
    job.faults.restartTask(SOURCE, 6 * SECOND);
    produceEventsOfBothKeys(otherKey, 4);

    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();

    assertStaysUnavailable(otherKey, 30 * SECOND);
  }

  /** After the skip, the cluster state would no longer hold the only evidence. */
  @Test
  void skipWaitsForTheSourceOfAnAddedView() {
    KeyHistory otherKey = addView();
    loseEventsOfBothKeys(otherKey, this::isOfAddedView);
    var requests = job.holdStoreRequests(ADDED_SOURCE, "list", "");
    job.restartTasks(ADDED_SOURCE);

    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();
    job.simulation.runFor(20 * SECOND);

    requests.releaseItems();

    assertStaysUnavailable(otherKey, 20 * SECOND);
  }

  @Test
  void bothGroupsSkipALossExactlyIfNoOwnerHasRestarted() {
    KeyHistory otherKey = addView();
    loseEventsOfBothKeys(otherKey, ADDED_SOURCE::equals);

    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).startRepairing();

    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner), otherKey).row().version()).isEqualTo(3);
  }

  @Test
  void addedViewResumesAsSoonAsAllGroupsHavePassedTheirChecks() {
    KeyHistory otherKey = addView();
    produceEventsOfBothKeys(otherKey, 1);
    job.simulation.runFor(3 * SECOND);

    restartAfterElection(job.simulation.getTopology().listTasks().toArray(TaskId[]::new));
    job.simulation.runFor(2 * SECOND);

    assertThat(job.readKey(job.getLoop(job.owner), otherKey).row().version()).isOne();
  }

  /** Each scan takes 750 ms, so the check outlasts the timeout of 10 s. */
  @Test
  void readsWaitWhileTheCheckOfAnotherOwnerMakesProgress() {
    job =
        ScriptedJob.createWithoutSentPositions(
            options -> {
              options.maxFrameBytes = 1024;
              options.checkpointIntervalNanos = 600 * SECOND;
            });
    KeyHistory otherKey = findKeyOfOtherOwner();
    produceEventsOfOwner();
    job.simulation.runFor(3 * SECOND);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    restartAfterElection(SOURCE, job.owner, getOwner(otherKey));
    delayScans(scans, otherKey);

    job.assertConverges();
  }

  @Test
  void readsResumeAsSoonAsAllOwnersHavePassedTheirChecks() {
    KeyHistory otherKey = findKeyOfOtherOwner();
    job.simulation.getProducer().produceEvent(0, List.of(otherKey), false);
    job.simulation.runFor(3 * SECOND);

    restartAfterElection(SOURCE, job.owner, getOwner(otherKey));
    job.simulation.runFor(1500 * MILLISECOND);

    assertThat(job.readKey(job.getLoop(job.owner), otherKey).row().version()).isOne();
  }

  private KeyHistory addView() {
    return addView(options -> {});
  }

  /** Adds a sink to the first view, and a second view without one. Returns a key of that view. */
  private KeyHistory addView(Consumer<ScriptedJob.Options> configuration) {
    job =
        ScriptedJob.createWithoutSentPositions(
            configuration.andThen(
                options -> {
                  options.startsWithoutSink = true;
                  options.viewCount = 2;
                }));
    job.simulation.runUntil("the update succeeds", job.addSink());
    job.simulation.runUntilAllTasksRun();
    return job.simulation.getProducer().getEventKey(1, "celebrity");
  }

  private boolean isOfAddedView(TaskId task) {
    return task.kind() != TaskKind.SINK && task.stage() == 1;
  }

  private void produceEventsOfOwner() {
    boolean hasAddedView = job.simulation.getTopology().plan().views().size() > 1;
    for (int index = 0; index < 800; index++) {
      KeyHistory key = job.simulation.getProducer().getEventKey(0, "k" + index);
      if (getOwner(key).equals(job.owner)) {
        job.simulation
            .getProducer()
            .produceEvent(
                0,
                hasAddedView
                    ? List.of(key, job.simulation.getProducer().getEventKey(1, "k" + index))
                    : List.of(key),
                false);
      }
    }
  }

  /** Makes each of 16 scans take 750 ms, during which {@code otherKey} must stay unavailable. */
  private void delayScans(Interceptor<RemoteService.Request>.Hold firstScans, KeyHistory otherKey) {
    var scans = firstScans;
    job.runUntilHeld(scans);

    for (int round = 0; round < 16; round++) {
      assertStaysUnavailable(otherKey, 750 * MILLISECOND);
      var nextScans = job.holdKafkaRequests(job.sink, "scan");
      scans.releaseItems();
      scans = nextScans;
    }

    scans.releaseItems();
  }

  private void loseEventsOfBothKeys(KeyHistory otherKey) {
    loseEventsOfBothKeys(otherKey, task -> true);
  }

  /** Some tasks fail and Kafka loses two events of each key. Only one key's are in the topic. */
  private void loseEventsOfBothKeys(KeyHistory otherKey, Predicate<TaskId> isFailing) {
    produceEventsOfBothKeys(otherKey, 1);
    job.simulation.runFor(5 * SECOND);
    int checkpointedOffset = Math.toIntExact(job.getInputLog().getEndOffset());
    List<TaskId> tasks =
        job.simulation.getTopology().listTasks().stream().filter(isFailing).toList();
    var puts = tasks.stream().map(task -> job.holdStoreRequests(task, "put", "")).toList();
    var rows = job.holdPackets(MessageType.ROW_FRAME, List.of(getOwner(otherKey)));
    produceEventsOfBothKeys(otherKey, 2);
    job.simulation.runFor(SECOND);
    assertThat(job.readKey(job.getLoop(job.owner), otherKey).row().version()).isEqualTo(3);
    tasks.forEach(task -> job.faults.restartTask(task, 2 * SECOND));
    job.simulation.runFor(SECOND);
    puts.forEach(held -> held.dropItems());
    rows.dropItems();
    Damage.truncatePartition(job.simulation, 0, checkpointedOffset);
  }

  private void produceEventsOfBothKeys(KeyHistory otherKey, int eventCount) {
    for (int index = 0; index < eventCount; index++) {
      if (job.simulation.getTopology().plan().views().size() > 1) {
        job.simulation.getProducer().produceEvent(0, List.of(job.key, otherKey), false);
      } else {
        job.produceKeyEvents(1);
        job.simulation.getProducer().produceEvent(0, List.of(otherKey), false);
      }
    }
  }

  /** The sink that has the evidence finds the loss only after the other owner has recovered. */
  private void assertReadsWaitForSinkFailure(KeyHistory otherKey) {
    var replies = job.holdPackets(MessageType.VERSION_REPLY, List.of(job.owner));
    assertStaysUnavailable(otherKey, 5 * SECOND);
    replies.releaseItems();
    assertStaysUnavailable(otherKey, 15 * SECOND);
    TaskId sink = new KeyRouter(job.simulation.getTopology()).getSinkTask(0, job.key.encodeKey());
    assertThat(job.getState(sink)).isEqualTo(TaskState.FAILED);
  }

  private void assertStaysUnavailable(KeyHistory key, long durationNanos) {
    for (long endNanos = job.getNanos() + durationNanos; job.getNanos() < endNanos; ) {
      assertThat(job.readKey(job.getLoop(job.owner), key).result().status())
          .isEqualTo(ReadResult.Status.UNAVAILABLE);
    }
  }

  private void restartAfterElection(TaskId... tasks) {
    List.of(tasks).forEach(task -> job.faults.restartTask(task, SECOND));
    job.simulation.runFor(500 * MILLISECOND);
    job.getInputLog().electLeader();
  }

  private KeyHistory findKeyOfOtherOwner() {
    return IntStream.range(0, 100)
        .mapToObj(index -> job.simulation.getProducer().getEventKey(0, "k" + index))
        .filter(key -> !getOwner(key).equals(job.owner))
        .findFirst()
        .orElseThrow();
  }

  private TaskId getOwner(KeyHistory key) {
    return new KeyRouter(job.simulation.getTopology()).getOwner(key.getView(), key.encodeKey());
  }
}
