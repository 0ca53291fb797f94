package dev.braid.state.store;

import static dev.braid.state.store.TestLoop.MILLISECOND;
import static dev.braid.state.store.TestLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.state.store.FetchWindow.Lane;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

class FetchWindowTest {
  private final FetchWindow window = new FetchWindow();
  private long nowNanos;

  @Test
  void theWindowOpensFullyAtAnyConstantLatency() {
    for (long latencyMillis : new long[] {1, 30, 400}) {
      nowNanos += 60 * SECOND;
      runRounds(12, running -> latencyMillis * MILLISECOND);
      assertThat(window.getLimit(nowNanos)).isEqualTo(FetchWindow.MAX_LIMIT);
    }
  }

  @Test
  void aLongTailOfLatenciesDoesNotCloseTheWindow() {
    SplittableRandom random = new SplittableRandom(1);
    runRounds(100, running -> (long) ((12 + 15 * random.nextExponential()) * MILLISECOND));
    assertThat(window.getLimit(nowNanos)).isGreaterThan(FetchWindow.MAX_LIMIT / 2);
  }

  @Test
  void theWindowStaysNearWhatABottleneckCarries() {
    // 400 requests a second, of which 12 fit in the latency and 32 in the tolerated latency.
    runRounds(10, running -> Math.max(30 * MILLISECOND, running * SECOND / 400));
    for (int round = 0; round < 50; round++) {
      runRounds(1, running -> Math.max(30 * MILLISECOND, running * SECOND / 400));
      assertThat(window.getLimit(nowNanos)).isBetween(FetchWindow.MIN_LIMIT, 48);
    }
  }

  @Test
  void anUnusedWindowDoesNotGrow() {
    int initialLimit = window.getLimit(nowNanos);
    for (int count = 0; count < 1000; count++) {
      window.recordLatency(nowNanos, 30 * MILLISECOND);
    }
    assertThat(window.getLimit(nowNanos)).isEqualTo(initialLimit);
  }

  /** Fills the window, and completes all its GETs with the latency of that many running ones. */
  private void runRounds(int roundCount, IntToLongFunction computeLatency) {
    for (int round = 0; round < roundCount; round++) {
      int running = 0;
      for (; window.hasRoom(Lane.LOOKUP, nowNanos); running++) {
        window.addUnits(Lane.LOOKUP, 1);
      }
      nowNanos += computeLatency.applyAsLong(running);
      for (int count = 0; count < running; count++) {
        window.recordLatency(nowNanos, computeLatency.applyAsLong(running));
      }
      window.addUnits(Lane.LOOKUP, -running);
    }
  }
}
