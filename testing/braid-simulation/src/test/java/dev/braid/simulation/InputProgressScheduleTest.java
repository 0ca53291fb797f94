package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.routing.KeyRouter;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The input's bounds on the horizon (R13). Windows last a minute, and so does the retention. */
class InputProgressScheduleTest {
  private static final long MINUTE_MILLIS = 60_000;
  private static final long HOUR_MILLIS = 60 * MINUTE_MILLIS;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 24 * HOUR_MILLIS;

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.window = new WindowShape(MINUTE_MILLIS, 1, MINUTE_MILLIS);
            options.windowStartMillis = OLD_MILLIS;
          });
  private final EventProducer producer = job.simulation.getProducer();

  @Test
  void partitionWhoseRecordsHaveNoValidTimeIsNotIdle() {
    produceEvents(1, OLD_MILLIS);
    for (int round = 0; round < 60; round++) {
      produceEvents(0, OLD_MILLIS + HOUR_MILLIS);
      producer.produceInvalidRecord(1, false);
      job.simulation.runFor(500 * MILLISECOND);
    }

    assertThat(getHorizonMillis()).isEqualTo(OLD_MILLIS - MINUTE_MILLIS);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void futureEventTimesExpireNothingEarlyWhileTheWorkersClocksAreAhead(int fastCoordinatorCount) {
    var cluster = job.simulation.getCluster();
    cluster
        .listWorkers()
        .forEach(worker -> worker.getProcess().getClock().shiftWallClock(HOUR_MILLIS));
    cluster.listCoordinatorMachines().stream()
        .limit(fastCoordinatorCount)
        .forEach(machine -> cluster.getProcess(machine).getClock().shiftWallClock(HOUR_MILLIS));
    for (int round = 0; round < 20; round++) {
      produceEvents(0, SimulationContext.START_WALL_MILLIS + HOUR_MILLIS);
      produceEvents(1, SimulationContext.START_WALL_MILLIS + HOUR_MILLIS);
      job.simulation.runFor(SECOND);
    }

    assertThat(getHorizonMillis())
        .isBetween(OLD_MILLIS, job.simulation.getContext().getWallMillis() - MINUTE_MILLIS);
    job.assertConverges();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void windowsExpireAlthoughAPartitionIsEmptyOrOld(boolean isEmpty) {
    for (int round = 0; round < 60; round++) {
      if (round == 0 || !isEmpty) {
        produceEvents(0, OLD_MILLIS + HOUR_MILLIS);
      }
      if (!isEmpty) {
        produceEvents(1, OLD_MILLIS);
      }
      job.simulation.runFor(SECOND);
    }
    job.assertConverges();

    expectFailure(
        "Expiry waits for an old partition",
        "to be greater than",
        () -> assertThat(getHorizonMillis()).isGreaterThan(OLD_MILLIS));
  }

  @Test
  void ownerReportsTheWriteTimeOfAFutureWindowAcrossARestart() {
    long futureMillis = OLD_MILLIS + 48 * HOUR_MILLIS;
    TaskId owner =
        new KeyRouter(job.simulation.getTopology())
            .getOwner(0, producer.getWindowKey(job.key, futureMillis).encodeKey());
    long writeMillis = job.simulation.getContext().getWallMillis();
    producer.produceEvent(0, List.of(job.key), false, futureMillis);
    for (int round = 0; round < 30; round++) {
      produceEvents(0, OLD_MILLIS + round * MINUTE_MILLIS);
      produceEvents(1, OLD_MILLIS + round * MINUTE_MILLIS);
      job.simulation.runFor(SECOND);
    }
    job.restartTasks(owner);
    job.assertConverges();

    assertThat(job.getMetric(owner, TaskMetric.OLDEST_LIVE_ROW_MILLIS))
        .isBetween(writeMillis - 2000, writeMillis);
    TaskId otherOwner = new TaskId(owner.kind(), 0, 1 - owner.index());
    assertThat(job.getMetric(otherOwner, TaskMetric.OLDEST_LIVE_ROW_MILLIS))
        .isGreaterThan(writeMillis + 10_000);
  }

  @Test
  void roundsWithoutAReportOfASourceDoNotMakeItsPartitionIdle() {
    produceEvents(1, OLD_MILLIS);
    job.simulation.runFor(3 * SECOND);
    var offsetRequests = job.holdKafkaRequests(TaskId.ofSource(1), "listOffsets");
    for (int round = 0; round < 15; round++) {
      produceEvents(0, OLD_MILLIS + HOUR_MILLIS);
      job.simulation.runFor(SECOND);
    }
    offsetRequests.releaseItems();
    job.simulation.runFor(30 * SECOND);

    assertThat(getHorizonMillis()).isEqualTo(OLD_MILLIS - MINUTE_MILLIS);
    job.assertConverges();
  }

  private void produceEvents(int partition, long timeMillis) {
    for (int index = 0; index < 3; index++) {
      producer.produceEvent(
          partition, List.of(producer.getEventKey(0, partition + "-" + index)), false, timeMillis);
    }
  }

  private long getHorizonMillis() {
    return job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS);
  }
}
