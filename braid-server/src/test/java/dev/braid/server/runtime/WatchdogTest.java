package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchdogTest {
  @Test
  void loopThatWorksThroughALongBacklogIsNotReported() throws Exception {
    CompletableFuture<Throwable> report = new CompletableFuture<>();
    try (EventLoop loop = EventLoop.start("busy", SystemClock.INSTANCE);
        Watchdog watchdog =
            new Watchdog("watchdog", Duration.ofMillis(10), 200, report::complete)) {
      for (int index = 0; index < 4000; index++) {
        loop.execute(() -> LockSupport.parkNanos(1_000_000));
      }
      watchdog.watchLoop(loop);

      loop.submitQuery(() -> true).get(2, TimeUnit.MINUTES);

      assertThat(report).isNotDone();
    }
  }

  @Test
  void longStepThatReportsProgressIsNotReported() throws Exception {
    CompletableFuture<Throwable> report = new CompletableFuture<>();
    try (EventLoop loop = EventLoop.start("busy", SystemClock.INSTANCE);
        Watchdog watchdog =
            new Watchdog("watchdog", Duration.ofMillis(10), 200, report::complete)) {
      loop.execute(
          () -> {
            for (int index = 0; index < 4000; index++) {
              LockSupport.parkNanos(1_000_000);
              SystemClock.INSTANCE.reportProgress();
            }
          });
      watchdog.watchLoop(loop);

      loop.submitQuery(() -> true).get(2, TimeUnit.MINUTES);

      assertThat(report).isNotDone();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 0.25", "25, 0.5", "50, 1", "100, 1"})
  void checkOfAStarvedThreadCountsLess(long cpuNanos, double expectedWeight) {
    assertThat(Watchdog.computeCheckWeight(cpuNanos, 100)).isEqualTo(expectedWeight);
  }

  @Test
  void hungLoopIsReportedWithItsStackTraceAndAClosedOneIsNot() throws Exception {
    CompletableFuture<Throwable> report = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    EventLoop closedLoop = EventLoop.start("closed", SystemClock.INSTANCE);
    closedLoop.close();
    try (EventLoop hungLoop = EventLoop.start("hung", SystemClock.INSTANCE);
        Watchdog watchdog = new Watchdog("watchdog", Duration.ofMillis(10), 20, report::complete)) {
      CompletableFuture<Void> entered = new CompletableFuture<>();
      hungLoop.execute(
          () -> {
            entered.complete(null);
            release.join();
          });
      entered.get(30, TimeUnit.SECONDS);
      watchdog.watchLoop(closedLoop);
      watchdog.watchLoop(hungLoop);

      Throwable hang = report.get(30, TimeUnit.SECONDS);
      release.complete(null);

      assertThat(hang).hasMessageContaining("event loop hung").hasStackTraceContaining("join");
    }
  }
}
