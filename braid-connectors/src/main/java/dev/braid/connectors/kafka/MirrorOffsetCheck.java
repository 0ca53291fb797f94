package dev.braid.connectors.kafka;

import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.RecordFinder.Entry;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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
    if (original.countPartitions() != mirror.countPartitions()) {
      return mismatches;
    }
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
    List<Entry> counted = original.listRecordsBefore(partition, position.finalOffset);
    List<Entry> skipped = mirror.listRecordsBefore(partition, position.resumeOffset);
    Entry lastCounted = counted.isEmpty() ? null : counted.get(counted.size() - 1);
    Entry lastSkipped = skipped.isEmpty() ? null : skipped.get(skipped.size() - 1);
    if (lastCounted == null
        || (lastSkipped != null && lastSkipped.content().equals(lastCounted.content()))) {
      return Optional.empty();
    }
    Optional<Entry> copy =
        findCopy(original, lastCounted, mirror, partition, position.resumeOffset);
    if (copy.isPresent()) {
      long expected = copy.get().offset() + 1;
      // A mirror's offset may follow a long run of markers and aborted records.
      boolean isSkip = position.resumeOffset >= expected;
      return isSkip && (permitsSkip || lastSkipped == null)
          ? Optional.empty()
          : Optional.of(
              "partition %d needs offset %d, not %d"
                  .formatted(partition, expected, position.resumeOffset));
    }
    Entry probe =
        lastSkipped != null
            ? lastSkipped
            : mirror.findRecordAt(partition, position.resumeOffset).orElse(null);
    Optional<Entry> origin =
        probe == null
            ? Optional.empty()
            : findCopy(mirror, probe, original, partition, position.finalOffset);
    if (origin.isPresent() && origin.get().offset() < position.finalOffset) {
      return Optional.of(
          "partition %d would count records again, so state a later offset or wait for the mirror"
              .formatted(partition));
    }
    return origin.isPresent() && lastSkipped != null && !permitsSkip
        ? Optional.of(
            "partition %d has uncounted records before offset %d"
                .formatted(partition, position.resumeOffset))
        : Optional.empty();
  }

  /**
   * Returns the copy of {@code record} in {@code target} if neither topic has it twice, and the
   * same records precede it in both. A mirror that repartitions the records gives none.
   */
  private static Optional<Entry> findCopy(
      RecordFinder source, Entry record, RecordFinder target, int partition, long hintOffset)
      throws TopicException {
    Optional<Entry> copy = target.findOnlyCopy(partition, record.content(), hintOffset);
    if (copy.isEmpty()
        || source.findOnlyCopy(partition, record.content(), record.offset()).isEmpty()) {
      return Optional.empty();
    }
    List<Entry> first = source.listRecordsBefore(partition, record.offset());
    List<Entry> second = target.listRecordsBefore(partition, copy.get().offset());
    for (int distance = 1; distance <= Math.min(first.size(), second.size()); distance++) {
      if (!first
          .get(first.size() - distance)
          .content()
          .equals(second.get(second.size() - distance).content())) {
        return Optional.empty();
      }
    }
    return copy;
  }
}
