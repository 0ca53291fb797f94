package dev.braid.connectors.kafka;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;

/**
 * How long Kafka keeps the input from some offsets on.
 *
 * @param retainedUntilMillis the time until which {@code retention.ms} deletes none of it; {@link
 *     Long#MAX_VALUE} without such a limit, and zero if some of it is deleted already
 * @param hasSizeLimit whether {@code retention.bytes} may delete it earlier
 */
public record InputRetention(long retainedUntilMillis, boolean hasSizeLimit) {
  private static final long PRECISION_MILLIS = 1000;

  InputRetention mergeRetention(InputRetention other) {
    return new InputRetention(
        Math.min(retainedUntilMillis, other.retainedUntilMillis),
        hasSizeLimit || other.hasSizeLimit);
  }

  /**
   * Kafka deletes segments in order, each once its newest timestamp has expired. So a record lasts
   * at least as long as any earlier one, and this searches the latest time that every partition has
   * reached by its needed offset.
   */
  static InputRetention findRetention(
      AdminSession session, TopicDescription topic, List<Long> neededOffsets, long nowMillis)
      throws TopicException {
    Config config = session.describeConfig();
    boolean deletesRecords = config.get("cleanup.policy").value().contains("delete");
    long retentionMillis = deletesRecords ? Long.parseLong(config.get("retention.ms").value()) : -1;
    boolean hasSizeLimit =
        deletesRecords && Long.parseLong(config.get("retention.bytes").value()) >= 0;
    List<Long> firstOffsets = session.listOffsets(topic, OffsetSpec.earliest());
    if (IntStream.range(0, neededOffsets.size())
        .anyMatch(partition -> neededOffsets.get(partition) < firstOffsets.get(partition))) {
      return new InputRetention(0, hasSizeLimit);
    }
    if (retentionMillis < 0 || retentionMillis > Long.MAX_VALUE - nowMillis) {
      return new InputRetention(Long.MAX_VALUE, hasSizeLimit);
    }
    List<Long> endOffsets = session.listOffsets(topic, OffsetSpec.latest());
    long reachedMillis = Math.max(0, nowMillis - retentionMillis);
    for (long limitMillis = nowMillis; limitMillis - reachedMillis > PRECISION_MILLIS; ) {
      long middleMillis = reachedMillis + (limitMillis - reachedMillis) / 2;
      List<Long> offsets = session.listOffsets(topic, OffsetSpec.forTimestamp(middleMillis));
      boolean isReached =
          IntStream.range(0, neededOffsets.size())
              .allMatch(
                  partition ->
                      neededOffsets.get(partition)
                          >= (offsets.get(partition) < 0 ? endOffsets : offsets).get(partition));
      if (isReached) {
        reachedMillis = middleMillis;
      } else {
        limitMillis = middleMillis;
      }
    }
    return new InputRetention(reachedMillis + retentionMillis, hasSizeLimit);
  }
}
