package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.claim.ReservationIds;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;

/**
 * Reserves a result topic. Each contender registers the lock, then its holder id, and then looks
 * for other holders, so at most one succeeds, and an interrupted attempt can be repeated. See
 * journal/bugs/lost-response-refuses-submission.md.
 */
record TopicReservation(TransactionalIds session, ReservationIds ids) {
  /** The time that the lock's first registrant gets for its holder id, so that not both lose. */
  private static final Duration HOLDER_TIMEOUT = Duration.ofSeconds(2);

  /** Limits the registrations that share one request timeout. */
  private static final int REGISTRATION_BATCH_SIZE = 32;

  /** Returns false if another cluster has reserved the topic. */
  boolean tryReserveTopic() throws TopicException {
    if (session.hasTransactionalId(ids.earlierReleaseHolderId())) {
      return true;
    }
    // This is read first, so that a concurrent attempt of the same cluster causes no refusal.
    boolean isDecided = session.hasTransactionalId(ids.formatDecisionId());
    if (!session.hasTransactionalId(ids.holderId())) {
      if (isDecided) {
        return false;
      }
      if (!session.tryCreateTransactionalId(ids.lockId()) && waitForOtherHolder()) {
        return false;
      }
      session.registerIds(List.of(ids.holderId()));
    }
    ProducerIdAndEpoch lock = session.describeIds(List.of(ids.lockId())).get(ids.lockId());
    boolean isUncontended = lock != null && lock.epoch == 0;
    if (!isUncontended && (hasOtherHolder() || hasOtherHolderInCompleteList())) {
      return false;
    }
    session.registerIds(List.of(ids.formatDecisionId()));
    return true;
  }

  private boolean waitForOtherHolder() throws TopicException {
    if (hasOtherHolder()) {
      return true;
    }
    Utils.sleep(HOLDER_TIMEOUT.toMillis());
    return hasOtherHolder();
  }

  /**
   * Kafka's list silently omits a transaction log partition that changes its leader. A broker that
   * lists a sentinel id also lists all earlier ids of that partition, and the sentinel ids are
   * registered after the holder id. So a list with all of them has every earlier holder.
   */
  private boolean hasOtherHolderInCompleteList() throws TopicException {
    List<String> sentinelIds = ids.listSentinelIds();
    Set<String> existingIds = session.describeIds(sentinelIds).keySet();
    List<String> missingIds = sentinelIds.stream().filter(id -> !existingIds.contains(id)).toList();
    for (int index = 0; index < missingIds.size(); index += REGISTRATION_BATCH_SIZE) {
      session.registerIds(
          missingIds.subList(index, Math.min(index + REGISTRATION_BATCH_SIZE, missingIds.size())));
    }
    Set<String> listedIds = Set.copyOf(session.listUnusedTransactionalIds());
    if (!listedIds.containsAll(sentinelIds)) {
      throw new TopicException(
          "Cannot verify the reservation %s, because Kafka's list of transactional ids is incomplete; repeat the request"
              .formatted(ids.lockId()),
          /* isTransient= */ true,
          null);
    }
    return listedIds.stream().anyMatch(ids::isOtherHolderId);
  }

  private boolean hasOtherHolder() throws TopicException {
    return session.listUnusedTransactionalIds().stream().anyMatch(ids::isOtherHolderId);
  }
}
