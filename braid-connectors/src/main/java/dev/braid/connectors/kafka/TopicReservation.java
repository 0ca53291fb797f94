package dev.braid.connectors.kafka;

import static java.util.stream.Collectors.toMap;

import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.result.ReservationMarker;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.utils.Utils;

/** Blocking requests about the {@link ReservationMarker} of one result topic. */
record TopicReservation(KafkaSettings settings, TopicReference topic) {
  /** Concurrent submissions to one cluster share a transactional id, and can fence each other. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  private static final long RETRY_DELAY_MILLIS = 300;
  private static final long CONFIRMATION_DELAY_MILLIS = 2000;

  /**
   * Returns whether the topic, whose partitions have {@code endOffsets}, has never had a record.
   */
  boolean isUnused(List<Long> endOffsets) throws TopicException {
    List<Integer> partitions =
        IntStream.range(0, endOffsets.size())
            .filter(partition -> endOffsets.get(partition) > 0)
            .boxed()
            .toList();
    // Only a topic with a reservation's marker has had sink tasks that write markers without rows.
    return partitions.isEmpty()
        || (runRequest(ReservationMarker::findProducerId).isPresent()
            && (partitions.size() == 1
                || runRequest(marker -> marker.checkOnlyMarkers(partitions))));
  }

  /** Returns the transactional id with which releases up to 0.4.1 reserved the topic. */
  String formatEarlierLockId() {
    return "braid-reservation-" + topic.id();
  }

  /** The id names the store too, because a copy of the store has the same {@code clusterId}. */
  String formatOwnerId(long clusterId, String storage) {
    return "%s-%x-%x".formatted(formatEarlierLockId(), clusterId, storage.hashCode());
  }

  boolean isOwnedBy(String ownerId) throws TopicException {
    return runRequest(marker -> marker.checkOwner(ownerId));
  }

  /**
   * Excludes a simultaneous submission to a release up to 0.4.1, which has already found the topic
   * empty and reads no marker. Only the marker's owner may call this.
   */
  boolean tryAcquireEarlierLock(TransactionalIds ids, String ownerId) throws TopicException {
    if (ids.hasTransactionalId(formatConfirmationId(ownerId))) {
      return true;
    }
    // Release 0.4 yields to the lock's creator only if it finds such an id.
    ids.registerIds(List.of(ownerId + "-holder"));
    if (runRequest(marker -> marker.tryCreateLock(formatEarlierLockId()))) {
      confirmEarlierLock(ids, ownerId);
      return true;
    }
    // A concurrent submission to the same cluster may have created the lock.
    Utils.sleep(CONFIRMATION_DELAY_MILLIS);
    return ids.hasTransactionalId(formatConfirmationId(ownerId));
  }

  /** Records that the lock belongs to the cluster of {@code ownerId}. */
  void confirmEarlierLock(TransactionalIds ids, String ownerId) throws TopicException {
    ids.registerIds(List.of(formatConfirmationId(ownerId)));
  }

  void appendMarker(String ownerId) throws TopicException {
    appendMarkers(ownerId, List.of(0L));
  }

  /** Appends a marker to the first partitions, which have {@code endOffsets}. */
  void appendMarkers(String transactionalId, List<Long> endOffsets) throws TopicException {
    Map<Integer, Long> offsetsByPartition =
        IntStream.range(0, endOffsets.size())
            .boxed()
            .collect(toMap(partition -> partition, endOffsets::get));
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        runRequest(marker -> marker.appendMarkers(transactionalId, offsetsByPartition));
        return;
      } catch (TopicException failure) {
        boolean hasTimedOut = failure.getCause() instanceof RetriableException;
        if (!failure.isTransient() || hasTimedOut || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Utils.sleep(RETRY_DELAY_MILLIS);
      }
    }
  }

  static boolean isEmpty(List<Long> endOffsets) {
    return endOffsets.stream().allMatch(offset -> offset == 0);
  }

  private static String formatConfirmationId(String ownerId) {
    return ownerId + "-confirmed";
  }

  private <T> T runRequest(Function<ReservationMarker, CompletableFuture<T>> request)
      throws TopicException {
    try (ClientThread thread = ClientThread.startThread(settings.getProperties())) {
      ReservationMarker marker = new ReservationMarker(TopicClient.createClient(thread, topic));
      return thread.submitOperation(() -> request.apply(marker)).get();
    } catch (ExecutionException failure) {
      throw translateFailure(Objects.requireNonNull(failure.getCause()));
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw translateFailure(interrupted);
    }
  }

  private TopicException translateFailure(Throwable cause) {
    return new TopicException(
        "Cannot reserve result %s at bootstrap_servers '%s': %s"
            .formatted(topic, topic.bootstrapServers(), cause.getMessage()),
        /* isTransient= */ !(cause instanceof AuthorizationException
            || cause instanceof AuthenticationException),
        cause);
  }
}
