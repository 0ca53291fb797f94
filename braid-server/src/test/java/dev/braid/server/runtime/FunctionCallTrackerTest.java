package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.host.TaskAssignment;
import dev.braid.core.job.TaskId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FunctionCallTrackerTest {
  private static final TaskAssignment TASK =
      new TaskAssignment(1, TaskId.ofSource(0), 7, true, false);

  private final CompletableFuture<Throwable> report = new CompletableFuture<>();

  @AutoClose
  private final Watchdog watchdog =
      new Watchdog("watchdog", Duration.ofMillis(10), 200, report::complete);

  private final TaskAttribution attribution = new TaskAttribution(Long.MAX_VALUE);
  private final FunctionCallTracker tracker = new FunctionCallTracker(attribution, watchdog);

  @Test
  void callThatHangsOutsideAnEventLoopIsReported() {
    attribution.createExecutor(TASK).execute(() -> callFunction(report::join));

    assertThat(report.join())
        .hasMessageContaining("has not returned")
        .hasStackTraceContaining("join");
  }

  @Test
  void longSeriesOfCallsAndALongCallWithoutATaskAreNotReported() throws InterruptedException {
    Thread warmUp =
        new Thread(() -> callFunction(() -> LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(3))));
    warmUp.start();
    attribution
        .createExecutor(TASK)
        .execute(
            () -> {
              for (int index = 0; index < 3000; index++) {
                callFunction(() -> LockSupport.parkNanos(1_000_000));
              }
            });
    warmUp.join();

    assertThat(report).isNotDone();
  }

  @Test
  void threadNameHasTheTaskFromItsFirstCallUntilItReturns() {
    String name = Thread.currentThread().getName();
    String expected = name + " " + TaskAttribution.formatLabel(TASK);

    attribution
        .createExecutor(TASK)
        .execute(
            () -> {
              for (int index = 0; index < 2; index++) {
                callFunction(
                    () -> assertThat(Thread.currentThread().getName()).isEqualTo(expected));
              }
            });

    assertThat(Thread.currentThread().getName()).isEqualTo(name);
  }

  private void callFunction(Runnable function) {
    tracker.handleCallStart();
    function.run();
    tracker.handleCallEnd();
  }
}
