package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.connectors.kafka.claim.ClaimIds;
import dev.braid.connectors.kafka.claim.ClaimProtocol;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.TopicClaim;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class ClaimHolderIT extends SingleBrokerTestBase {
  @Test
  void otherClustersSeeAnAcquiredClaimBeforeItsFirstRow() throws Exception {
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), 1, 1);
    ClaimIds ids = ClaimIds.ofSink(job, 0);
    try (TransactionalIds kafka =
        fixture.administrator.openTransactionalIds(job.plan().sinks().get(0))) {
      kafka.registerIds(List.of(ids.formatLockId(1)));
      ResultWriter writer = fixture.openWriter(job, () -> new TopicClaim(1, TopicClaim.State.HELD));

      KafkaFixture.waitForResult(writer::initialize);

      assertThat(new ClaimProtocol(kafka).findLastHeldGeneration(ids, 0)).isOne();
    }
  }

  @Test
  void previousHolderWritesNoRowAfterTheLockAndTheFence() throws Exception {
    String topic = KafkaFixture.generateTopicName();
    JobTopology job = fixture.createResultJob(topic, 2, 2);
    List<ResultWriter> writers = List.of(fixture.openWriter(job, 0), fixture.openWriter(job, 1));
    for (int index = 0; index < writers.size(); index++) {
      KafkaFixture.waitForResult(writers.get(index)::initialize);
      commitValues(writers.get(index), index, List.of("before"));
    }
    try (TransactionalIds kafka =
        fixture.administrator.openTransactionalIds(job.plan().sinks().get(0))) {
      kafka.registerIds(List.of(ClaimIds.ofSink(job, 0).formatLockId(1)));
    }

    fixture.administrator.fenceSinkProducers(job, 0);

    for (int partition : List.of(0, 1)) {
      assertThatThrownBy(() -> commitValues(writers.get(partition), partition, List.of("after")))
          .isInstanceOf(KafkaException.class);
      assertThat(fixture.consumeValues(topic, partition)).containsExactly("before");
    }
  }

  /** The copy precedes a repair that has replaced the result topic. */
  @Test
  void copyWithAnEarlierTopicIdFencesThePreviousHolder() throws Exception {
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), 1, 1);
    ResultTopic earlierTopic = new ResultTopic(Uuid.randomUuid().toString(), List.of(0L), 1);
    JobTopology copy = job.withRepairs(job.input().topicId(), List.of(earlierTopic), job.repairs());
    ResultWriter writer = fixture.openWriter(job, 0);
    KafkaFixture.retryUntilResult(writer::initialize);
    String id = ResultWriterIT.formatTransactionalId(job);
    int initialEpoch = readProducerEpoch(id);

    fixture.administrator.fenceSinkProducers(copy, 0);
    int epochAfterCopy = readProducerEpoch(id);
    fixture.administrator.fenceSinkProducers(job, 0);

    assertThat(readProducerEpoch(id)).isGreaterThan(epochAfterCopy);
    assertThat(epochAfterCopy).as("producer epoch").isGreaterThan(initialEpoch);
  }

  private static int readProducerEpoch(String id) throws Exception {
    return fixture.admin.describeTransactions(List.of(id)).description(id).get().producerEpoch();
  }

  @Test
  void fenceDoesNotWaitForADeletedTopic() throws Exception {
    String topic = KafkaFixture.generateTopicName();
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    fixture.admin.deleteTopics(List.of(topic)).all().get();

    assertThatCode(() -> fixture.administrator.fenceSinkProducers(job, 0))
        .doesNotThrowAnyException();
  }

  /** A holder registers five ids for each sink, so this is one renewal for eight sinks. */
  @Test
  void registersManyIdsWithinTheRequestTimeout() throws Exception {
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), 1, 1);
    List<String> ids =
        IntStream.range(0, 40).mapToObj(ClaimIds.ofSink(job, 0)::formatHolderId).toList();
    try (TransactionalIds kafka =
        fixture.administrator.openTransactionalIds(job.plan().sinks().get(0))) {
      assertThat(kafka.describeIds(ids)).isEmpty();

      kafka.registerIds(ids);

      assertThat(kafka.describeIds(ids)).containsOnlyKeys(ids);
    }
  }
}
