package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.control.ControlMessage;
import dev.braid.core.job.SourceLayout.Location;
import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A source with two topics of one partition each, both of which grow. */
class SeveralTopicsTest {
  private final ScriptedJob job =
      new ScriptedJob(
          options ->
              options.beforeSubmission = simulation -> simulation.getKafka().splitInputTopic());

  /** The grown topic has no more partitions than the job has sources. */
  @Test
  void completeThroughWaitsForAnAddedPartitionOfEitherTopic() {
    for (int topicIndex = 0; topicIndex < 2; topicIndex++) {
      job.runWithLoad(2 * SECOND);
      var holds =
          job.simulation.getCluster().listCoordinators().stream()
              .map(
                  node ->
                      job.holdControlMessages(
                          ControlMessage.PartitionCount.class, node.getProcess().getMachine()))
              .toList();
      job.simulation.getKafka().addInputPartition(topicIndex, 0);
      job.simulation.getProducer().produceEvent(2 + topicIndex, List.of(job.key), false);
      long additionMillis = SimulationContext.START_WALL_MILLIS + job.getNanos() / MILLISECOND;
      job.simulation.runFor(3 * SECOND);
      assertThat(job.readKey(job.getLoop(job.owner)).result().completeThroughMillis())
          .isLessThanOrEqualTo(additionMillis);

      holds.forEach(hold -> hold.releaseItems());
      job.readUntilKeyIsCurrent();
    }

    assertThat(IntStream.range(0, 4).mapToObj(job.simulation.getTopology()::locateSource))
        .containsExactly(
            new Location(0, 0), new Location(1, 0), new Location(0, 1), new Location(1, 1));
    assertThat(job.getEpoch(TaskId.ofSource(1))).isOne();
    job.restartTasks(TaskId.ofSource(2), job.owner);
    job.runWithLoad(2 * SECOND);
    job.assertConverges();
  }
}
