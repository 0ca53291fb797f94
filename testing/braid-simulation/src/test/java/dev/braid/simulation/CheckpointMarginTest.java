package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The job has no backups, and Kafka has deleted its first record, as just after an upgrade. So only
 * checkpoints hold retention back, and only they can restore a task (R11).
 */
class CheckpointMarginTest {
  private final ScriptedJob job = new ScriptedJob();

  @BeforeEach
  void startRetention() {
    job.produceColdEvents(0, 3 * BLOCK_SIZE);
    job.simulation.runFor(8 * SECOND);
    job.getInputLog().deleteRecordsBefore(1);
    job.simulation.getMonitor().enableRetention();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "AGGREGATE"})
  void checkpointThatIsNeverStoredReleasesNoInput(TaskKind kind) {
    long savedOffset = job.getInputLog().getEndOffset();
    var puts = job.holdStoreRequests(kind == TaskKind.SOURCE ? SOURCE : job.owner, "put", "");
    job.runWithLoad(6 * SECOND);
    assertThat(job.getInputLog().getStartOffset()).isBetween(2L, savedOffset);

    job.restartTasks(SOURCE, job.owner);
    puts.dropItems();

    job.assertConverges();
  }

  @ParameterizedTest
  @EnumSource(names = {"SOURCE", "PARTIAL", "AGGREGATE"})
  void taskFallsBackFromACorruptCheckpoint(TaskKind kind) {
    TaskId task = kind == TaskKind.AGGREGATE ? job.owner : new TaskId(kind, 0, 0);
    job.runWithLoad(4 * SECOND);
    job.runUntilCheckpoint(task);
    var puts = job.holdStoreRequests(task, "put", "");
    job.runWithLoad(2 * SECOND);
    assertThat(job.faults.corruptNewestCheckpoint(task)).isTrue();
    job.getLoop(task).getWorker().getDisk().eraseFiles();

    job.restartTasks(task);
    puts.dropItems();

    job.assertConverges();
    assertThat(job.countPath("fallback to an older checkpoint")).isPositive();
  }

  @Test
  void partialTaskWithoutDeltasReleasesAllInput() {
    job.produceColdEvents(0, 5 * BLOCK_SIZE);
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getMetric(job.partials.get(0), TaskMetric.DELTAS_APPLIED)).isZero();
    assertThat(job.getInputLog().getStartOffset()).isEqualTo(job.getInputLog().getEndOffset());
    job.restartTasks(job.partials.get(0), SOURCE);
    job.produceKeyEvents(3 * BLOCK_SIZE);
    job.assertConverges();
  }
}
