package dev.braid.state.store;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * An idempotent request that a stopped task waits for. It sends a further attempt when the latest
 * one fails or is slow, without waiting for that attempt's timeout or for the client library's
 * back-off. The first success completes it, and it fails once all its attempts have failed.
 */
public final class HedgedRequest<T> {
  public static final int MAX_ATTEMPTS = 6;
  public static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Runs an action on the request's thread, at or after a time of its clock. */
  public interface Timer {
    void scheduleAction(long deadlineNanos, Runnable action);
  }

  private final Clock clock;
  private final Timer timer;
  private final Permits hedgePermits;
  private final Consumer<Callback<T>> sender;
  private final Callback<T> callback;
  private long hedgeDelayNanos = HEDGE_DELAY_NANOS;
  private int attemptCount;
  private int runningCount;
  private boolean isComplete;

  /**
   * @param hedgePermits bounds the added load. An attempt holds one while it runs, if an earlier
   *     attempt was running at its start
   * @param sender sends one attempt
   */
  public HedgedRequest(
      Clock clock,
      Timer timer,
      Permits hedgePermits,
      Consumer<Callback<T>> sender,
      Callback<T> callback) {
    this.clock = clock;
    this.timer = timer;
    this.hedgePermits = hedgePermits;
    this.sender = sender;
    this.callback = callback;
  }

  /** Sends a request whose attempts are slow only after {@code minHedgeDelayNanos}. */
  public void sendRequest(long minHedgeDelayNanos) {
    hedgeDelayNanos = Math.max(HEDGE_DELAY_NANOS, minHedgeDelayNanos);
    sendRequest();
  }

  public void sendRequest() {
    sendAttempt(/* permitCount= */ 0);
  }

  private void sendAttempt(int permitCount) {
    attemptCount++;
    runningCount++;
    scheduleNextAttempt(hedgeDelayNanos);
    sender.accept(
        Callback.of(
            result -> {
              recordAttemptEnd(permitCount);
              completeOnce(() -> callback.handleSuccess(result));
            },
            failure -> {
              recordAttemptEnd(permitCount);
              if (attemptCount == MAX_ATTEMPTS && runningCount == 0) {
                completeOnce(() -> callback.handleFailure(failure));
              }
              scheduleNextAttempt(RETRY_DELAY_NANOS);
            }));
  }

  private void scheduleNextAttempt(long delayNanos) {
    int scheduledCount = attemptCount;
    if (!isComplete && attemptCount < MAX_ATTEMPTS) {
      timer.scheduleAction(clock.getNanos() + delayNanos, () -> maybeSendAttempt(scheduledCount));
    }
  }

  private void maybeSendAttempt(int scheduledCount) {
    if (isComplete || attemptCount > scheduledCount) {
      return;
    }
    if (runningCount == 0) {
      sendAttempt(/* permitCount= */ 0);
    } else if (hedgePermits.tryAcquirePermit()) {
      sendAttempt(/* permitCount= */ 1);
    } else {
      scheduleNextAttempt(HEDGE_DELAY_NANOS);
    }
  }

  private void recordAttemptEnd(int permitCount) {
    runningCount--;
    hedgePermits.releasePermits(permitCount);
  }

  private void completeOnce(Runnable notification) {
    if (!isComplete) {
      isComplete = true;
      notification.run();
    }
  }
}
