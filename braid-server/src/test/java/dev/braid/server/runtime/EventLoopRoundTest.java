package dev.braid.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Clock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Netty's own tasks stand for input here, because they run in the same poll as the sockets. */
@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopRoundTest {
  private static final Clock CLOCK = SystemClock.INSTANCE;

  @AutoClose private final EventLoop loop = EventLoop.start("rounds", CLOCK);
  @AutoClose private final EventLoop target = EventLoop.start("target", CLOCK);

  @Test
  void inputWaitsForTheNextRoundButEntriesAndDeadlinesDoNot() {
    startRound(Duration.ofHours(1));
    CompletableFuture<Long> secondInput = submitInput();
    long deadlineNanos = CLOCK.getNanos() + TimeUnit.MILLISECONDS.toNanos(50);
    CompletableFuture<Boolean> isInputHandledAtDeadline = new CompletableFuture<>();

    loop.setStateMachine(
        () -> {
          if (CLOCK.getNanos() < deadlineNanos) {
            return deadlineNanos;
          }
          isInputHandledAtDeadline.complete(secondInput.isDone());
          return Clock.NEVER;
        });

    assertThat(isInputHandledAtDeadline.join()).isFalse();
  }

  @Test
  void nextRoundHandlesTheWaitingInput() {
    long startNanos = CLOCK.getNanos();
    Duration interval = Duration.ofMillis(200);
    startRound(interval);

    assertThat(submitInput().join() - startNanos).isGreaterThanOrEqualTo(interval.toNanos());
  }

  @Test
  void batchedEntryWakesItsLoopOnlyAfterThePhase() {
    loop.batchWakeUps(Set.of(target));
    target.submitQuery(() -> 0).join();
    CompletableFuture<Boolean> delivery = new CompletableFuture<>();

    CompletableFuture<Boolean> isDeliveredEarly =
        loop.submitQuery(
            () -> {
              // The target needs this time to fall asleep, and then to show that it was not woken.
              sleepMillis(500);
              target.execute(() -> delivery.complete(true));
              sleepMillis(50);
              return delivery.isDone();
            });

    assertThat(isDeliveredEarly.join()).isFalse();
    assertThat(delivery.join()).isTrue();
  }

  @Test
  void entryOfAStepWakesABatchedLoopInTheMiddleOfItsRound() {
    startRound(Duration.ofHours(1));
    target.batchWakeUps(Set.of(loop));
    CompletableFuture<Boolean> delivery = new CompletableFuture<>();

    target.setStateMachine(
        () -> {
          loop.execute(() -> delivery.complete(true));
          return Clock.NEVER;
        });

    assertThat(delivery.join()).isTrue();
  }

  /** Returns once the loop has begun a round of {@code interval}. */
  private void startRound(Duration interval) {
    loop.setRoundInterval(interval);
    while (loop.getThread().getState() != Thread.State.TIMED_WAITING) {
      loop.getIoLoop().execute(() -> {});
      sleepMillis(1);
    }
  }

  private CompletableFuture<Long> submitInput() {
    return CompletableFuture.supplyAsync(CLOCK::getNanos, loop.getIoLoop());
  }

  private static void sleepMillis(long millis) {
    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(millis));
  }
}
