package dev.braid.core.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.braid.base.runtime.Clock;
import org.junit.jupiter.api.Test;

class JobSchedulerTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long DURATION_NANOS = 10_000 * MILLISECOND;

  private final TimeSliceTest.ManualClock clock = new TimeSliceTest.ManualClock();
  private final JobScheduler<TestJob> scheduler = new JobScheduler<>(clock);

  /** It always has more work, unless its steps take no time. */
  private final class TestJob {
    final long stepNanos;
    long usedNanos;
    long lastStepNanos;
    long maxWaitNanos;

    TestJob(long stepNanos) {
      this.stepNanos = stepNanos;
    }

    long step() {
      maxWaitNanos = Math.max(maxWaitNanos, clock.nanos - lastStepNanos);
      usedNanos += stepNanos;
      clock.nanos += stepNanos;
      lastStepNanos = clock.nanos;
      return stepNanos == 0 ? Clock.NEVER : clock.nanos;
    }
  }

  @Test
  void jobWithShortStepsGetsAsMuchTimeAsOneWithLongSteps() {
    addJob(1, 50 * MILLISECOND);
    TestJob shortSteps = addJob(2, MILLISECOND / 10);
    runRounds(() -> {});
    assertThat(shortSteps.usedNanos).isCloseTo(DURATION_NANOS / 2, withinPercentage(5));
  }

  @Test
  void idleJobGetsEveryTurnAndLeavesItsShareToOthers() {
    TestJob busy = addJob(1, 5 * MILLISECOND);
    TestJob idle = addJob(2, 0);
    runRounds(() -> {});
    assertThat(busy.maxWaitNanos).isZero();
    assertThat(idle.maxWaitNanos).isEqualTo(busy.stepNanos);
  }

  @Test
  void messagesCountTowardTheShareButDoNotStopTheSteps() {
    TestJob receiving = addJob(1, MILLISECOND);
    TestJob other = addJob(2, MILLISECOND / 10);
    runRounds(() -> scheduler.runAndCharge(1, () -> clock.nanos += TimeSlice.LIMIT_NANOS));
    assertThat(other.usedNanos).isCloseTo(DURATION_NANOS / 2, withinPercentage(5));
    assertThat(receiving.usedNanos).isGreaterThan(80 * MILLISECOND);
    assertThat(receiving.maxWaitNanos).isLessThan(2 * JobScheduler.MAX_WAIT_NANOS);
  }

  private TestJob addJob(int jobId, long stepNanos) {
    return scheduler.findOrAddJob(jobId, () -> new TestJob(stepNanos));
  }

  private void runRounds(Runnable handleMessages) {
    while (clock.nanos < DURATION_NANOS) {
      handleMessages.run();
      scheduler.stepJobs(TestJob::step);
    }
  }
}
