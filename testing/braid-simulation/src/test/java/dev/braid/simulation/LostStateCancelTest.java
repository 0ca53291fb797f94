package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobDefinition;
import dev.braid.simulation.fault.Damage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cancellation with final checkpoints, of a job whose source has lost its state. */
class LostStateCancelTest {
  private final ScriptedJob job = new ScriptedJob();

  /** The receiver may write no checkpoint until its replay is served, whose input is deleted. */
  @ParameterizedTest
  @EnumSource(names = {"AGGREGATE", "PARTIAL"})
  void cancellationEndsIfAReceiverHasLostItsStateToo(TaskKind kind) {
    job.simulation.getMonitor().enableRetention();
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE + 3);
    job.runWithLoad(4 * SECOND);
    Damage.loseStateAndBackup(job.simulation, ScriptedJob.SOURCE, false);
    Damage.loseState(
        job.simulation, kind == TaskKind.AGGREGATE ? job.owner : job.partials.get(0), true);
    job.simulation.runFor(5 * SECOND);

    assertThatNoException().isThrownBy(() -> JobSuccession.cancelJob(job, CancelMode.CHECKPOINT));

    assertThat(JobSuccession.getState(job).findJob("job").getDefinition().phase())
        .isEqualTo(JobDefinition.Phase.CANCELLED);
  }
}
