package dev.braid.core.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SpareCpuBudgetTest {
  private static final long STEP_NANOS = 1_000_000;

  private long nowNanos;
  private long idleMillis;
  private final SpareCpuBudget budget = new SpareCpuBudget(unused -> idleMillis * STEP_NANOS, 0);

  @Test
  void allowanceDoublesOnAnIdleMachineAndEndsWithinOneBusyInterval() {
    assertThat(runIntervals(200, 200, 200, 200, 200, 0, 200))
        .containsExactly(5, 10, 20, 40, 80, 0, 5);
  }

  @Test
  void allowanceLeavesAQuarterOfACoreIdle() {
    assertThat(runIntervals(25, 40, 40, 40, 40)).containsExactly(0, 5, 10, 15, 15);
  }

  @Test
  void budgetAfterALongStepRefillsOnlyInIdleIntervals() {
    budget.recordStep(30 * STEP_NANOS);

    assertThat(runIntervals(0, 0, 200, 200, 200)).containsExactly(0, 0, 0, 0, 5);
  }

  @Test
  void meanOverALongPauseAllowsNoStep() {
    runIntervals(200, 200);
    nowNanos += 30 * SpareCpuBudget.INTERVAL_NANOS;

    assertThat(runIntervals(6000, 200)).containsExactly(0, 5);
  }

  /** Returns the number of steps of 1 ms that each interval permits. */
  private int[] runIntervals(int... idleMillisByInterval) {
    return IntStream.of(idleMillisByInterval).map(this::runInterval).toArray();
  }

  private int runInterval(int intervalIdleMillis) {
    idleMillis = intervalIdleMillis;
    nowNanos += SpareCpuBudget.INTERVAL_NANOS;
    int stepCount = 0;
    while (budget.computeNextStepNanos(nowNanos) == nowNanos) {
      budget.recordStep(STEP_NANOS);
      stepCount++;
    }
    return stepCount;
  }
}
