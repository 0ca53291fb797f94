package dev.braid.connectors.kafka.claim;

import dev.braid.core.job.ResultTopic;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The transactional ids that reserve a result topic without records for one cluster. See
 * journal/job-life-cycle.md.
 *
 * @param lockId its first registration decides who gets the topic
 * @param holderId records the winner. It names the store too, since a copy has the same cluster id.
 */
public record ReservationIds(String lockId, String holderId, String earlierReleaseHolderId) {
  /** The multiplier of {@link String#hashCode}. */
  private static final int HASH_RADIX = 31;

  /** Kafka's default partition count of its transaction log. Each id costs two round trips. */
  private static final int SENTINEL_COUNT = 50;

  public static ReservationIds ofTopic(ResultTopic topic, long clusterId, String storage) {
    String lockId = "braid-reservation-" + topic.topicId();
    String clusterHolderId = lockId + "-" + Long.toHexString(clusterId);
    return new ReservationIds(
        lockId, clusterHolderId + "-" + Integer.toHexString(storage.hashCode()), clusterHolderId);
  }

  /**
   * Returns the id that the winner registers last. Finding it needs no list of ids, which can be
   * incomplete.
   */
  public String formatDecisionId() {
    return lockId + ".decided";
  }

  /**
   * Returns this holder's ids with consecutive hash codes. Kafka assigns an id by its hash code, so
   * they cover a transaction log of up to {@link #SENTINEL_COUNT} partitions.
   */
  public List<String> listSentinelIds() {
    return IntStream.range(0, SENTINEL_COUNT)
        .mapToObj(
            index ->
                "braid-sentinel-%s-%c%c"
                    .formatted(holderId, 'A' + index / HASH_RADIX, 'A' + index % HASH_RADIX))
        .toList();
  }

  /** Returns whether {@code transactionalId} is the holder id of another cluster. */
  public boolean isOtherHolderId(String transactionalId) {
    return transactionalId.startsWith(lockId + "-") && !transactionalId.equals(holderId);
  }
}
