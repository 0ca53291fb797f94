package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.job.StartLoss;
import dev.braid.core.job.TaskMetric;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.KeyHistory;
import dev.braid.simulation.workload.WindowShape;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that start from state in which the window of a hot key is expiring (R13). */
class StartFromExpiringStateTest {

  private static final long MINUTE_MILLIS = 60_000;
  private static final long OLD_MILLIS = SimulationContext.START_WALL_MILLIS - 1440 * MINUTE_MILLIS;

  /** This time expires the window at {@link #OLD_MILLIS}. */
  private static final long NEW_MILLIS = OLD_MILLIS + 60 * MINUTE_MILLIS;

  private static final int EVENT_COUNT = 4 * ScriptedJob.BLOCK_SIZE;

  private final ScriptedJob job =
      new ScriptedJob(
          options -> {
            options.window = new WindowShape(MINUTE_MILLIS, 1, 10 * MINUTE_MILLIS);
            options.windowStartMillis = OLD_MILLIS;
          });
  private final KeyHistory window = job.simulation.getProducer().getWindowKey(job.key, OLD_MILLIS);

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void windowThatIsSealedInTheBaseKeepsItsSlots(int startCount) {
    var commits =
        job.simulation
            .getKafka()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.operation().equals("commit"));
    produceHotWindow();
    produceNewEvents(job);
    job.simulation.runFor(10 * SECOND);
    job.simulation.getProducer().produceEvent(1, List.of(job.key), false, OLD_MILLIS);
    job.simulation.runFor(3 * SECOND);
    assertThat(job.readKey(job.getLoop(job.owner), window).row().version()).isEqualTo(EVENT_COUNT);

    ScriptedJob next = job;
    for (int index = 0; index < startCount; index++) {
      next = JobSuccession.startExactly(next);
    }
    commits.dropItems();

    runUntilExpired(next);
    assertThat(getResultVersion(next)).isEqualTo(EVENT_COUNT);
    assertThat(next.getMetric(next.owner, TaskMetric.EXPIRED_EVENTS)).isOne();
  }

  @Test
  void splitEventsOfAnOpenWindowCountOnceWhenItExpires() {
    produceHotWindow();

    ScriptedJob next = JobSuccession.startExactly(job);
    produceNewEvents(next);
    runUntilExpired(next);
    assertThat(getResultVersion(next)).isEqualTo(EVENT_COUNT);

    produceHotWindow();
    assertThat(next.getMetric(next.owner, TaskMetric.EXPIRED_EVENTS)).isEqualTo(EVENT_COUNT);
  }

  @Test
  void ignoredSlotsDoNotReturnWithALaterSeal() {
    produceHotWindow();
    var commits =
        job.simulation
            .getKafka()
            .getService()
            .getInterceptor()
            .holdItems(request -> request.operation().equals("commit"));
    ScriptedJob second = JobSuccession.startExactly(job);
    produceNewEvents(second);
    second.simulation.runFor(12 * SECOND);

    ScriptedJob third = JobSuccession.startExactly(second);
    commits.dropItems();

    runUntilExpired(third);
    assertThat(getResultVersion(third)).isEqualTo(EVENT_COUNT);
  }

  @Test
  void ownerWithoutStatePublishesNoWindowThatItsPartialTasksHaveDiscarded() {
    produceHotWindow();
    produceNewEvents(job);
    runUntilExpired(job);
    produceNewEvents(job);
    job.simulation.runFor(3 * SECOND);
    JobSuccession.cancelJob(job, CancelMode.CHECKPOINT);
    StartFromStateTest.deleteState(job, job.owner);

    ScriptedJob next = JobSuccession.startWithLoss(job);

    assertThat(JobSuccession.listLosses(next))
        .extracting(StartLoss::cause)
        .containsExactly(Diagnosis.Kind.EXPIRY_LOST);
    runUntilExpired(next);
    assertThat(getResultVersion(next)).isZero();
    next.restartTasks(next.owner);
    next.assertConverges();
  }

  private void produceHotWindow() {
    for (int index = 0; index < EVENT_COUNT; index++) {
      job.simulation.getProducer().produceEvent(0, List.of(job.key), false, OLD_MILLIS);
    }
    job.simulation.runFor(4 * SECOND);
  }

  private static void produceNewEvents(ScriptedJob job) {
    EventProducer producer = job.simulation.getProducer();
    for (int index = 0; index < 4 * ScriptedJob.BLOCK_SIZE; index++) {
      producer.produceEvent(
          index % 2, List.of(producer.getEventKey(0, "new-" + index)), false, NEW_MILLIS);
    }
  }

  private static void runUntilExpired(ScriptedJob job) {
    job.simulation.runUntil(
        "the window expires",
        () -> job.getMetric(job.owner, TaskMetric.EXPIRY_HORIZON_MILLIS) > OLD_MILLIS);
    job.simulation.runFor(2 * SECOND);
    job.assertConverges();
  }

  private long getResultVersion(ScriptedJob next) {
    return next.simulation.getCheckers().getExactlyOnce().getLastResultVersion(0, window);
  }
}
