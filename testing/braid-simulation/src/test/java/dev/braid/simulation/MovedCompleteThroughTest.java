package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.checker.Observation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MovedCompleteThroughTest {
  private final ScriptedJob job = new ScriptedJob();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRowHasACompleteThroughDuringPlannedMoves(boolean isKeyHot) {
    job.produceKeyEvents(isKeyHot ? 3 * ScriptedJob.BLOCK_SIZE : 1);
    job.simulation.runFor(2 * SECOND);
    drainWorkersOf(Stream.concat(Stream.of(job.owner, ScriptedJob.SOURCE), job.partials.stream()));

    List<Observation.Read> reads = new ArrayList<>();
    for (int elapsedMillis = 0; elapsedMillis < 8000; elapsedMillis++) {
      job.produceKeyEvents(isKeyHot && elapsedMillis % 20 == 0 ? 1 : 0);
      job.simulation
          .getClient()
          .sendRead(job.getLoop(job.sink), List.of(job.key), 0, SECOND, reads::add);
      job.simulation.runFor(MILLISECOND);
    }

    assertThat(job.getEpoch(job.owner)).isGreaterThan(1);
    assertThat(reads.stream().filter(read -> read.result().completeThroughMillis() == 0).limit(3))
        .isEmpty();
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowHasACompleteThroughAfterItsSourceAndOwnerMoveDuringAnOpenTransaction(boolean isKeyHot) {
    job.produceKeyEvents(isKeyHot ? 3 * ScriptedJob.BLOCK_SIZE + 1 : 1);
    job.simulation.runFor(2 * SECOND);
    job.simulation.getProducer().produceEvent(0, List.of(job.key), /* isTransactional= */ true);
    job.simulation.runFor(2 * SECOND);
    long previousMillis = readCompleteThroughMillis();
    assertThat(previousMillis).isPositive();

    drainWorkersOf(Stream.of(job.owner, ScriptedJob.SOURCE));
    job.runUntilEpoch(ScriptedJob.SOURCE, 2);
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(5 * SECOND);
    long completeThroughMillis = readCompleteThroughMillis();
    job.simulation.getProducer().endTransaction(0, /* isCommitted= */ true);
    job.assertConverges();
    assertThat(readCompleteThroughMillis()).isPositive();

    assertThat(completeThroughMillis)
        .as("complete_through after the move")
        .isEqualTo(previousMillis);
  }

  @Test
  void addedPartitionDoesNotLowerTheCompleteThroughOfARestoredOwner() {
    job.produceKeyEvents(1);
    job.simulation.runFor(2 * SECOND);
    drainWorkersOf(Stream.of(job.owner));
    job.runUntilEpoch(job.owner, 2);
    job.simulation.runFor(10 * SECOND);
    long previousMillis = readCompleteThroughMillis();

    job.simulation.getKafka().addInputPartition(0);

    for (long endNanos = job.getNanos() + 5 * SECOND; job.getNanos() < endNanos; ) {
      assertThat(readCompleteThroughMillis()).isGreaterThanOrEqualTo(previousMillis);
    }
    assertThat(readCompleteThroughMillis()).isGreaterThan(previousMillis + 3000);
  }

  private long readCompleteThroughMillis() {
    Observation.Read read = job.readKey(job.getLoop(job.owner));
    assertThat(read.row().version()).isPositive();
    return read.result().completeThroughMillis();
  }

  private void drainWorkersOf(Stream<TaskId> tasks) {
    var coordinator = job.simulation.getCluster().listCoordinators().get(0);
    tasks
        .map(job::getMachine)
        .distinct()
        .forEach(machine -> job.faults.drainWorker(machine, coordinator));
  }
}
