package dev.braid.simulation;

import static dev.braid.simulation.ScriptedJob.SOURCE;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.fault.LossEvidence;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A seed's lower row is excused only without evidence of the truncation. Kafka keeps its records
 * here, so that the source does not fail and only the evidence decides.
 */
class LossEvidenceTest {
  enum Evidence {
    NONE,
    SOURCE_CHECKPOINT,
    OWNER_CHECKPOINT,
    SURVIVING_OWNER,
    RESULT_TOPIC
  }

  @ParameterizedTest
  @EnumSource
  void lowerRowIsExcusedOnlyWithoutEvidence(Evidence evidence) {
    ScriptedJob job =
        new ScriptedJob(options -> options.startsWithoutSink = evidence != Evidence.RESULT_TOPIC);
    job.produceKeyEvents(2);
    job.simulation.runFor(5 * SECOND);
    int offset = (int) job.getInputLog().getEndOffset();
    TaskId checkpointedTask =
        switch (evidence) {
          case SOURCE_CHECKPOINT -> SOURCE;
          case OWNER_CHECKPOINT -> job.owner;
          default -> null;
        };
    var puts =
        job.simulation.getTopology().listTasks().stream()
            .filter(task -> !task.equals(checkpointedTask))
            .map(task -> job.holdStoreRequests(task, "put", ""))
            .toList();
    job.produceKeyEvents(2);
    job.simulation.runFor(2 * SECOND);
    job.readUntilKeyIsCurrent();

    LossEvidence.declareTruncation(job.simulation, 0, offset);
    puts.forEach(hold -> hold.releaseItems());
    job.restartTasks(SOURCE);
    if (evidence != Evidence.SURVIVING_OWNER) {
      job.restartTasks(job.owner);
    }
    job.simulation.runFor(5 * SECOND);

    assertThat(job.simulation.getCheckers().getUnrecordedLosses().affectsKey(job.key))
        .isEqualTo(evidence == Evidence.NONE);
  }
}
