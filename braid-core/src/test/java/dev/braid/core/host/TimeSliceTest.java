package dev.braid.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
  private static final long DEADLINE_NANOS = 1_000 * TimeSlice.LIMIT_NANOS;

  static final class ManualClock implements Clock {
    long nanos;

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public long getWallMillis() {
      return 0;
    }
  }

  private final ManualClock clock = new ManualClock();
  private final Long2ObjectLinkedOpenHashMap<Integer> tasks =
      new Long2ObjectLinkedOpenHashMap<>(new long[] {0, 1, 2}, new Integer[] {0, 1, 2});
  private final List<Integer> steppedTasks = new ArrayList<>();

  @Test
  void stepsAllTasksThatFitAndReturnsTheEarliestDeadline() {
    assertThat(stepTasks(TimeSlice.LIMIT_NANOS / 4)).isEqualTo(DEADLINE_NANOS - 2);
    assertThat(steppedTasks).containsExactly(0, 1, 2);
  }

  @Test
  void slowTasksEndTheSliceAndTheNextOneContinuesAtOnce() {
    assertThat(stepTasks(TimeSlice.LIMIT_NANOS / 2)).isLessThanOrEqualTo(clock.nanos);
    assertThat(steppedTasks).containsExactly(0, 1);

    stepTasks(TimeSlice.LIMIT_NANOS / 2);
    stepTasks(TimeSlice.LIMIT_NANOS / 2);

    assertThat(steppedTasks).containsExactly(0, 1, 2, 0, 1, 2);
  }

  @Test
  void recoveringTasksGetAQuarterOfASaturatedLoopInShortSlices() {
    assertThat(TimeSlice.computeRecoveryLimitNanos(9_000_000)).isEqualTo(3_000_000);
    assertThat(TimeSlice.computeRecoveryLimitNanos(0)).isEqualTo(1_000_000);
    assertThat(TimeSlice.computeRecoveryLimitNanos(DEADLINE_NANOS))
        .isEqualTo(TimeSlice.LIMIT_NANOS);
  }

  private long stepTasks(long stepNanos) {
    return TimeSlice.stepTasks(
        tasks,
        clock,
        clock.nanos,
        TimeSlice.LIMIT_NANOS,
        task -> true,
        task -> {
          clock.nanos += stepNanos;
          steppedTasks.add(task);
          return DEADLINE_NANOS - task;
        });
  }
}
