package dev.braid.connectors.kafka.topic;

import static dev.braid.connectors.kafka.client.ClientThread.REQUEST_TIMEOUT_MILLIS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.LeaderNotAvailableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResult;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** The newest that any broker has said about one topic. A leader epoch never decreases here. */
public final class TopicMetadata {
  /** More than one, so that a broker that is silent or isolated does not delay or mislead. */
  private static final int QUERIED_BROKER_COUNT = 3;

  private static final Duration LEADERS_MAX_AGE = Duration.ofSeconds(2);
  private static final Duration SETTINGS_MAX_AGE = Duration.ofSeconds(5);

  private final ClientThread client;
  private final TopicReference topic;
  private final TopicIdentity identity;
  private final Map<Integer, Node> brokersById = new HashMap<>();
  private final Map<Integer, PartitionState> partitions = new HashMap<>();
  private final CachedRequest<Map<Integer, PartitionState>> leaders;
  private final CachedRequest<TopicSettings> settings;

  public TopicMetadata(ClientThread client, TopicReference topic) {
    this.client = client;
    this.topic = topic;
    this.identity = new TopicIdentity(topic);
    this.leaders =
        new CachedRequest<>(LEADERS_MAX_AGE, () -> queryBrokers(this::requestPartitions));
    this.settings =
        new CachedRequest<>(SETTINGS_MAX_AGE, () -> queryBrokers(this::describeSettings));
  }

  public TopicReference getTopic() {
    return topic;
  }

  /** Completes when the getters have recent answers, and fails if the topic no longer exists. */
  public CompletableFuture<?> refreshLeaders() {
    return leaders.requestResult();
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
    return settings.requestResult();
  }

  public int getPartitionCount() {
    return partitions.size();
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
    Node leader = brokersById.get(getPartition(partition).leaderId());
    if (leader == null) {
      throw new LeaderNotAvailableException(
          "No broker leads " + topic.describePartition(partition));
    }
    return leader;
  }

  /** Sends the same query to several brokers, and returns the first successful answer. */
  public <T> CompletableFuture<T> queryBrokers(Function<Node, CompletableFuture<T>> query) {
    Map<String, Node> nodesByAddress = new HashMap<>();
    List<Node> nodes = new ArrayList<>(topic.listBootstrapNodes());
    nodes.addAll(brokersById.values());
    nodes.forEach(node -> nodesByAddress.put(node.host() + ":" + node.port(), node));
    List<Node> candidates = new ArrayList<>(nodesByAddress.values());
    Collections.shuffle(candidates);
    return Futures.selectFirstSuccess(
        candidates.stream().limit(QUERIED_BROKER_COUNT).map(query).toList());
  }

  /** Returns the partitions as the broker with {@code brokerId} sees them now. */
  CompletableFuture<Map<Integer, PartitionState>> requestPartitionsFrom(int brokerId) {
    Node broker = brokersById.get(brokerId);
    return broker != null
        ? requestPartitions(broker)
        : CompletableFuture.failedFuture(
            new LeaderNotAvailableException("Kafka broker " + brokerId + " is offline"));
  }

  public void invalidateSettings() {
    settings.invalidateResult();
  }

  private CompletableFuture<Map<Integer, PartitionState>> requestPartitions(Node broker) {
    MetadataRequest.Builder request =
        new MetadataRequest.Builder(List.of(topic.name()), /* allowAutoTopicCreation= */ false);
    return client
        .sendRequest(broker, request, MetadataResponse.class, REQUEST_TIMEOUT_MILLIS)
        .thenApply(this::mergeResponse);
  }

  private Map<Integer, PartitionState> mergeResponse(MetadataResponse response) {
    MetadataResponseTopic metadata = response.data().topics().iterator().next();
    identity.checkMetadata(metadata, System.nanoTime());
    brokersById.putAll(response.brokersById());
    Map<Integer, PartitionState> reported = new HashMap<>();
    for (MetadataResponsePartition partition : metadata.partitions()) {
      PartitionState state =
          new PartitionState(
              partition.leaderId(),
              partition.leaderEpoch(),
              partition.replicaNodes(),
              partition.isrNodes());
      reported.put(partition.partitionIndex(), state);
      partitions.merge(
          partition.partitionIndex(),
          state,
          (known, received) -> received.leaderEpoch() >= known.leaderEpoch() ? received : known);
    }
    return reported;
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
