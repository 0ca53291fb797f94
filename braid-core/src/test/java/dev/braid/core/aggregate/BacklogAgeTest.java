package dev.braid.core.aggregate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogAgeTest {
  private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final BacklogAge age = new BacklogAge();

  /** The sink confirms one offset in each step, and the oldest row changed some steps ago. */
  @ParameterizedTest
  @ValueSource(longs = {2, 200, 20_000})
  void boundsTheAgeOfABacklogThatNeverEmpties(long backlogStepCount) {
    age.recordEmpty(0);
    for (long step = 1; step < 100_000; step++) {
      long oldestStep = Math.max(0, step - backlogStepCount);
      observeEdge(step, step, oldestStep);

      long trueAgeNanos = (step - oldestStep) * STEP_NANOS;
      assertThat(age.findAgeNanos(step * STEP_NANOS).orElseThrow())
          .isBetween(trueAgeNanos, trueAgeNanos * 13 / 10 + TimeUnit.SECONDS.toNanos(1));
    }
  }

  @Test
  void growsWhileTheSinkConfirmsNothing() {
    age.recordEmpty(10 * STEP_NANOS);
    for (long step = 11; step <= 1000; step++) {
      observeEdge(step, 7, 7);
    }

    assertThat(age.findAgeNanos(1000 * STEP_NANOS)).hasValue(990 * STEP_NANOS);
  }

  @Test
  void isUnknownUntilTheRestoredRowsAreConfirmed() {
    observeEdge(0, 7, 7);
    observeEdge(10, 9, 7);
    assertThat(age.findAgeNanos(10 * STEP_NANOS)).isEmpty();

    observeEdge(20, 11, 9);

    assertThat(age.findAgeNanos(20 * STEP_NANOS)).hasValue(20 * STEP_NANOS);
  }

  @Test
  void topicHasNoCompleteThroughUntilTheInitialBacklogIsConfirmed() {
    age.recordEmpty(0);
    observeEdge(10, 7, 7);
    age.setCompleteThrough(5000);
    observeEdge(20, 9, 7);
    assertThat(age.getTopicCompleteThroughMillis()).isZero();

    observeEdge(30, 11, 10);
    assertThat(age.getTopicCompleteThroughMillis()).isEqualTo(5000);
  }

  private void observeEdge(long step, long confirmedOffset, long scanOffset) {
    if (age.isSampleDue(step * STEP_NANOS)) {
      age.addSample(step * STEP_NANOS, new long[] {confirmedOffset}, new long[] {scanOffset});
    }
  }
}
