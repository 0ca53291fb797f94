package dev.braid.connectors.kafka.result;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.topic.TopicClient;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;

/**
 * Detects a sink task of another cluster that uses the same transactional id. That happens only if
 * both pass {@link WriterClaim}, as the clones of a running virtual machine do. See
 * journal/copied-stores.md.
 */
final class OtherWriterDetector {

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
    // INVALID_PRODUCER_ID_MAPPING is no fence: Kafka has expired the id of an idle writer.
    boolean isFenced =
        failure instanceof ProducerFencedException
            || failure instanceof InvalidProducerEpochException;
    if (!isFenced || duration.toMillis() >= TransactionCoordinator.TRANSACTION_TIMEOUT_MILLIS) {
      return failure;
    }
    commitCountSinceFence = 0;
    if (fenceCount++ == 0) {
      conflictDeadlineNanos = System.nanoTime() + computeConflictTimeout().toNanos();
    }
    return fenceCount > MAX_FENCE_COUNT && System.nanoTime() - conflictDeadlineNanos >= 0
        ? createFailure(client, "has fenced this sink %d times".formatted(fenceCount))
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

  static PermanentFailureException createFailure(TopicClient client, String evidence) {
    return new PermanentFailureException(
        "Another producer of result %s %s, so two clusters probably run on copies of one store"
            .formatted(client.getTopic(), evidence),
        Diagnosis.ofKind(Diagnosis.Kind.TOPIC_IN_USE));
  }
}
