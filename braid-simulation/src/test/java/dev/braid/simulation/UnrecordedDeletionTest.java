package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.simulation.fault.Damage;
import dev.braid.simulation.fault.RepairOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task and its source lose their objects before the cluster state records its checkpoints. */
class UnrecordedDeletionTest {
  private final ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @CsvSource({"AGGREGATE, false", "AGGREGATE, true", "PARTIAL, false", "PARTIAL, true"})
  void taskWithOneCheckpointFailsOrKeepsItsEvents(TaskKind kind, boolean deletesObjects) {
    TaskId task = kind == TaskKind.PARTIAL ? job.partials.get(0) : job.owner;
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.runUntilCheckpoint(task);
    var puts = job.holdStoreRequests(task, "put", "");
    job.simulation.runFor(5 * SECOND);
    assertThat(job.faults.listCheckpoints(task)).hasSize(1);
    job.getInputLog().deleteRecordsBefore(job.getInputLog().getEndOffset() - 3);

    Damage.loseState(job.simulation, SOURCE, /* deletesObjects= */ true);
    job.simulation.runUntil("the source fails", () -> job.getState(SOURCE) == TaskState.FAILED);
    if (deletesObjects) {
      Damage.loseState(job.simulation, task, /* deletesObjects= */ true);
    } else {
      job.restartTasks(task);
    }
    job.simulation.runFor(5 * SECOND);
    puts.dropItems();
    boolean hasFailed = job.getState(task) == TaskState.FAILED;
    new RepairOperator(job.simulation, job.simulation.getContext().random(), true).repairOnce();
    job.runUntilRunning(SOURCE);
    job.produceKeyEvents(5 * BLOCK_SIZE);
    job.simulation.runFor(10 * SECOND);
    hasFailed |= job.getState(task) == TaskState.FAILED;

    long version = job.readKey(job.getLoop(job.owner)).row().version();
    long lostEventCount = hasFailed ? 0 : job.key.getEvents().size() - version;
    String description = "lost events without a failure of the task";
    if (deletesObjects) {
      expectFailure(
          "A deletion of a task's objects together with its source's can go unnoticed",
          description,
          () -> assertThat(lostEventCount).as(description).isZero());
    }
    assertThat(version).isEqualTo(job.key.getEvents().size());
  }
}
