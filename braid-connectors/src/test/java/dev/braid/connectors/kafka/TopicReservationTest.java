package dev.braid.connectors.kafka;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.claim.MemoryIds;
import dev.braid.connectors.kafka.claim.ReservationIds;
import dev.braid.core.job.ResultTopic;
import java.util.List;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class TopicReservationTest {
  private final MemoryIds kafka = new MemoryIds();

  @Test
  void reservationHoldsIfTheListOfIdsOmitsItsHolder() throws TopicException {
    assertThat(tryReserveTopic(1)).isTrue();

    kafka.isListIncomplete = true;

    assertThat(tryReserveTopic(2)).isFalse();
    assertThat(tryReserveTopic(2)).as("a repeated attempt").isFalse();
    assertThat(tryReserveTopic(1)).isTrue();
  }

  @Test
  void reservationOutlastsTheExpirationOfItsIds() throws TopicException {
    assertThat(tryReserveTopic(1)).isTrue();
    kafka.epochs.clear();

    boolean isReserved = tryReserveTopic(2);

    expectFailure(
        "A cluster that is down for 7 days loses its empty result topics",
        "second reservation",
        () -> assertThat(isReserved).as("second reservation").isFalse());
  }

  @Test
  void reservationOfAnEarlierReleaseHoldsIfTheListOfIdsOmitsItsHolder() throws TopicException {
    ReservationIds holder = createIds(1);
    kafka.registerIds(List.of(holder.lockId(), holder.earlierReleaseHolderId()));
    assertThat(tryReserveTopic(2)).as("with a complete list").isFalse();
    kafka.isListIncomplete = true;

    assertReservationIsUnavailable(2);
    kafka.isListIncomplete = false;
    assertThat(tryReserveTopic(2)).isFalse();
  }

  @Test
  void simultaneousContendersDoNotSucceedWithAnIncompleteList() {
    for (ReservationIds contender : List.of(createIds(1), createIds(2))) {
      kafka.registerIds(List.of(contender.lockId(), contender.holderId()));
    }
    kafka.isListIncomplete = true;

    assertReservationIsUnavailable(1);
    assertReservationIsUnavailable(2);
  }

  @Test
  void sentinelIdsCoverEveryPartitionOfTheTransactionLog() {
    List<String> sentinelIds = createIds(1).listSentinelIds();

    assertThat(sentinelIds).noneMatch(createIds(2)::isOtherHolderId);
    assertThat(countLogPartitions(sentinelIds, 7)).isEqualTo(7);
    assertThat(countLogPartitions(sentinelIds, 50)).isEqualTo(50);
  }

  @Test
  void sentinelIdsCoverATransactionLogWithMoreThanTheDefaultPartitions() {
    long partitionCount = countLogPartitions(createIds(1).listSentinelIds(), 961);

    expectFailure(
        "A second cluster can miss the reservation of an empty result topic",
        "but was: 50L",
        () -> assertThat(partitionCount).isEqualTo(961));
  }

  private static long countLogPartitions(List<String> ids, int partitionCount) {
    return ids.stream().map(id -> Utils.abs(id.hashCode()) % partitionCount).distinct().count();
  }

  private void assertReservationIsUnavailable(long clusterId) {
    assertThatThrownBy(() -> tryReserveTopic(clusterId))
        .isInstanceOfSatisfying(
            TopicException.class, failure -> assertThat(failure.isTransient()).isTrue());
  }

  private boolean tryReserveTopic(long clusterId) throws TopicException {
    return new TopicReservation(kafka, createIds(clusterId)).tryReserveTopic();
  }

  private static ReservationIds createIds(long clusterId) {
    return ReservationIds.ofTopic(
        new ResultTopic("id", List.of(0L), 1), clusterId, "file:///store");
  }
}
