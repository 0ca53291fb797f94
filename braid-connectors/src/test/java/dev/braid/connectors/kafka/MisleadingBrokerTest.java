package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.fetch.FetchBudget;
import dev.braid.connectors.kafka.fetch.FetchScheduler;
import dev.braid.connectors.kafka.fetch.KafkaInputPartition;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.InputPartition;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Brokers that answer, but have stale metadata or belong to another cluster. */
class MisleadingBrokerTest {
  @AutoClose private final ClientThread thread = ClientThread.startThread(Map.of());

  @Test
  void brokerOfAnotherClusterNeitherDeniesNorDescribesTheTopic() throws Exception {
    try (FakeBroker broker = new FakeBroker(0);
        FakeBroker unreachable = new FakeBroker(1)) {
      unreachable.setResponse(
          ApiKeys.API_VERSIONS,
          () -> {
            throw new IOException("unreachable");
          });
      String servers =
          ClientThread.formatAddress(broker.node)
              + ","
              + ClientThread.formatAddress(unreachable.node);
      TopicClient client =
          TopicClient.createClient(
              thread, new TopicReference(servers, FakeBroker.TOPIC, FakeBroker.TOPIC_ID));
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);

      broker.clusterId = "other-cluster";
      broker.topicId = new Uuid(2, 2);
      thread.execute(client.metadata()::invalidateSettings);

      assertThatThrownBy(() -> waitForResult(openFirstPartition(client)::requestOffsets))
          .isInstanceOf(RetriableException.class);
      assertThatThrownBy(
              () -> thread.submitOperation(client.metadata()::requestSettings).get(60, SECONDS))
          .hasCauseInstanceOf(RetriableException.class);
    }
  }

  @Test
  void otherClusterAtAllBootstrapServersDeniesTheTopicUntilItsOwnReturns() throws Exception {
    try (FakeBroker broker = new FakeBroker(0)) {
      TopicClient client = broker.createClient(thread);
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);

      broker.clusterId = "other-cluster";
      broker.topicId = new Uuid(2, 2);
      thread.execute(client.metadata()::invalidateSettings);

      InputPartition input = openFirstPartition(client);
      assertThat(
              KafkaFixture.waitForPermanentFailure(() -> retryUntilResult(input::requestOffsets)))
          .hasMessageContaining("it is now cluster other-cluster");
      assertThatThrownBy(
              () -> thread.submitOperation(client.metadata()::requestSettings).get(60, SECONDS))
          .hasMessageContaining("belongs to Kafka cluster other-cluster");

      broker.topicId = FakeBroker.TOPIC_ID;
      broker.clusterId = FakeBroker.CLUSTER_ID;
      waitUntil(
          () ->
              thread
                  .submitOperation(client.metadata()::refreshLeadersAndSettings)
                  .handle((settings, failure) -> failure == null)
                  .get());
    }
  }

  @Test
  void partitionThatOnlyAnotherBrokerKnowsIsCounted() throws Exception {
    try (FakeBroker stale = new FakeBroker(0);
        FakeBroker current = new FakeBroker(1)) {
      InputPartition input = openPartitionOfTwoBrokers(stale, current);

      current.partitionCount = 2;

      waitUntil(() -> retryUntilResult(input::requestOffsets).partitionCount() == 2);
    }
  }

  @Test
  void partitionThatOnlyAnUnreachableBrokerKnowsIsCounted() throws Exception {
    try (FakeBroker stale = new FakeBroker(0);
        FakeBroker current = new FakeBroker(1)) {
      current.setResponse(
          ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
          () -> {
            throw new IOException("unreachable");
          });
      current.setResponse(
          ApiKeys.METADATA,
          () -> {
            throw new IOException("unreachable");
          });
      InputPartition input = openPartitionOfTwoBrokers(stale, current);

      current.partitionCount = 2;

      int partitionCount = retryUntilResult(input::requestOffsets).partitionCount();
      expectFailure(
          "An added partition is missed while only brokers with stale metadata answer",
          "partition count",
          () -> assertThat(partitionCount).as("partition count").isEqualTo(2));
    }
  }

  @Test
  void slowBrokerGetsOneRequestForAddedPartitionsAtATime() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker slow = new FakeBroker(1)) {
      AtomicInteger requestCount = new AtomicInteger();
      slow.setResponse(
          ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
          () -> {
            requestCount.incrementAndGet();
            new CountDownLatch(1).await();
            throw new IOException("closed");
          });
      leader.liveBrokers.add(slow.node);
      TopicClient client = leader.createClient(thread);
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);

      thread
          .submitOperation(
              () ->
                  Futures.collectResults(
                      Stream.generate(() -> client.metadata().requestPartitionCount(0))
                          .limit(20)
                          .toList()))
          .get(60, SECONDS);

      waitUntil(() -> requestCount.get() > 0);
      assertThat(requestCount).hasValue(1);
    }
  }

  private InputPartition openPartitionOfTwoBrokers(FakeBroker stale, FakeBroker current)
      throws Exception {
    stale.liveBrokers.add(current.node);
    current.liveBrokers.add(stale.node);
    ListOffsetsTopicResponse offsets =
        new ListOffsetsTopicResponse()
            .setName(FakeBroker.TOPIC)
            .setPartitions(List.of(new ListOffsetsPartitionResponse().setOffset(0)));
    stale.setResponse(
        ApiKeys.LIST_OFFSETS, () -> new ListOffsetsResponseData().setTopics(List.of(offsets)));
    InputPartition input = openFirstPartition(stale.createClient(thread));
    assertThat(retryUntilResult(input::requestOffsets).partitionCount()).isEqualTo(1);
    return input;
  }

  private InputPartition openFirstPartition(TopicClient client) {
    FetchBudget budget = new FetchBudget(new MemoryPool(KafkaFixture.FETCH_BUDGET_BYTES));
    return new KafkaInputPartition(client, 0, new FetchScheduler(thread, budget), 1, Runnable::run);
  }
}
