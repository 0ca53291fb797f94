package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WatchdogTest {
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
