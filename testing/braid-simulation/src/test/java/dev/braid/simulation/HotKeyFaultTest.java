package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.MessageType;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A partial task, its owner or both die at each stage of a split key's life. */
class HotKeyFaultTest {
  private static final int BLOCK_SIZE = ScriptedJob.BLOCK_SIZE;

  enum FailedWorker {
    PARTIAL,
    OWNER,
    BOTH
  }

  enum Stage {
    TURNING_HOT,
    BEFORE_MERGE,
    DURING_MERGE,
    AFTER_MERGE,
    COOLING
  }

  static List<Object[]> listCases() {
    return Arrays.stream(FailedWorker.values())
        .flatMap(
            failedWorker ->
                Arrays.stream(Stage.values()).map(stage -> new Object[] {failedWorker, stage}))
        .toList();
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void splitKeyIsNeverDoubledOrMissing(FailedWorker failedWorker, Stage stage) {
    ScriptedJob job = new ScriptedJob();
    job.produceKeyEvents(stage == Stage.TURNING_HOT ? BLOCK_SIZE : 3 * BLOCK_SIZE);
    job.runUntilCheckpoint(job.owner);
    // Before the merge the row has not arrived; during it, the row's confirmation has not.
    var hold =
        stage == Stage.DURING_MERGE
            ? job.holdPackets(MessageType.ROW_STATUS, List.of(job.owner))
            : job.holdPackets(
                MessageType.ROW_FRAME, stage == Stage.BEFORE_MERGE ? job.partials : List.of());
    job.produceKeyEvents(2);
    job.produceColdEvents(0, stage == Stage.COOLING ? BLOCK_SIZE - 2 : 0);
    if (stage != Stage.TURNING_HOT) {
      job.simulation.runFor(100 * MILLISECOND);
    }
    TaskId partial = job.partials.get(1);
    switch (failedWorker) {
      case PARTIAL -> job.restartTasks(partial);
      case OWNER -> job.restartTasks(job.owner);
      case BOTH -> job.restartTasks(partial, job.owner);
    }
    hold.releaseItems();
    job.produceKeyEvents(2);
    job.readUntilKeyIsCurrent();
    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).result().candidateMask()).isNotZero();
  }

  @Test
  void slowKeyStaysUnsplitWhenItsSourceRestartsInsideABlock() {
    ScriptedJob job = new ScriptedJob();
    job.getInputLog().enableSlowPhases();
    job.produceColdEvents(0, 5 * BLOCK_SIZE);
    job.produceKeyEvents(BLOCK_SIZE - 1);
    job.simulation.runFor(5 * SECOND);
    TaskId[] restartedTasks = {ScriptedJob.SOURCE, job.partials.get(0), job.partials.get(1)};
    var puts =
        Arrays.stream(restartedTasks).map(task -> job.holdStoreRequests(task, "put", "")).toList();
    job.produceKeyEvents(BLOCK_SIZE);
    job.readUntilKeyIsCurrent();

    job.restartTasks(restartedTasks);
    puts.forEach(hold -> hold.dropItems());

    job.assertConverges();
    assertThat(job.readKey(job.getLoop(job.owner)).result().candidateMask()).isZero();
    // The owner has no marker for rows that only the replay has created, and would not see them.
    assertThat(job.partials)
        .allMatch(partial -> job.getMetric(partial, TaskMetric.SPLIT_ROWS) == 0);
  }

  @Test
  void splitKeyKeepsAdvancingWhileOnePartialTaskIsDown() {
    ScriptedJob job = new ScriptedJob();
    job.runWithLoad(2 * SECOND);
    job.startCheckingIsolation();
    job.faults.restartTask(job.partials.get(0), 10 * SECOND);
    job.runWithLoad(SECOND);
    long version = job.readKey(job.getLoop(job.owner)).row().version();
    job.runWithLoad(8 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner)).row().version() - version).isBetween(35L, 45L);
    job.assertConverges();
  }
}
