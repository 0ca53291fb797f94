package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.core.channel.MessageType;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.TaskMetric;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster that is large enough for receivers to acknowledge checkpoints only every 8 s. */
class DeferredAcknowledgementTest {
  private static final long STATUS_INTERVAL_NANOS = 8 * SECOND;

  private final ScriptedJob job = new ScriptedJob(options -> options.workerCount = 30);

  @Test
  void checkpointsShareThePeriodicStatusWhichStillTrimsTheBuffer() {
    job.runWithLoad(SECOND);
    List<Long> statusNanos = new ArrayList<>();
    job.simulation
        .getNetwork()
        .addSendListener(
            packet -> {
              if (ScriptedJob.containsMessage(
                  packet,
                  header ->
                      header.type() == MessageType.DELTA_STATUS
                          && header.sender().equals(job.owner))) {
                statusNanos.add(job.getNanos());
              }
            });
    long firstCheckpointCount = job.getMetric(job.owner, TaskMetric.CHECKPOINTS);

    job.runWithLoad(STATUS_INTERVAL_NANOS, 200 * MILLISECOND);

    assertThat(job.getMetric(job.owner, TaskMetric.CHECKPOINTS) - firstCheckpointCount)
        .isGreaterThanOrEqualTo(6);
    assertThat(statusNanos.stream().distinct()).hasSizeBetween(1, 2);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES)).isPositive();
    job.simulation.runFor(2 * STATUS_INTERVAL_NANOS);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.BUFFER_BYTES)).isZero();
    job.assertConverges();
  }

  @Test
  void stopDoesNotWaitForThePeriodicStatus() {
    job.runWithLoad(SECOND);
    job.simulation.runFor(3 * SECOND);
    long position = job.getMetric(ScriptedJob.SOURCE, TaskMetric.POSITION);
    assertThat(job.getMetric(ScriptedJob.SOURCE, TaskMetric.CHECKPOINTED_OFFSET))
        .isLessThan(position);
    List<Object> outcomes = new ArrayList<>();

    job.simulation
        .getCluster()
        .listCoordinators()
        .get(0)
        .callCoordinator(
            coordinator ->
                coordinator
                    .getCommands()
                    .cancelJob(
                        job.simulation.getTopology().name(),
                        CancelMode.CHECKPOINT,
                        Callback.of(outcomes::add, outcomes::add)));
    job.simulation.runFor(2 * SECOND);

    assertThat(outcomes).containsExactly(true);
  }
}
