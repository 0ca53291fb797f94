package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.BLOCK_SIZE;
import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskState;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.read.ReadResult;
import dev.braid.simulation.fault.Damage;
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
    job.simulation.runFor(10 * SECOND);

    assertThat(job.getState(SOURCE)).isEqualTo(TaskState.FAILED);
    assertThat(job.readKey(job.getLoop(job.owner)))
        .satisfiesAnyOf(
            read -> assertThat(read.result().status()).isEqualTo(ReadResult.Status.UNAVAILABLE),
            read -> assertThat(read.row().version()).isEqualTo(job.key.getEvents().size()));
  }
}
