package dev.braid.connectors.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Times are simulated. */
class WritePacerTest {
  private static final long MILLISECOND = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long SECOND = TimeUnit.SECONDS.toNanos(1);
  private static final int PREFIX_WRITES_PER_SECOND = 3500;

  private record Attempt(long nanos, WritePacer pacer, boolean isReserved, int failureCount) {}

  private record Outcome(double throttledFraction, long storedCountPerSecond) {}

  @Test
  void fortyThousandWritingTasksLeaveCapacityForTheClusterState() {
    Outcome paced = simulateOverload(/* isPaced= */ true);
    Outcome unpaced = simulateOverload(/* isPaced= */ false);

    assertThat(unpaced.throttledFraction()).as("%s", unpaced).isGreaterThan(0.8);
    assertThat(paced.throttledFraction()).as("%s", paced).isLessThan(1.0 / 3);
    assertThat(paced.storedCountPerSecond()).isGreaterThan(PREFIX_WRITES_PER_SECOND * 9 / 10);
  }

  @Test
  void pacingEndsWithinTenSecondsOfTheLastThrottledWrite() {
    WritePacer pacer = new WritePacer();
    for (int count = 0; count < 100; count++) {
      pacer.recordReply(/* isThrottled= */ true);
    }

    long nowNanos = 0;
    for (int count = 0; count < 1000; count++) {
      nowNanos += pacer.reserveWrite(nowNanos).orElseThrow();
      pacer.recordReply(/* isThrottled= */ false);
    }

    assertThat(nowNanos).isBetween(WritePacer.MAX_INTERVAL_NANOS, 10 * SECOND);
  }

  /**
   * Each of 20 tasks on 2,000 nodes writes a second after its last success, and has a task's
   * back-off after a failure. Measures the second half of a minute.
   */
  private static Outcome simulateOverload(boolean isPaced) {
    SplittableRandom random = new SplittableRandom(1);
    PriorityQueue<Attempt> attempts = new PriorityQueue<>(Comparator.comparingLong(Attempt::nanos));
    for (WritePacer pacer : Stream.generate(WritePacer::new).limit(2000).toList()) {
      for (int task = 0; task < 20; task++) {
        attempts.add(new Attempt(random.nextLong(SECOND), pacer, !isPaced, 0));
      }
    }
    int[] requestCounts = new int[600];
    long sentCount = 0;
    long storedCount = 0;
    while (attempts.element().nanos() < 60 * SECOND) {
      Attempt attempt = attempts.remove();
      long nanos = attempt.nanos();
      WritePacer pacer = attempt.pacer();
      boolean isStored = false;
      if (attempt.isReserved()) {
        isStored = ++requestCounts[(int) (10 * nanos / SECOND)] <= PREFIX_WRITES_PER_SECOND / 10;
        pacer.recordReply(!isStored);
        sentCount += nanos >= 30 * SECOND ? 1 : 0;
        storedCount += nanos >= 30 * SECOND && isStored ? 1 : 0;
      } else {
        OptionalLong delay = pacer.reserveWrite(nanos);
        if (delay.isPresent()) {
          attempts.add(new Attempt(nanos + delay.getAsLong(), pacer, true, attempt.failureCount()));
          continue;
        }
      }
      long limitNanos = (20 * MILLISECOND) << Math.min(attempt.failureCount(), 7);
      attempts.add(
          isStored
              ? new Attempt(nanos + SECOND, pacer, !isPaced, 0)
              : new Attempt(
                  nanos + random.nextLong(limitNanos / 2, limitNanos),
                  pacer,
                  !isPaced,
                  attempt.failureCount() + 1));
    }
    return new Outcome(1 - (double) storedCount / sentCount, storedCount / 30);
  }
}
