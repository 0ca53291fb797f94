package dev.braid.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.SinkPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TopicReservationIT extends SingleBrokerTestBase {
  private final String topic = KafkaFixture.generateTopicName();
  private final SinkPlan sink = fixture.createSinkPlan(topic);
  private ResultTopic result;

  @BeforeEach
  void createTopic() throws Exception {
    fixture.kafka.createTopic(topic, 2);
    result = fixture.prepareResultTopic(topic, 2, 1);
  }

  @Test
  void reservesAResultTopicForOneCluster() throws Exception {
    TopicAdministrator copy = new TopicAdministrator(List.of(), "file:///copy");
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(tryReserveTopic(1)).isTrue();
      assertThat(tryReserveTopic(2)).isFalse();
      assertThat(copy.tryReserveResultTopic(sink, result, 1)).isFalse();
    }
    assertThat(fixture.administrator.listEndOffsets(sink))
        .as("the reservation, and the markers of the owner's second attempt")
        .containsExactly(2L, 1L);
    assertThat(fixture.consumeValues(topic, 0)).isEmpty();
  }

  @Test
  void exactlyOneOfSeveralConcurrentClustersSucceeds() throws Exception {
    assertThat(reserveConcurrently(1, 2, 3, 4)).containsOnlyOnce(true);
  }

  @Test
  void concurrentAttemptsOfOneClusterSucceed() throws Exception {
    assertThat(reserveConcurrently(1, 1)).containsExactly(true, true);
  }

  @Test
  void completesAReservationThatWasInterruptedAfterItsRegistration() throws Exception {
    registerId("-1-" + Integer.toHexString(fixture.administrator.getStorage().hashCode()));

    assertThat(tryReserveTopic(1)).isTrue();
    assertThat(tryReserveTopic(2)).isFalse();
  }

  /** Only the end offset remains, which Kafka keeps after transactional ids and records expire. */
  @Test
  void reservationOutlastsItsMarker() throws Exception {
    assertThat(tryReserveTopic(1)).isTrue();
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(1)))
        .all()
        .get();

    assertThat(tryReserveTopic(2)).isFalse();
    assertThat(fixture.prepareResultTopic(topic, 2, 1).startOffsets()).containsExactly(1L, 0L);
  }

  @Test
  void ownerCanResubmitUntilItsSinkHasWrittenARow() throws Exception {
    assertThat(tryReserveTopic(1)).isTrue();
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 2, 1), 0);
    KafkaFixture.waitForResult(writer::initialize);

    assertThat(fixture.prepareResultTopic(topic, 2, 1).startOffsets()).containsExactly(0L, 0L);
    assertThat(tryReserveTopic(1)).isTrue();

    KafkaFixture.waitForResult(writer::initialize);
    KafkaFixture.commitValues(writer, 0, List.of("row"));

    assertThat(fixture.prepareResultTopic(topic, 2, 1).startOffsets()).containsExactly(6L, 2L);
    assertThat(tryReserveTopic(1)).isFalse();
  }

  @Test
  void reservationOfAnEarlierReleaseHoldsAndGetsAMarker() throws Exception {
    registerId("");
    assertThat(tryReserveTopic(2)).isFalse();

    fixture.administrator.reserveStoredResultTopic(sink, result, 1);
    fixture.administrator.reserveStoredResultTopic(sink, result, 1);

    assertThat(fixture.administrator.listEndOffsets(sink)).containsExactly(1L, 0L);
    assertThat(tryReserveTopic(1)).isTrue();
    assertThat(tryReserveTopic(2)).isFalse();
  }

  /** The earlier release has found the topic empty before, and now runs its own protocol. */
  @Test
  void earlierReleaseFindsTheLockAndItsHolder() throws Exception {
    assertThat(tryReserveTopic(1)).isTrue();

    try (TransactionalIds ids = fixture.administrator.openTransactionalIds(sink)) {
      assertThat(ids.tryCreateTransactionalId(formatLockId())).isFalse();
    }
    assertThat(fixture.admin.listTransactions().all().get())
        .anyMatch(
            listing ->
                listing.state() == TransactionState.EMPTY
                    && listing.transactionalId().startsWith(formatLockId() + "-"));
    assertThat(tryReserveTopic(1)).isTrue();
  }

  @Test
  void markerYieldsToALockThatAnEarlierReleaseHasCreatedMeanwhile() throws Exception {
    appendMarker();
    registerId("");

    assertThat(tryReserveTopic(1)).isFalse();
  }

  /** The first attempt has ended before the lock's confirmation, as after a lost response. */
  @Test
  void completesAReservationThatWasInterruptedAfterCreatingTheLock() throws Exception {
    appendMarker();
    fixture
        .admin
        .fenceProducers(List.of(formatLockId()), new FenceProducersOptions().timeoutMs(30_000))
        .all()
        .get();

    assertThat(tryReserveTopic(1)).isTrue();
  }

  private void appendMarker() throws TopicException {
    TopicReservation reservation =
        new TopicReservation(
            KafkaSettings.PLAINTEXT,
            new TopicReference(
                sink.bootstrapServers(),
                topic,
                Uuid.fromString(result.topicId()),
                result.clusterId()));
    reservation.appendMarker(reservation.formatOwnerId(1, fixture.administrator.getStorage()));
  }

  private String formatLockId() {
    return "braid-reservation-" + result.topicId();
  }

  /** Uses the request and the timeout of the earlier releases. */
  private void registerId(String suffix) throws Exception {
    try (TransactionalIds ids = fixture.administrator.openTransactionalIds(sink)) {
      ids.registerIds(List.of(formatLockId() + suffix));
    }
  }

  private List<Boolean> reserveConcurrently(long... clusterIds) throws Exception {
    List<FutureTask<Boolean>> attempts = new ArrayList<>();
    for (long clusterId : clusterIds) {
      attempts.add(new FutureTask<>(() -> tryReserveTopic(clusterId)));
    }
    attempts.forEach(attempt -> new Thread(attempt).start());
    List<Boolean> outcomes = new ArrayList<>();
    for (FutureTask<Boolean> attempt : attempts) {
      outcomes.add(attempt.get());
    }
    return outcomes;
  }

  private boolean tryReserveTopic(long clusterId) throws TopicException {
    return fixture.administrator.tryReserveResultTopic(sink, result, clusterId);
  }
}
