package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The evidence of lost input is in the result topic of another owner, or of another view. */
class SharedEvidenceScheduleTest {
  private ScriptedJob job = new ScriptedJob();

  @Test
  void ownerWhoseSinkHasNoEvidenceServesNoLowerRow() {
    KeyHistory otherKey = findKeyOfOtherOwner();

    loseEventsOfBothKeys(otherKey);

    assertReadsWaitForSinkFailure(otherKey);
  }

  @Test
  void addedViewWithoutASinkServesNoLowerRow() {
    job =
        new ScriptedJob(
            options -> {
              options.startsWithoutSink = true;
              options.viewCount = 2;
            });
    job.simulation.runUntil("the update succeeds", job.addSink());
    job.simulation.runUntilAllTasksRun();
    KeyHistory otherKey = job.simulation.getProducer().getEventKey(1, "celebrity");

    loseEventsOfBothKeys(otherKey);

    assertReadsWaitForSinkFailure(otherKey);
  }

  /** Each scan takes 750 ms, so the check outlasts the timeout of 10 s. */
  @Test
  void readsWaitWhileTheCheckOfAnotherOwnerMakesProgress() {
    job =
        new ScriptedJob(
            options -> {
              options.maxFrameBytes = 1024;
              options.checkpointIntervalNanos = 600 * SECOND;
            });
    KeyHistory otherKey = findKeyOfOtherOwner();
    KeyRouter router = new KeyRouter(job.simulation.getTopology());
    IntStream.range(0, 800)
        .mapToObj(index -> job.simulation.getProducer().getEventKey(0, "k" + index))
        .filter(key -> router.getOwner(0, key.encodeKey()).equals(job.owner))
        .forEach(key -> job.simulation.getProducer().produceEvent(0, List.of(key), false));
    job.simulation.runFor(3 * SECOND);
    var scans = job.holdKafkaRequests(job.sink, "scan");
    restartAfterElection(SOURCE, job.owner, router.getOwner(0, otherKey.encodeKey()));
    job.runUntilHeld(scans);

    for (int round = 0; round < 16; round++) {
      assertStaysUnavailable(otherKey, 750 * MILLISECOND);
      var nextScans = job.holdKafkaRequests(job.sink, "scan");
      scans.releaseItems();
      scans = nextScans;
    }

    scans.releaseItems();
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

  /** All tasks fail and Kafka loses two events of each key. Only one key's are in the topic. */
  private void loseEventsOfBothKeys(KeyHistory otherKey) {
    produceEventsOfBothKeys(otherKey, 1);
    job.simulation.runFor(5 * SECOND);
    int checkpointedOffset = Math.toIntExact(job.getInputLog().getEndOffset());
    List<TaskId> tasks = job.simulation.getTopology().listTasks();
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
