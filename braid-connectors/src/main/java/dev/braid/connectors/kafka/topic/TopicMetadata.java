package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.Cursor;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponsePartition;
import org.apache.kafka.common.message.DescribeTopicPartitionsResponseData.DescribeTopicPartitionsResponseTopic;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.DescribeTopicPartitionsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** The newest that any broker has said about one topic. A leader epoch never decreases here. */
public final class TopicMetadata {
  private static final Duration LEADERS_MAX_AGE = Duration.ofSeconds(2);
  private static final Duration SETTINGS_MAX_AGE = Duration.ofSeconds(5);

  /** Readers learn of a new leader from a failure, so this only updates the list of brokers. */
  private static final Duration BACKGROUND_MAX_AGE = Duration.ofMinutes(5);

  private final ClientThread client;
  private final TopicReference topic;
  private final TopicIdentity identity;
  private final BrokerDirectory brokers;
  private final MetadataFreshness freshness;
  private final Map<Integer, PartitionState> partitions = new HashMap<>();

  private final CachedRequest<Void> leaders;
  private final CachedRequest<TopicSettings> settings;
  private int partitionCount;

  public TopicMetadata(ClientThread client, TopicReference topic) {
    this.client = client;
    this.topic = topic;
    this.identity = new TopicIdentity(topic);
    this.brokers = new BrokerDirectory(client, topic);
    this.freshness = new MetadataFreshness(client, this::queryBrokers);
    this.leaders = new CachedRequest<>(this::requestLeaders);
    this.settings = new CachedRequest<>(() -> queryBrokers(this::describeSettings));
  }

  public TopicReference getTopic() {
    return topic;
  }

  /** Completes when the getters have recent answers, and fails if the topic no longer exists. */
  public CompletableFuture<?> refreshLeaders() {
    return leaders.requestResult(LEADERS_MAX_AGE);
  }

  /**
   * Completes at once if {@code partition} is known and the caller's last request has not failed.
   * Otherwise it is {@link #refreshLeaders}. So a failing partition delays no healthy one.
   */
  public CompletableFuture<?> resolveLeader(int partition, boolean hasFailed) {
    if (hasFailed || !partitions.containsKey(partition)) {
      return refreshLeaders();
    }
    refreshLeadersInBackground(BACKGROUND_MAX_AGE);
    return CompletableFuture.completedFuture(null);
  }

  /** Makes the next {@link #refreshLeaders} query the brokers. Call it after a failed request. */
  public void invalidateLeaders() {
    leaders.invalidateResult();
  }

  /** Like {@link #refreshLeaders}, whose failure takes precedence, and returns recent settings. */
  public CompletableFuture<TopicSettings> refreshLeadersAndSettings() {
    CompletableFuture<TopicSettings> recentSettings = requestSettings();
    return refreshLeaders().thenCompose(ignored -> recentSettings);
  }

  public CompletableFuture<TopicSettings> requestSettings() {
    return settings.requestResult(SETTINGS_MAX_AGE);
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  /** Throws a retriable exception if the partition is unknown. */
  public PartitionState getPartition(int partition) {
    PartitionState state = partitions.get(partition);
    if (state == null) {
      throw new UnknownTopicOrPartitionException(
          "No broker knows " + topic.describePartition(partition));
    }
    return state;
  }

  /** Throws a retriable exception if the partition has no leader. */
  public Node getLeader(int partition) {
    Node leader = brokers.findBroker(getPartition(partition).leaderId());
    if (leader == null) {
      throw new LeaderNotAvailableException(
          "No broker leads " + topic.describePartition(partition));
    }
    return leader;
  }

  /** Returns the other replicas of a known partition whose brokers are live. They may lag. */
  public List<Node> listFollowers(int partition) {
    PartitionState state = getPartition(partition);
    List<Node> followers = new ArrayList<>();
    for (int brokerId : state.replicaIds()) {
      Node broker = brokers.findBroker(brokerId);
      if (brokerId != state.leaderId() && broker != null) {
        followers.add(broker);
      }
    }
    return followers;
  }

  /**
   * Sends the same query to several brokers, and returns the first successful answer from the
   * topic's cluster.
   */
  public <T> CompletableFuture<T> queryBrokers(Function<Node, CompletableFuture<T>> query) {
    return brokers.queryBrokers(
        broker -> {
          CompletableFuture<T> answer = query.apply(broker);
          return requestMetadata(broker, List.of()).thenCompose(ignored -> answer);
        });
  }

  /** Yields a broker of the topic's cluster that has answered. It normally sends one request. */
  public CompletableFuture<Node> probeBrokers() {
    return brokers.queryLastRespondent(broker -> requestMetadata(broker, List.of()));
  }

  /** Returns the brokers that the last response has listed. */
  public List<Node> listLiveBrokers() {
    return brokers.listLiveBrokers();
  }

  /** Returns the brokers that may delay {@link #probeBrokers} by a throttle. */
  public List<Node> listProbedBrokers() {
    return brokers.listProbedBrokers();
  }

  /** See {@link MetadataFreshness#confirmBroker}. */
  CompletableFuture<Void> confirmBroker(Node broker) {
    return freshness.confirmBroker(broker);
  }

  /** Raises the partition count to the one that the broker with {@code brokerId} knows now. */
  CompletableFuture<Void> requestAddedPartitions(int brokerId) {
    return requestRanges(brokerId, List.of(new PartitionRange(partitionCount, Integer.MAX_VALUE)))
        .thenAccept(ignored -> {});
  }

  /**
   * Returns {@code indexes}, and perhaps other partitions, as the broker with {@code brokerId} sees
   * them now. It also checks the topic's id and updates the partition count.
   */
  CompletableFuture<Map<Integer, PartitionState>> requestPartitionsFrom(
      int brokerId, Collection<Integer> indexes) {
    return requestRanges(brokerId, PartitionRange.coverPartitions(indexes, partitionCount));
  }

  public void invalidateSettings() {
    settings.invalidateResult();
  }

  private CompletableFuture<Map<Integer, PartitionState>> requestRanges(
      int brokerId, List<PartitionRange> ranges) {
    Map<Integer, PartitionState> reported = new HashMap<>();
    Node broker = brokers.findBroker(brokerId);
    CompletableFuture<?> requests =
        broker == null
            ? CompletableFuture.failedFuture(
                new LeaderNotAvailableException("Kafka broker " + brokerId + " is offline"))
            : Futures.collectResults(
                ranges.stream().map(range -> requestRange(broker, range, reported)).toList());
    // The broker may be back at another address.
    Futures.handleOutcome(
        requests, ignored -> {}, failure -> refreshLeadersInBackground(LEADERS_MAX_AGE));
    return requests.thenApply(ignored -> reported);
  }

  private void refreshLeadersInBackground(Duration maxAge) {
    if (leaders.isOlderThan(maxAge)) {
      Futures.ignoreOutcome(leaders.requestResult(maxAge));
    }
  }

  private CompletableFuture<Void> requestLeaders() {
    identity.startQuery();
    return brokers
        .queryBrokers(this::requestAllPartitions)
        .exceptionallyCompose(
            failure -> {
              identity.checkReplacement(System.nanoTime());
              return CompletableFuture.failedFuture(failure);
            });
  }

  private CompletableFuture<Void> requestAllPartitions(Node broker) {
    return requestMetadata(broker, List.of(topic.name())).thenAccept(this::mergeAllPartitions);
  }

  private CompletableFuture<MetadataResponse> requestMetadata(
      Node broker, List<String> topicNames) {
    MetadataRequest.Builder request =
        new MetadataRequest.Builder(topicNames, /* allowAutoTopicCreation= */ false);
    return client
        .sendRequest(broker, request, MetadataResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenApply(
            response -> {
              identity.checkCluster(broker, response.clusterId());
              handleDepartedBrokers(response);
              return response;
            });
  }

  /** A broker that has stopped silently closes no connection, but every probe can reveal it. */
  private void handleDepartedBrokers(MetadataResponse response) {
    for (Node broker : brokers.listLiveBrokers()) {
      if (!response.brokersById().containsKey(broker.id())) {
        client.handleDepartedBroker(broker);
        leaders.invalidateResult();
      }
    }
  }

  private void mergeAllPartitions(MetadataResponse response) {
    MetadataResponseTopic metadata = response.data().topics().iterator().next();
    identity.checkMetadata(metadata, System.nanoTime());
    identity.recordCluster(response.clusterId());
    for (MetadataResponsePartition partition : metadata.partitions()) {
      mergePartition(
          partition.partitionIndex(),
          new PartitionState(
              partition.leaderId(), partition.leaderEpoch(), partition.replicaNodes()));
    }
    Set<Integer> brokerIds = new HashSet<>(response.brokersById().keySet());
    partitions.values().forEach(state -> brokerIds.addAll(state.replicaIds()));
    brokers.updateBrokers(response.brokersById(), brokerIds);
  }

  /** Repeats the request from the response's cursor if the broker limits the size of a page. */
  private CompletableFuture<Void> requestRange(
      Node broker, PartitionRange range, Map<Integer, PartitionState> reported) {
    return client
        .sendRequest(
            broker,
            range.createRequest(topic),
            DescribeTopicPartitionsResponse.class,
            REQUEST_TIMEOUT_MILLIS)
        .thenCompose(
            response -> {
              mergeRange(response.data().topics().iterator().next(), reported);
              Cursor next = response.data().nextCursor();
              return next == null || next.partitionIndex() >= range.toIndex()
                  ? CompletableFuture.completedFuture(null)
                  : requestRange(
                      broker, new PartitionRange(next.partitionIndex(), range.toIndex()), reported);
            });
  }

  private void mergeRange(
      DescribeTopicPartitionsResponseTopic description, Map<Integer, PartitionState> reported) {
    // This response names no cluster, so it cannot count as a denial of the topic.
    Futures.checkErrorCode(description.errorCode(), topic);
    if (!description.topicId().equals(topic.id())) {
      throw new UnknownTopicIdException(
          "A broker has the id " + description.topicId() + " for " + topic);
    }
    identity.recordConfirmation();
    for (DescribeTopicPartitionsResponsePartition partition : description.partitions()) {
      PartitionState state =
          new PartitionState(
              partition.leaderId(), partition.leaderEpoch(), partition.replicaNodes());
      reported.put(partition.partitionIndex(), state);
      mergePartition(partition.partitionIndex(), state);
    }
  }

  private void mergePartition(int index, PartitionState state) {
    partitionCount = Math.max(partitionCount, index + 1);
    partitions.merge(
        index,
        state,
        (known, received) -> received.leaderEpoch() >= known.leaderEpoch() ? received : known);
  }

  private CompletableFuture<TopicSettings> describeSettings(Node broker) {
    DescribeConfigsResource resource =
        new DescribeConfigsResource()
            .setResourceType(ConfigResource.Type.TOPIC.id())
            .setResourceName(topic.name())
            .setConfigurationKeys(TopicSettings.NAMES);
    DescribeConfigsRequest.Builder request =
        new DescribeConfigsRequest.Builder(
            new DescribeConfigsRequestData().setResources(List.of(resource)));
    return client
        .sendRequest(broker, request, DescribeConfigsResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenApply(response -> parseSettings(response.data().results().get(0)));
  }

  private TopicSettings parseSettings(DescribeConfigsResult result) {
    Futures.checkErrorCode(result.errorCode(), "the settings of " + topic);
    Map<String, String> values =
        result.configs().stream()
            .collect(
                toMap(DescribeConfigsResourceResult::name, DescribeConfigsResourceResult::value));
    return TopicSettings.parseSettings(name -> requireNonNull(values.get(name), name));
  }
}
