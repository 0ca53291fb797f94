package dev.braid.simulation.checker;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;
import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.job.TaskId;
import dev.braid.simulation.runtime.Scheduler;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DelayBoundsTest {
  private static final List<TaskId> PATH = List.of(TaskId.ofSource(0));
  private static final List<String> MACHINES = List.of("worker-0");

  private final Scheduler scheduler = new Scheduler();
  private final DelayBounds bounds = new DelayBounds(scheduler);

  @BeforeEach
  void runUntilTheFirstFault() {
    scheduler.runFor(10 * SECOND);
  }

  @Test
  void cutPermitsDelaysUntilFiveSecondsAfterItsStart() {
    bounds.recordWorkerFailure(MACHINES, 0);
    assertThat(computeDeadlinesMillis(7, 9, 12, 20)).containsExactly(9000, 15_000, 15_000, 22_000);
  }

  @Test
  void flappingCutPermitsFiveSecondsForEachEvent() {
    bounds.recordWorkerFailure(MACHINES, 20 * SECOND);
    assertThat(computeDeadlinesMillis(12, 29, 40)).containsExactly(17_000, 34_000, 42_000);
  }

  @Test
  void secondFaultExtendsOnlyTheDeadlinesThatHaveNotPassed() {
    bounds.recordWorkerFailure(MACHINES, 0);
    scheduler.runFor(6 * SECOND);
    bounds.recordSlowWorker("worker-1");
    assertThat(computeDeadlinesMillis(10, 14, 15, 30))
        .containsExactly(15_000, 16_000, 31_000, 32_000);
  }

  @Test
  void heldTaskDelaysTheEventsOnItsPathUntilItRestarts() {
    bounds.recordTaskOutage(PATH.get(0), 20 * SECOND);
    assertThat(computeDeadlinesMillis(7, 11, 31)).containsExactly(9000, 32_250, 33_000);
  }

  @Test
  void heldTaskOffThePathAddsTwoSecondsToAFailover() {
    bounds.recordTaskOutage(TaskId.ofSource(1), 20 * SECOND);
    bounds.recordWorkerFailure(MACHINES, 0);
    assertThat(computeDeadlinesMillis(11, 20)).containsExactly(17_000, 22_000);
  }

  private long[] computeDeadlinesMillis(long... readableSeconds) {
    return Arrays.stream(readableSeconds)
        .map(seconds -> bounds.computeDeadlineNanos(seconds * SECOND, PATH) / MILLISECOND)
        .toArray();
  }
}
