package dev.braid.connectors.kafka.result;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * Detects a sink task of another cluster that uses the same transactional id. That happens on a
 * copy of the store which its URI does not reveal. See journal/copied-stores.md.
 */
final class OtherWriterDetector {
  private static final Duration WATCH_INTERVAL = Duration.ofSeconds(1);

  /** A predecessor's last records and their marker can explain growth in two intervals. */
  private static final int MAX_GROWING_INTERVAL_COUNT = 3;

  /**
   * A predecessor or a delayed request fences a writer once, and another cluster does so always.
   */
  private static final int MAX_FENCE_COUNT = 5;

  /** After this many commits in a row, earlier fences are forgotten. */
  private static final int UNDISTURBED_COMMIT_COUNT = 30;

  private final TopicClient client;
  private int fenceCount;
  private int commitCountSinceFence;
  private long conflictDeadlineNanos;

  OtherWriterDetector(TopicClient client) {
    this.client = client;
  }

  /** Completes once the partitions stop growing, and fails if they do not. It fences nobody. */
  CompletableFuture<?> checkPartitionsIdle(
      Supplier<CompletableFuture<Map<Integer, Long>>> endOffsets) {
    return endOffsets.get().thenCompose(offsets -> watchInterval(endOffsets, offsets, 0));
  }

  void recordCommit() {
    if (++commitCountSinceFence == UNDISTURBED_COMMIT_COUNT) {
      fenceCount = 0;
    }
  }

  /**
   * Returns {@code failure}, or a permanent one if this writer gives way to another cluster's.
   *
   * @param duration the time since the failed transaction began. Kafka itself fences a writer whose
   *     transaction has timed out.
   */
  Exception classifyFailure(Exception failure, Duration duration) {
    boolean isFenced =
        failure instanceof ProducerFencedException
            || failure instanceof InvalidProducerEpochException
            || failure instanceof InvalidPidMappingException;
    if (!isFenced || duration.toMillis() >= TransactionCoordinator.TRANSACTION_TIMEOUT_MILLIS) {
      return failure;
    }
    commitCountSinceFence = 0;
    if (fenceCount++ == 0) {
      conflictDeadlineNanos = System.nanoTime() + computeConflictTimeout().toNanos();
    }
    return fenceCount > MAX_FENCE_COUNT && System.nanoTime() - conflictDeadlineNanos >= 0
        ? createFailure("has fenced this sink %d times".formatted(fenceCount))
        : failure;
  }

  /**
   * The timeout grows by 2 s with each doubling of the worker's uptime, so that the worker which
   * started later gives way first. It is 7 s after 10 s, and 33 s after a day.
   */
  private static Duration computeConflictTimeout() {
    double uptimeSeconds = ManagementFactory.getRuntimeMXBean().getUptime() / 1000.0;
    return Duration.ofMillis((long) (2000 * Math.log1p(uptimeSeconds) / Math.log(2)));
  }

  private CompletableFuture<Void> watchInterval(
      Supplier<CompletableFuture<Map<Integer, Long>>> endOffsets,
      Map<Integer, Long> previousOffsets,
      int growingIntervalCount) {
    if (growingIntervalCount > MAX_GROWING_INTERVAL_COUNT) {
      throw createFailure("is writing to this sink's partitions");
    }
    CompletableFuture<Boolean> intervalEnd = new CompletableFuture<>();
    client.thread().scheduleAction(WATCH_INTERVAL.toNanos(), () -> intervalEnd.complete(true));
    return intervalEnd
        .thenCompose(ignored -> endOffsets.get())
        .thenCompose(
            offsets ->
                offsets.equals(previousOffsets)
                    ? completedFuture(null)
                    : watchInterval(endOffsets, offsets, growingIntervalCount + 1));
  }

  private PermanentFailureException createFailure(String evidence) {
    return new PermanentFailureException(
        "Another producer of result %s %s, so two clusters probably run on copies of one store"
            .formatted(client.getTopic(), evidence),
        Diagnosis.ofKind(Diagnosis.Kind.TOPIC_IN_USE));
  }
}
