package dev.braid.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FinalWritePacerTest {
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final int JOB_TASK_COUNT = 40_000;
  private static final int LOCAL_TASK_COUNT = 20;

  private final Random random = new Random(1);

  @Test
  void tasksOfASmallJobNeverWait() {
    assertThat(new FinalWritePacer(random).hasPermit(() -> {}, FinalWritePacer.PERMITS_PER_JOB))
        .isTrue();
  }

  @Test
  void allLoopsOfALargeJobStayWithinItsRateInEverySecond() {
    int[] countsBySecond = new int[135];
    for (int loop = 0; loop < JOB_TASK_COUNT / LOCAL_TASK_COUNT; loop++) {
      List<Long> permitTimes = listPermitTimes(SECOND, LOCAL_TASK_COUNT);
      assertThat(permitTimes).hasSize(LOCAL_TASK_COUNT);
      permitTimes.forEach(nanos -> countsBySecond[(int) (nanos / SECOND)]++);
    }

    assertThat(IntStream.of(countsBySecond).max().orElseThrow()).isLessThan(375);
  }

  @Test
  void slowStoreLowersTheRate() {
    // A loop with 400 of the tasks has three permits, and could grant three a second.
    List<Long> permitTimes = listPermitTimes(6 * SECOND, 400);

    assertThat(permitTimes.get(300)).isBetween(600 * SECOND, 610 * SECOND);
  }

  @Test
  void taskThatCannotFinishLosesItsPermit() {
    List<Long> permitTimes = listPermitTimes(1000 * SECOND, LOCAL_TASK_COUNT);

    assertThat(permitTimes).hasSize(LOCAL_TASK_COUNT);
    assertThat(permitTimes.get(1) - permitTimes.get(0))
        .isEqualTo(FinalWritePacer.PERMIT_TIMEOUT_NANOS);
  }

  /** Returns when one loop's tasks get their permits, if each needs it for {@code writeNanos}. */
  private List<Long> listPermitTimes(long writeNanos, int localTaskCount) {
    FinalWritePacer pacer = new FinalWritePacer(random);
    List<Runnable> tasks = new ArrayList<>();
    List<Integer> steppedIndexes = new ArrayList<>();
    for (int index = 0; index < localTaskCount; index++) {
      int taskIndex = index;
      tasks.add(() -> steppedIndexes.add(taskIndex));
      pacer.requestPermit(tasks.get(index), JOB_TASK_COUNT);
    }
    List<Long> permitTimes = new ArrayList<>();
    int releaseCount = 0;
    for (long nowNanos = 0; permitTimes.size() < localTaskCount; ) {
      while (releaseCount < permitTimes.size()
          && permitTimes.get(releaseCount) + writeNanos <= nowNanos) {
        pacer.releasePermit(tasks.get(releaseCount++));
      }
      long deadline = pacer.grantPermits(nowNanos, localTaskCount);
      if (pacer.hasPermit(tasks.get(permitTimes.size()), JOB_TASK_COUNT)) {
        assertThat(steppedIndexes).endsWith(permitTimes.size());
        permitTimes.add(nowNanos);
      }
      nowNanos =
          releaseCount < permitTimes.size()
              ? Math.min(deadline, permitTimes.get(releaseCount) + writeNanos)
              : deadline;
    }
    return permitTimes;
  }
}
