package dev.braid.connectors.kafka.result;

import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Tracks since when, and why, a writer has been trying in vain to commit. A successful
 * initialization does not end that period, since the next commit may fail in the same way. It is
 * thread-safe.
 */
final class WriterHealth {
  /** A sink that sends no request for this long after a success has nothing to write. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final String topicName;
  private boolean isWaiting;
  private boolean isOnlyInitialized;
  private long waitStartNanos;
  private long initializationNanos;
  private @Nullable Exception lastFailure;
  private boolean isThrottled;
  private long transactionCount;

  WriterHealth(String topicName) {
    this.topicName = topicName;
  }

  synchronized void recordRequest(long nowNanos) {
    if (!isWaiting(nowNanos)) {
      waitStartNanos = nowNanos;
      lastFailure = null;
    }
    isWaiting = true;
    isOnlyInitialized = false;
  }

  synchronized void recordInitialization(long nowNanos) {
    isWaiting = lastFailure != null;
    isOnlyInitialized = true;
    initializationNanos = nowNanos;
  }

  synchronized void recordCommit() {
    isWaiting = false;
  }

  /** A batch can need thousands of transactions. That alone is no problem. */
  synchronized void recordTransaction(long nowNanos) {
    transactionCount++;
    if (lastFailure == null && !isThrottled) {
      waitStartNanos = nowNanos;
    }
  }

  synchronized long getTransactionCount() {
    return transactionCount;
  }

  synchronized void recordFailure(Exception failure) {
    lastFailure = failure;
  }

  /** A throttle explains later delays too, for as long as it limits the size of transactions. */
  synchronized void recordUpload(boolean wasThrottled, boolean isSizeLimited) {
    isThrottled = wasThrottled || (isThrottled && isSizeLimited);
    if (wasThrottled) {
      lastFailure = null;
    }
  }

  synchronized Optional<DeliveryProblem> findProblem(long nowNanos) {
    if (!isWaiting(nowNanos)) {
      return Optional.empty();
    }
    if (lastFailure != null) {
      return createProblem(
          classifyFailure(lastFailure), String.valueOf(lastFailure.getMessage()), nowNanos);
    }
    return isThrottled
        ? createProblem(Cause.KAFKA_THROTTLED, "The rows exceed a quota of the broker", nowNanos)
        : createProblem(
            Cause.KAFKA_UNREACHABLE, "Kafka has not completed the transaction", nowNanos);
  }

  private static Cause classifyFailure(Exception failure) {
    if (failure instanceof BlockedPartitionException) {
      return Cause.SINK_BLOCKED;
    }
    return failure instanceof RetriableException ? Cause.KAFKA_UNREACHABLE : Cause.KAFKA_REFUSED;
  }

  private boolean isWaiting(long nowNanos) {
    return isWaiting && !(isOnlyInitialized && nowNanos - initializationNanos > IDLE_NANOS);
  }

  private Optional<DeliveryProblem> createProblem(Cause cause, String detail, long nowNanos) {
    return DeliveryProblem.createIfLasting(
        cause,
        nowNanos - waitStartNanos,
        "Writes to topic '%s' are delayed: %s".formatted(topicName, detail));
  }
}
