package dev.braid.connectors.kafka;

import dev.braid.base.runtime.PermanentFailureException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.KafkaException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares the offsets at which a job is to continue in a mirror with those at which it has stopped
 * in the original topic. A mirror keeps each record's timestamp and value. Only a record that both
 * topics have is evidence, so a topic with other records passes.
 */
final class MirrorOffsetCheck {
  private static final Logger LOG = LoggerFactory.getLogger(MirrorOffsetCheck.class);

  /** For all partitions of one topic. It also delays a job whose original Kafka is down. */
  static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** {@code finalOffset} is in the original topic, and {@code resumeOffset} in the mirror. */
  record Position(int partition, long finalOffset, long resumeOffset) {}

  private MirrorOffsetCheck() {}

  /**
   * Returns a clause for each position that is proven wrong before a failure or the timeout.
   *
   * @param permitsSkip whether the operator has asked to omit the mirror's present records
   */
  static List<String> listMismatches(
      RecordFinder original, RecordFinder mirror, List<Position> positions, boolean permitsSkip) {
    List<String> mismatches = new ArrayList<>();
    try {
      for (Position position : positions) {
        findMismatch(original, mirror, position, permitsSkip).ifPresent(mismatches::add);
      }
    } catch (TopicException
        | KafkaException
        | CompletionException
        | PermanentFailureException failure) {
      LOG.warn("Cannot compare the resume offsets with the original topic: {}", failure.toString());
    }
    return mismatches;
  }

  private static Optional<String> findMismatch(
      RecordFinder original, RecordFinder mirror, Position position, boolean permitsSkip)
      throws TopicException {
    int partition = position.partition;
    RecordFinder.Entry lastCounted = original.findRecordBefore(partition, position.finalOffset);
    RecordFinder.Entry lastSkipped = mirror.findRecordBefore(partition, position.resumeOffset);
    if (lastCounted == null || (lastSkipped != null && lastSkipped.isCopyOf(lastCounted))) {
      return Optional.empty();
    }
    OptionalLong copyOffset = mirror.findCopy(partition, lastCounted);
    if (copyOffset.isPresent()) {
      long expected = copyOffset.getAsLong() + 1;
      // A mirror's offset may follow a long run of markers and aborted records.
      boolean isSkip = position.resumeOffset >= expected;
      return isSkip && (permitsSkip || lastSkipped == null)
          ? Optional.empty()
          : Optional.of(
              "partition %d needs offset %d, not %d"
                  .formatted(partition, expected, position.resumeOffset));
    }
    OptionalLong originalOffset =
        lastSkipped == null ? OptionalLong.empty() : original.findCopy(partition, lastSkipped);
    return originalOffset.isPresent() && originalOffset.getAsLong() < lastCounted.offset()
        ? Optional.of(
            "partition %d has yet to get the last counted record, so wait for the mirror"
                .formatted(partition))
        : Optional.empty();
  }
}
