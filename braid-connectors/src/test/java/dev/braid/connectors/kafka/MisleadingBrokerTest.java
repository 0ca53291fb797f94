package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.fetch.FetchBudget;
import dev.braid.connectors.kafka.fetch.FetchScheduler;
import dev.braid.connectors.kafka.fetch.KafkaInputPartition;
import dev.braid.connectors.kafka.topic.BrokerSupport;
import dev.braid.connectors.kafka.topic.PartitionCountCheck;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.DescribeQuorumResponseData;
import org.apache.kafka.common.message.DescribeQuorumResponseData.ReplicaState;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers that answer, but have stale metadata or belong to another cluster. */
class MisleadingBrokerTest {
  @AutoClose private final ClientThread thread = ClientThread.startThread(Map.of());

  @Test
  void probeFailsTheRequestsToASilentBrokerOnceKafkaNoLongerListsIt() throws Exception {
    try (FakeBroker survivor = new FakeBroker(0);
        FakeBroker silent = new FakeBroker(1)) {
      survivor.liveBrokers.add(silent.node);
      TopicClient client = survivor.createClient(thread);
      thread.submitOperation(() -> client.metadata().refreshLeaders()).get(60, SECONDS);
      silent.resumption = new CompletableFuture<>();
      CompletableFuture<?> request =
          thread.submitOperation(
              () ->
                  thread.sendRequest(
                      silent.node,
                      new ApiVersionsRequest.Builder(),
                      ApiVersionsResponse.class,
                      /* timeoutMillis= */ Integer.MAX_VALUE));

      survivor.liveBrokers.remove(silent.node);
      waitUntil(
          () -> {
            thread.submitOperation(client.metadata()::probeBrokers).get(60, SECONDS);
            return request.isDone();
          });

      assertThatThrownBy(request::join)
          .hasCauseInstanceOf(RetriableException.class)
          .hasMessageContaining("has left the cluster");
    }
  }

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

  /** A client cannot tell this case from that of the previous test. */
  @Test
  void rebuiltClusterIsRecognizedWhileOneBootstrapServerIsSilent() throws Exception {
    try (FakeBroker rebuilt = new FakeBroker(0);
        FakeBroker silent = new FakeBroker(1)) {
      silent.setResponse(
          ApiKeys.API_VERSIONS,
          () -> {
            throw new IOException("unreachable");
          });
      rebuilt.clusterId = "other-cluster";
      String servers =
          ClientThread.formatAddress(rebuilt.node) + "," + ClientThread.formatAddress(silent.node);
      InputPartition input =
          openFirstPartition(
              TopicClient.createClient(
                  thread,
                  new TopicReference(
                      servers, FakeBroker.TOPIC, FakeBroker.TOPIC_ID, FakeBroker.CLUSTER_ID)));

      Throwable failure = catchThrowable(() -> waitForResult(input::requestOffsets));

      expectFailure(
          "A job cannot adopt a rebuilt Kafka cluster while a bootstrap address is silent",
          "it is now cluster",
          () -> assertThat(failure).hasMessageContaining("it is now cluster other-cluster"));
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

  /** All known brokers answer, but a partition can be on a broker that none of them lists. */
  @Test
  void partitionCountIsNeverCurrentWithoutTheClusterPermission() throws Exception {
    try (FakeBroker stale = new FakeBroker(0);
        FakeBroker current = new FakeBroker(1)) {
      denyClusterPermission(stale);
      InputPartition input = openPartitionOfTwoBrokers(stale, current);

      waitUntil(
          () -> {
            var offsets = retryUntilResult(input::requestOffsets);
            assertThat(offsets.isPartitionCountCurrent()).isFalse();
            return offsets.isPartitionCountRefused();
          });

      stale.partitionCount = 2;
      setMetadataLag(stale, 0);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
      var offsets = retryUntilResult(input::requestOffsets);
      assertThat(offsets.partitionCount()).isEqualTo(2);
      assertThat(offsets.isPartitionCountRefused()).isFalse();
    }
  }

  @Test
  void partitionCountIsNotCurrentWhileABrokerIsSilentAndTheClusterPermissionIsMissing()
      throws Exception {
    try (FakeBroker stale = new FakeBroker(0);
        FakeBroker current = new FakeBroker(1)) {
      makeUnreachable(current);
      denyClusterPermission(stale);
      InputPartition input = openPartitionOfTwoBrokers(stale, current);

      current.partitionCount = 2;

      for (int attempt = 0; attempt < 5; attempt++) {
        assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isFalse();
      }
    }
  }

  /** The unapplied metadata record may add a partition on a broker that no other broker lists. */
  @Test
  void partitionCountIsNotCurrentOnceTheLeaderLacksOneMetadataRecord() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker other = new FakeBroker(1)) {
      setMetadataLag(leader, 0);
      InputPartition input = openPartitionOfTwoBrokers(leader, other);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());

      setMetadataLag(leader, 1);

      assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isFalse();
    }
  }

  @Test
  void controllerWithoutRecentFetchesOfAMajorityConfirmsNothing() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker other = new FakeBroker(1)) {
      setQuorum(leader, 0, 500);
      InputPartition input = openPartitionOfTwoBrokers(leader, other);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());

      setQuorum(leader, 0, 2000);

      assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isFalse();
    }
  }

  @Test
  void silentReplicaWithoutTheClusterPermissionFailsTheOffsetsAndNamesThePermission()
      throws Exception {
    try (FakeBroker leader = new FakeBroker(0)) {
      leader.followerIds = List.of(1);
      setEndOffset(leader, 7);
      denyClusterPermission(leader);
      InputPartition input = openFirstPartition(leader.createClient(thread));

      Exception failure = catchException(() -> waitForResult(input::requestOffsets));

      assertThat(failure).hasMessageContaining("Describe on the cluster");
      assertThat(input.classifyFailure(failure)).isEqualTo(InputStall.Cause.REFUSED);
      setMetadataLag(leader, 0);
      assertThat(retryUntilResult(input::requestOffsets).endOffset()).isEqualTo(7);
    }
  }

  @Test
  void partitionCountBesideASilentBrokerIsCurrentOnlyIfTheControllerConfirmsIt() throws Exception {
    try (FakeBroker stale = new FakeBroker(0);
        FakeBroker silent = new FakeBroker(1)) {
      makeUnreachable(silent);
      AtomicInteger answerCount = setMetadataLag(stale, 1);
      InputPartition input = openPartitionOfTwoBrokers(stale, silent);

      waitUntil(
          () -> {
            assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isFalse();
            return answerCount.get() > 1;
          });

      setMetadataLag(stale, 0);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
    }
  }

  @Test
  void anotherBrokerSuppliesTheHighWatermarkWhileTheLeaderForwardsNothing() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker other = new FakeBroker(1)) {
      leader.setResponse(ApiKeys.DESCRIBE_QUORUM, () -> new CompletableFuture<ApiMessage>().get());
      AtomicInteger answerCount = setMetadataLag(other, 1);
      InputPartition input = openPartitionOfTwoBrokers(leader, other);

      waitUntil(
          () -> {
            assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isFalse();
            return answerCount.get() > 1;
          });

      setMetadataLag(other, 0);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
    }
  }

  @Test
  void repeatedProbesUseOneBrokerUntilItFails() throws Exception {
    try (FakeBroker first = new FakeBroker(0);
        FakeBroker second = new FakeBroker(1)) {
      first.liveBrokers.add(second.node);
      second.liveBrokers.add(first.node);
      TopicClient client = first.createClient(thread);
      thread.submitOperation(() -> client.metadata().probeBrokers()).get();
      thread.submitOperation(() -> client.metadata().refreshLeaders()).get();

      assertThat(thread.submitOperation(() -> client.metadata().probeBrokers()).get())
          .isEqualTo(thread.submitOperation(() -> client.metadata().probeBrokers()).get());

      makeUnreachable(first);
      assertThat(thread.submitOperation(() -> client.metadata().probeBrokers()).get())
          .isEqualTo(second.node);
    }
  }

  @Test
  void soleInSyncReplicaIsConfirmedOnlyWhileItReachesTheController() throws Exception {
    try (FakeBroker leader = new FakeBroker(0)) {
      leader.followerIds = List.of(1);
      setEndOffset(leader, 7);
      InputPartition input = openFirstPartition(leader.createClient(thread));

      assertThatThrownBy(() -> KafkaFixture.waitForResult(input::requestOffsets))
          .hasMessageContaining("confirmed by too few replicas");

      setMetadataLag(leader, 0);
      assertThat(retryUntilResult(input::requestOffsets).endOffset()).isEqualTo(7);
    }
  }

  /** The leader forwards no request, as during the 30 s after the active controller's loss. */
  @Test
  void majorityOfBrokersConfirmsNoOffsetsWithoutTheController() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker silent = new FakeBroker(1);
        FakeBroker nonReplica = new FakeBroker(2)) {
      makeUnreachable(silent);
      leader.liveBrokers.addAll(List.of(silent.node, nonReplica.node));
      nonReplica.liveBrokers.addAll(List.of(leader.node, silent.node));
      leader.followerIds = List.of(1);
      nonReplica.followerIds = List.of(1);
      setEndOffset(leader, 7);
      InputPartition input = openFirstPartition(leader.createClient(thread));

      assertThatThrownBy(() -> waitForResult(input::requestOffsets))
          .hasMessageContaining("confirmed by too few replicas");

      setMetadataLag(leader, 0);
      assertThat(retryUntilResult(input::requestOffsets).endOffset()).isEqualTo(7);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
    }
  }

  @Test
  void majorityOfBrokersNeedsTheConfirmationOfADedicatedController() throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker silent = new FakeBroker(1);
        FakeBroker other = new FakeBroker(2)) {
      leader.liveBrokers.addAll(List.of(silent.node, other.node));
      silent.liveBrokers.addAll(List.of(leader.node, other.node));
      other.liveBrokers.addAll(List.of(leader.node, silent.node));
      setEndOffset(leader, 7);
      setMetadataLag(leader, 0);
      InputPartition input = openFirstPartition(leader.createClient(thread));
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());

      makeUnreachable(silent);
      AtomicInteger answerCount = setMetadataLag(leader, 1);
      waitUntil(() -> !retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
      assertThat(answerCount).hasPositiveValue();

      leader.followerIds = List.of(1);
      other.followerIds = List.of(1);
      assertThatThrownBy(() -> waitForResult(input::requestOffsets))
          .hasMessageContaining("confirmed by too few replicas");

      setMetadataLag(leader, 0);
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());
    }
  }

  /** Broker 1 has been elected. The client gets the answers of a controller's failover. */
  @Test
  void newClientRejectsALeaderThatIsIsolatedWithMostBrokers() throws Exception {
    try (FakeBroker deposed = new FakeBroker(0);
        FakeBroker stale = new FakeBroker(2)) {
      deposed.liveBrokers.add(stale.node);
      stale.liveBrokers.add(deposed.node);
      deposed.followerIds = List.of(1);
      stale.followerIds = List.of(1);
      setEndOffset(deposed, 7);
      InputPartition input = openFirstPartition(deposed.createClient(thread));

      Throwable failure = catchThrowable(() -> waitForResult(input::requestOffsets));

      assertThat(failure).hasMessageContaining("confirmed by too few replicas");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partitionCountIsCurrentWhileBrokersAreSlow(boolean isOtherBrokerSilent) throws Exception {
    try (FakeBroker leader = new FakeBroker(0);
        FakeBroker other = new FakeBroker(1)) {
      InputPartition input = openPartitionOfTwoBrokers(leader, other);
      setMetadataLag(leader, 0);
      if (isOtherBrokerSilent) {
        makeUnreachable(other);
      }
      waitUntil(() -> retryUntilResult(input::requestOffsets).isPartitionCountCurrent());

      leader.responseDelayMillis = 550;
      other.responseDelayMillis = 550;

      assertThat(retryUntilResult(input::requestOffsets).isPartitionCountCurrent()).isTrue();
    }
  }

  @Test
  void slowBrokerGetsOneRequestForAddedPartitionsAtATime() throws Exception {
    try (FakeBroker leader = new FakeBroker(0)) {
      AtomicInteger requestCount = new AtomicInteger();
      leader.setResponse(
          ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
          () -> {
            requestCount.incrementAndGet();
            new CountDownLatch(1).await();
            throw new IOException("closed");
          });
      setMetadataLag(leader, 0);
      TopicClient client = leader.createClient(thread);
      PartitionCountCheck check = new PartitionCountCheck(thread, client.metadata());
      thread.submitOperation(client.metadata()::refreshLeadersAndSettings).get(60, SECONDS);

      thread
          .submitOperation(
              () ->
                  Futures.collectResults(
                      Stream.generate(() -> check.waitForCheck(check.startCheck(0)))
                          .limit(20)
                          .toList()))
          .get(60, SECONDS);

      waitUntil(() -> requestCount.get() > 0);
      assertThat(requestCount).hasValue(1);
    }
  }

  @Test
  void leaderWithoutDescribeTopicPartitionsIsReportedAsUnsupported() throws Exception {
    try (FakeBroker leader = new FakeBroker(0)) {
      leader.removeApi(ApiKeys.DESCRIBE_TOPIC_PARTITIONS);
      setEndOffset(leader, 7);
      InputPartition input = openFirstPartition(leader.createClient(thread));

      assertThatThrownBy(() -> waitForResult(input::requestOffsets))
          .hasMessageContaining("in KRaft mode");
    }
  }

  @Test
  void brokersAreUnsupportedOnlyIfOneLacksTheRequestAndNoneAnswersIt() throws Exception {
    try (FakeBroker unsupported = new FakeBroker(0);
        FakeBroker supported = new FakeBroker(1);
        FakeBroker unreachable = new FakeBroker(2)) {
      unsupported.removeApi(ApiKeys.DESCRIBE_TOPIC_PARTITIONS);
      makeUnreachable(unreachable);
      TopicReference topic = supported.createClient(thread).getTopic();

      assertThat(
              BrokerSupport.isUnsupported(
                  Map.of(), topic, List.of(unsupported.node, unreachable.node)))
          .isTrue();
      assertThat(
              BrokerSupport.isUnsupported(
                  Map.of(), topic, List.of(unsupported.node, supported.node)))
          .isFalse();
      assertThat(BrokerSupport.isUnsupported(Map.of(), topic, List.of(unreachable.node))).isFalse();
      assertThat(BrokerSupport.isUnsupported(Map.of(), topic, List.of())).isFalse();
    }
  }

  private InputPartition openPartitionOfTwoBrokers(FakeBroker stale, FakeBroker current)
      throws Exception {
    stale.liveBrokers.add(current.node);
    current.liveBrokers.add(stale.node);
    setEndOffset(stale, 0);
    InputPartition input = openFirstPartition(stale.createClient(thread));
    assertThat(retryUntilResult(input::requestOffsets).partitionCount()).isEqualTo(1);
    return input;
  }

  private static void setEndOffset(FakeBroker broker, long offset) {
    ListOffsetsTopicResponse offsets =
        new ListOffsetsTopicResponse()
            .setName(FakeBroker.TOPIC)
            .setPartitions(List.of(new ListOffsetsPartitionResponse().setOffset(offset)));
    broker.setResponse(
        ApiKeys.LIST_OFFSETS, () -> new ListOffsetsResponseData().setTopics(List.of(offsets)));
  }

  private static void makeUnreachable(FakeBroker broker) {
    for (ApiKeys api : List.of(ApiKeys.DESCRIBE_TOPIC_PARTITIONS, ApiKeys.METADATA)) {
      broker.setResponse(
          api,
          () -> {
            throw new IOException("unreachable");
          });
    }
  }

  private static void denyClusterPermission(FakeBroker broker) {
    broker.setResponse(
        ApiKeys.DESCRIBE_QUORUM,
        () ->
            new DescribeQuorumResponseData()
                .setErrorCode(Errors.CLUSTER_AUTHORIZATION_FAILED.code()));
  }

  private static AtomicInteger setMetadataLag(FakeBroker broker, long lagOffsets) {
    return setQuorum(broker, lagOffsets, 0);
  }

  /** Returns the number of the controller's answers, which counts up. */
  private static AtomicInteger setQuorum(
      FakeBroker broker, long lagOffsets, long voterFetchAgeMillis) {
    int controllerId = 9;
    long nowMillis = 1_000_000;
    var quorum =
        new DescribeQuorumResponseData.PartitionData()
            .setLeaderId(controllerId)
            .setHighWatermark(FakeBroker.METADATA_END_OFFSET + lagOffsets)
            .setCurrentVoters(
                List.of(
                    new ReplicaState().setReplicaId(controllerId).setLastFetchTimestamp(nowMillis),
                    new ReplicaState()
                        .setReplicaId(controllerId + 1)
                        .setLastFetchTimestamp(nowMillis - voterFetchAgeMillis)));
    AtomicInteger answerCount = new AtomicInteger();
    broker.setResponse(
        ApiKeys.DESCRIBE_QUORUM,
        () -> {
          answerCount.incrementAndGet();
          return new DescribeQuorumResponseData()
              .setTopics(
                  List.of(
                      new DescribeQuorumResponseData.TopicData().setPartitions(List.of(quorum))));
        });
    return answerCount;
  }

  private InputPartition openFirstPartition(TopicClient client) {
    FetchBudget budget = new FetchBudget(new MemoryPool(KafkaFixture.FETCH_BUDGET_BYTES));
    return new KafkaInputPartition(client, 0, new FetchScheduler(thread, budget), 1, Runnable::run);
  }
}
