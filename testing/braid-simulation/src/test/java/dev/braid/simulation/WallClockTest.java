package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.SimulationContext;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A step of a wall clock has no lasting effect. */
class WallClockTest {
  private static final long HOUR_MILLIS = 3_600_000;

  private final ScriptedJob job = new ScriptedJob();

  @Test
  void completeThroughIsTrueAgainOnceTheClocksAreCorrected() {
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    shiftSourceClocks(HOUR_MILLIS, 0, 1);
    assertThat(readCompleteThroughAgeMillis()).isBetween(0L, 2000L);
    shiftCoordinatorClocks(HOUR_MILLIS, 3);
    assertThat(readCompleteThroughAgeMillis()).isNegative();

    shiftSourceClocks(-HOUR_MILLIS, 0, 1);

    assertThat(readCompleteThroughAgeMillis()).isBetween(0L, 2000L);
    job.assertConverges();
  }

  @Test
  void sourceWhoseClockWasAheadStillLimitsCompleteThrough() {
    job.produceKeyEvents(1);
    shiftSourceClocks(HOUR_MILLIS, 0);
    shiftSourceClocks(-HOUR_MILLIS, 0);

    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    assertThat(readCompleteThroughAgeMillis()).isGreaterThanOrEqualTo(5000);
    fetches.releaseItems();
    job.assertConverges();
  }

  @Test
  void stalledSourceWhoseClockIsAheadLimitsCompleteThrough() {
    job.produceKeyEvents(1);
    shiftSourceClocks(HOUR_MILLIS, 0);
    var fetches = job.holdKafkaRequests(ScriptedJob.SOURCE, "fetch");
    job.produceKeyEvents(1);
    job.simulation.runFor(5 * SECOND);

    assertThat(readCompleteThroughAgeMillis()).isGreaterThanOrEqualTo(5000);
    fetches.releaseItems();
    job.assertConverges();
  }

  @Test
  void oneCoordinatorWhoseClockIsBehindDoesNotDelayCompleteThrough() {
    shiftCoordinatorClocks(-HOUR_MILLIS, 1);

    assertThat(readCompleteThroughAgeMillis()).isBetween(0L, 2000L);
    job.assertConverges();
  }

  @Test
  void coordinatorClocksThatAreSetBackDelayCompleteThroughUntilTheyAreCorrected() {
    job.produceKeyEvents(1);
    shiftCoordinatorClocks(-HOUR_MILLIS, 3);
    assertThat(readCompleteThroughAgeMillis()).isBetween(0L, HOUR_MILLIS + 2000);
    job.produceKeyEvents(1);
    job.readUntilKeyIsCurrent();

    shiftCoordinatorClocks(HOUR_MILLIS, 3);

    assertThat(readCompleteThroughAgeMillis()).isBetween(0L, 2000L);
    job.assertConverges();
  }

  /** The step ends the lease for a moment, so the owner's confirmations are discarded. */
  @Test
  void forwardStepOfTheOwnersClockDelaysAHotKeyOnlyBriefly() {
    job.produceKeyEvents(3 * ScriptedJob.BLOCK_SIZE);
    for (int round = 0; round < 10; round++) {
      job.runWithLoad((100 + 30 * round) * MILLISECOND, 10 * MILLISECOND);
      job.simulation
          .getCluster()
          .getProcess(job.getMachine(job.owner))
          .getClock()
          .shiftWallClock(30_000);
      job.runWithLoad(200 * MILLISECOND, 10 * MILLISECOND);
      long startNanos = job.getNanos();
      job.readUntilKeyIsCurrent();
      assertThat(job.getNanos() - startNanos).isLessThan(600 * MILLISECOND);
    }
    job.assertConverges();
  }

  private void shiftSourceClocks(long millis, Integer... partitions) {
    Stream.of(partitions)
        .map(partition -> job.getMachine(TaskId.ofSource(partition)))
        .distinct()
        .map(job.simulation.getCluster()::getProcess)
        .forEach(process -> process.getClock().shiftWallClock(millis));
    job.simulation.runFor(2 * SECOND);
  }

  private void shiftCoordinatorClocks(long millis, int coordinatorCount) {
    job.simulation.getCluster().listCoordinatorMachines().stream()
        .limit(coordinatorCount)
        .map(job.simulation.getCluster()::getProcess)
        .forEach(process -> process.getClock().shiftWallClock(millis));
    job.simulation.runFor(2 * SECOND);
  }

  private long readCompleteThroughAgeMillis() {
    long completeThroughMillis =
        job.readKey(job.getLoop(job.owner)).result().completeThroughMillis();
    long nowMillis = SimulationContext.START_WALL_MILLIS + job.getNanos() / MILLISECOND;
    return nowMillis - completeThroughMillis;
  }
}
