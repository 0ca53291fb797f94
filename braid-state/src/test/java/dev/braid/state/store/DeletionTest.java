package dev.braid.state.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.format.CheckpointObject;
import dev.braid.state.format.ObjectName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeletionTest {
  private final TestWorker worker = new TestWorker(1, TestWorker.SMALL_SEGMENTS);
  private final TestLoop loop = worker.loop;
  private final TestObjectStore objects = worker.objects;

  @Test
  void onlyTheLastTwoConfirmedCheckpointsAndTheirObjectsRemain() {
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(30, 0, 1000);

    verifyNoGarbageRemains(task);
  }

  @Test
  void anUnconfirmedCheckpointAllowsNoDeletion() {
    TestTask task = worker.restoreTask();
    task.completeCheckpoint();
    task.completeCheckpoint();

    task.beginCheckpoint();
    loop.runFor(60 * TestLoop.SECOND);

    assertThat(objects.listNames(".checkpoint")).hasSize(3);
  }

  @Test
  void garbageStaysForTheGracePeriod() {
    TestTask task = worker.restoreTask();
    IntStream.range(0, 3).forEach(checkpoint -> task.completeCheckpoint());

    loop.runFor(TestWorker.SMALL_SEGMENTS.deletionGraceNanos() - TestLoop.MILLISECOND);
    assertThat(objects.listRequests("DELETE")).isEmpty();
    loop.runFor(2 * TestLoop.MILLISECOND);
    assertThat(objects.listRequests("DELETE")).hasSize(1);
  }

  @Test
  void objectsOfEarlierEpochsAndLatePutsAreCollected() {
    objects.failureProbability = 0.3;
    objects.maxLateWriteNanos = 20 * TestLoop.SECOND;
    for (int epoch = 0; epoch < 4; epoch++) {
      TestTask task = worker.restoreTask();
      task.repeatCheckpoints(5, 0, 1000);
      task.mergeKeys(0, 1000);
      task.beginCheckpoint();
      loop.runFor(5 * TestLoop.MILLISECOND);
      task.close();
    }
    objects.failureProbability = 0;
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(3, 0, 10);
    loop.runFor(objects.maxLateWriteNanos);

    verifyNoGarbageRemains(task);
  }

  @Test
  void foreignObjectsAndThoseOfLaterEpochsAreNeverDeleted() {
    List<String> names =
        List.of(TestWorker.PREFIX + "notes.txt", TestWorker.PREFIX + new ObjectName(9, 1, 1));
    names.forEach(name -> objects.objects.put(name, new byte[1]));

    worker.restoreTask().repeatCheckpoints(20, 0, 10);

    assertThat(objects.listRequests("DELETE")).isNotEmpty();
    assertThat(objects.objects.keySet()).containsAll(names);
  }

  /** A compaction has stored a part of its output, and then outlasts many grace periods. */
  @Test
  void theOutputOfASlowCompactionIsNotDeleted() {
    TestTask task = worker.restoreTask();
    task.repeatCheckpoints(3, 0, 2000);
    task.mergeKeys(0, 2000);
    task.completeCheckpoint();
    objects.requests.clear();
    objects.holdCondition =
        request -> request.name().endsWith(".run") && objects.listRequests("PUT").size() > 3;
    loop.runUntil("the compaction hangs", () -> objects.getHeldCount() > 0);
    List<String> output =
        objects.listRequests("PUT").stream().map(TestObjectStore.Request::name).limit(3).toList();

    task.repeatCheckpoints(150, 0, 0);
    objects.releaseRequests();
    task.repeatCheckpoints(20, 0, 0);

    assertThat(objects.listRequests("LIST")).hasSizeGreaterThan(1);
    assertThat(collectReferences(objects.findNewestCheckpoint())).containsAll(output);
    task.close();
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    TestTask successor = worker.restoreTask();
    assertThat(successor.getCheckpoint().isNewest()).isTrue();
    successor.verifyAllRows();
  }

  /** The predecessor deletes what the successor listed, before the successor reads it. */
  @Test
  void aSuccessorThatOpensEarlyFollowsItsPredecessor() {
    TestTask predecessor = worker.restoreTask();
    predecessor.completeCheckpoint();
    objects.holdCondition = request -> request.method().equals("GET");
    TestTask successor = worker.openTask(TestWorker.PREFIX);
    loop.runUntil("the successor waits for its GET", () -> objects.getHeldCount() == 1);
    predecessor.repeatCheckpoints(20, 0, 10);

    objects.releaseRequests();
    successor.awaitRestore();

    assertThat(successor.getCheckpoint().isNewest()).isTrue();
    assertThat(successor.restoredIndex).isEqualTo(20);
  }

  @Test
  void aZombieDeletesNothingThatItsSuccessorNeeds() {
    TestTask zombie = worker.restoreTask();
    objects.holdCondition = request -> request.method().equals("DELETE");
    zombie.repeatCheckpoints(12, 0, 1000);
    TestTask successor = worker.restoreTask();
    successor.repeatCheckpoints(1, 0, 10);
    successor.close();
    zombie.mergeKeys(0, 1000);
    zombie.beginCheckpoint();

    objects.releaseRequests();
    loop.runFor(60 * TestLoop.SECOND);

    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    TestTask third = worker.restoreTask();
    assertThat(third.getCheckpoint().id().epoch()).isEqualTo(2);
    third.verifyAllRows();
  }

  @Test
  void garbageIsCollectedDuringASlowRestore() {
    worker.storeKeys(40_000);
    worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
    worker.resources.setRestoreBudget(1, 100);
    TestTask task = worker.restoreTask();
    objects.requests.clear();

    IntStream.range(0, 10).forEach(checkpoint -> task.completeCheckpoint());
    loop.runFor(60 * TestLoop.SECOND);
    int deletionCount = objects.listRequests("DELETE").size();

    worker.resources.setRestoreBudget(1 << 30, 100_000);
    loop.runFor(60 * TestLoop.SECOND);
    verifyNoGarbageRemains(task);
    assertThat(deletionCount).as("deletions during the restore").isPositive();
  }

  @Test
  void restartsDuringRestoresKeepABoundedSetOfObjects() {
    worker.storeKeys(40_000);
    List<Integer> objectCounts = new ArrayList<>();
    for (int restart = 0; restart < 12; restart++) {
      worker.replaceMachine(TestWorker.SMALL_SEGMENTS);
      worker.resources.setRestoreBudget(1, 100);
      // The output of a compaction that its epoch has abandoned.
      String abandoned = TestWorker.PREFIX + new ObjectName(1, 1, 1_000_000 + restart);
      objects.objects.put(abandoned, new byte[100]);
      TestTask task = worker.restoreTask();
      for (int checkpoint = 0; checkpoint < 3; checkpoint++) {
        task.completeCheckpoint();
        loop.runFor(15 * TestLoop.SECOND);
      }
      assertThat(worker.resources.pendingRestoreBytes.get()).isPositive();
      task.close();
      assertThat(objects.objects.keySet()).doesNotContain(abandoned);
      objectCounts.add(objects.objects.size());
    }

    assertThat(objectCounts.get(11)).isEqualTo(objectCounts.get(3));
  }

  private void verifyNoGarbageRemains(TestTask task) {
    for (int checkpoint = 0; checkpoint < 4; checkpoint++) {
      loop.runFor(5 * TestLoop.SECOND);
      task.completeCheckpoint();
    }
    loop.runFor(TestLoop.SECOND);
    List<String> checkpoints = objects.listNames(".checkpoint");
    Set<String> expectedNames = new TreeSet<>();
    checkpoints
        .subList(checkpoints.size() - 2, checkpoints.size())
        .forEach(name -> expectedNames.addAll(collectReferences(name)));
    assertThat(objects.objects.keySet()).isEqualTo(expectedNames);
  }

  private List<String> collectReferences(String checkpoint) {
    ObjectName name =
        ObjectName.parseName(checkpoint.substring(TestWorker.PREFIX.length())).orElseThrow();
    return CheckpointObject.decodeManifest(name, objects.objects.get(checkpoint))
        .collectObjects()
        .stream()
        .map(object -> TestWorker.PREFIX + object)
        .toList();
  }
}
