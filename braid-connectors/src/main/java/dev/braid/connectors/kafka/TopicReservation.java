package dev.braid.connectors.kafka;

import dev.braid.connectors.kafka.claim.ReservationIds;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import java.time.Duration;
import java.util.List;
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
    if (!isUncontended && hasOtherHolder()) {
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

  private boolean hasOtherHolder() throws TopicException {
    return session.listUnusedTransactionalIds().stream().anyMatch(ids::isOtherHolderId);
  }
}
