package dev.braid.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.connectors.kafka.topic.TopicSettings;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.AlterConfigsOptions;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsOptions;
import org.apache.kafka.clients.admin.DescribeTransactionsResult;
import org.apache.kafka.clients.admin.FinalizedVersionRange;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidReplicationFactorException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.TransactionalIdNotFoundException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.utils.internals.ProducerIdAndEpoch;
import org.jspecify.annotations.Nullable;

/**
 * Blocking requests about one topic through Kafka's admin client, with failures in users' terms.
 */
final class AdminSession implements TransactionalIds {
  private static final int TIMEOUT_MILLIS = 5000;
  private static final int CREATION_TIMEOUT_MILLIS = 30_000;

  /**
   * Lets a request try several addresses of a host name, or several brokers, within its timeout.
   */
  private static final long CONNECT_TIMEOUT_MILLIS = 1000;

  private static final int RETRY_DELAY_MILLIS = 10;

  private static final String PLAINTEXT_HINT =
      ". If it needs TLS or SASL, a --kafka-config file of the nodes must list these servers";

  private final String bootstrapServers;
  private final String topicName;
  private final KafkaSettings security;
  private final AdminConnector connector;
  private final Map<String, Object> clientProperties;
  private final Admin admin;
  private final String clusterId;

  AdminSession(
      AdminConnector connector,
      List<KafkaSettings> candidates,
      String bootstrapServers,
      String topicName,
      @Nullable String expectedClusterId)
      throws TopicException {
    this.bootstrapServers = bootstrapServers;
    this.topicName = topicName;
    this.security = KafkaSettings.select(candidates, bootstrapServers);
    Map<String, Object> settings = new HashMap<>(security.getProperties());
    settings.put(
        AdminClientConfig.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, CONNECT_TIMEOUT_MILLIS);
    settings.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
    settings.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, TIMEOUT_MILLIS);
    settings.put(AdminClientConfig.RETRY_BACKOFF_MS_CONFIG, RETRY_DELAY_MILLIS);
    this.connector = connector;
    this.clientProperties = settings;
    try {
      AdminConnector.Connection connection =
          connector.openConnection(settings, bootstrapServers, expectedClusterId);
      this.admin = connection.admin();
      this.clusterId = connection.clusterId();
    } catch (InterruptedException interrupted) {
      throw translateInterruption(interrupted);
    } catch (ApiException failure) {
      throw translateFailure(failure);
    } catch (KafkaException failure) {
      throw translateFailure(failure.getCause() != null ? failure.getCause() : failure);
    }
  }

  String getClusterId() {
    return clusterId;
  }

  /** Returns whether every bootstrap server answers, and belongs to this session's cluster. */
  boolean hasAllBootstrapServers() throws TopicException {
    try {
      return connector.hasAllServers(clientProperties, bootstrapServers, clusterId);
    } catch (InterruptedException interrupted) {
      throw translateInterruption(interrupted);
    }
  }

  int describeTransactionVersion() throws TopicException {
    FinalizedVersionRange range =
        waitForResult(admin.describeFeatures().featureMetadata())
            .finalizedFeatures()
            .get("transaction.version");
    return range == null ? 0 : range.maxVersionLevel();
  }

  /** Returns the advertised host of each broker. */
  List<String> listBrokerHosts() throws TopicException {
    return waitForResult(admin.describeCluster().nodes()).stream().map(Node::host).toList();
  }

  /** Refuses a topic in which an election may remove acknowledged records. */
  void checkElectionSetting() throws TopicException {
    if (describeSettings().permitsUncleanElection()) {
      throw TopicException.ofRefusal(
          "Topic '%s' has unclean.leader.election.enable=true, so Kafka can lose its acknowledged records. Expected unclean.leader.election.enable=false"
              .formatted(topicName));
    }
  }

  /** Refuses a cluster whose controller Braid may not ask to confirm a partition's leader. */
  void checkClusterPermission() throws TopicException {
    DescribeClusterOptions options = new DescribeClusterOptions().includeAuthorizedOperations(true);
    Set<AclOperation> operations =
        waitForResult(admin.describeCluster(options).authorizedOperations());
    if (operations != null && !operations.contains(AclOperation.DESCRIBE)) {
      throw TopicException.ofRefusal(
          "Cannot use topic '%s' at bootstrap_servers '%s': Braid needs the permission Describe on the Kafka cluster, to tell a partition's leader from a deposed one"
              .formatted(topicName, bootstrapServers));
    }
  }

  Optional<TopicDescription> findTopic(String topicId) throws TopicException {
    return findTopic().filter(topic -> topic.topicId().toString().equals(topicId));
  }

  Optional<TopicDescription> findTopic() throws TopicException {
    try {
      return Optional.of(waitForResult(describeTopic()));
    } catch (TopicException failure) {
      if (failure.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw failure;
    }
  }

  /**
   * Creates the topic with at least the broker's default replication and at least {@code minimum},
   * as far as the cluster has brokers for it. It gets LZ4 unless the broker prescribes a
   * compression.
   */
  TopicDescription createTopic(
      int partitionCount, Replication minimum, Map<String, String> settings) throws TopicException {
    try {
      CreateTopicsResult defaults =
          admin.createTopics(
              List.of(
                  new NewTopic(topicName, Optional.of(partitionCount), Optional.empty())
                      .configs(settings)),
              new CreateTopicsOptions().timeoutMs(CREATION_TIMEOUT_MILLIS).validateOnly(true));
      Config config = waitForResult(defaults.config(topicName));
      Replication replication =
          Replication.ofTopic(waitForResult(defaults.replicationFactor(topicName)), config);
      Map<String, String> allSettings = new HashMap<>(settings);
      TopicSettings inherited = TopicSettings.parseSettings(name -> config.get(name).value());
      if (inherited.permitsUncleanElection()) {
        allSettings.put(TopicConfig.UNCLEAN_LEADER_ELECTION_ENABLE_CONFIG, "false");
      }
      if (inherited.compressionType().equals("producer")) {
        allSettings.put(TopicConfig.COMPRESSION_TYPE_CONFIG, TopicSettings.LZ4);
      }
      createReplicatedTopic(partitionCount, replication.raiseTo(minimum), allSettings);
    } catch (TopicException failure) {
      if (!(failure.getCause() instanceof TopicExistsException)) {
        throw failure;
      }
    }
    return waitUntilTopicIsKnown(this::describeTopic);
  }

  TopicSettings describeSettings() throws TopicException {
    Config config = describeConfig();
    return TopicSettings.parseSettings(name -> config.get(name).value());
  }

  Config describeConfig() throws TopicException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    return waitUntilTopicIsKnown(
        () -> requireNonNull(admin.describeConfigs(List.of(resource)).values().get(resource)));
  }

  void alterSettings(Map<String, String> settings) throws TopicException {
    alterSettings(settings, new AlterConfigsOptions());
  }

  /** Fails as {@link #alterSettings(Map)} would, but changes nothing. */
  void validateSettings(Map<String, String> settings) throws TopicException {
    alterSettings(settings, new AlterConfigsOptions().validateOnly(true));
  }

  private void alterSettings(Map<String, String> settings, AlterConfigsOptions options)
      throws TopicException {
    List<AlterConfigOp> changes =
        settings.entrySet().stream()
            .map(entry -> new ConfigEntry(entry.getKey(), entry.getValue()))
            .map(entry -> new AlterConfigOp(entry, AlterConfigOp.OpType.SET))
            .toList();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    waitForResult(admin.incrementalAlterConfigs(Map.of(resource, changes), options).all());
  }

  /** Returns one offset for each partition of {@code topic}, in order. */
  List<Long> listOffsets(TopicDescription topic, OffsetSpec specification) throws TopicException {
    return listOffsets(topic, specification, IsolationLevel.READ_UNCOMMITTED);
  }

  List<Long> listOffsets(TopicDescription topic, OffsetSpec specification, IsolationLevel isolation)
      throws TopicException {
    return requestOffsets(topic, specification, isolation).stream()
        .map(ListOffsetsResultInfo::offset)
        .toList();
  }

  /**
   * Returns the timestamp of each partition's first record from {@code fromMillis} on, or -1 where
   * it has none.
   */
  List<Long> listFirstTimestamps(TopicDescription topic, long fromMillis) throws TopicException {
    return requestOffsets(
            topic, OffsetSpec.forTimestamp(fromMillis), IsolationLevel.READ_UNCOMMITTED)
        .stream()
        .map(ListOffsetsResultInfo::timestamp)
        .toList();
  }

  /** Returns each partition's current leader epoch, or -1 where Kafka states none. */
  List<Integer> listLeaderEpochs(TopicDescription topic) throws TopicException {
    return requestOffsets(topic, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED).stream()
        .map(result -> result.leaderEpoch().orElse(-1))
        .toList();
  }

  private List<ListOffsetsResultInfo> requestOffsets(
      TopicDescription topic, OffsetSpec specification, IsolationLevel isolation)
      throws TopicException {
    List<TopicPartition> partitions =
        IntStream.range(0, topic.partitions().size())
            .mapToObj(index -> new TopicPartition(topicName, index))
            .toList();
    Map<TopicPartition, OffsetSpec> request =
        partitions.stream().collect(toMap(partition -> partition, partition -> specification));
    Map<TopicPartition, ListOffsetsResultInfo> offsets =
        waitUntilTopicIsKnown(
            () -> admin.listOffsets(request, new ListOffsetsOptions(isolation)).all());
    return partitions.stream().map(key -> requireNonNull(offsets.get(key))).toList();
  }

  @Override
  public Map<String, ProducerIdAndEpoch> describeIds(Collection<String> ids) throws TopicException {
    // The first request creates Kafka's transaction log.
    return describeIds(ids, CREATION_TIMEOUT_MILLIS);
  }

  private Map<String, ProducerIdAndEpoch> describeIds(Collection<String> ids, int timeoutMillis)
      throws TopicException {
    DescribeTransactionsResult descriptions =
        admin.describeTransactions(ids, new DescribeTransactionsOptions().timeoutMs(timeoutMillis));
    Map<String, ProducerIdAndEpoch> producers = new HashMap<>();
    for (String id : ids) {
      try {
        TransactionDescription description = waitForResult(descriptions.description(id));
        producers.put(
            id,
            new ProducerIdAndEpoch(description.producerId(), (short) description.producerEpoch()));
      } catch (TopicException failure) {
        if (!(failure.getCause() instanceof TransactionalIdNotFoundException)) {
          throw failure;
        }
      }
    }
    return producers;
  }

  /**
   * Makes one call for each id. Within a call, the admin client sends a broker one id at a time and
   * applies its exponential retry backoff between them, which reaches 1 s per id.
   */
  @Override
  public void registerIds(Collection<String> ids) throws TopicException {
    List<KafkaFuture<Void>> registrations =
        ids.stream().distinct().map(id -> admin.fenceProducers(List.of(id)).all()).toList();
    for (KafkaFuture<Void> registration : registrations) {
      waitForResult(registration);
    }
  }

  @Override
  public boolean tryCreateTransactionalId(String transactionalId) throws TopicException {
    return waitForResult(admin.fenceProducers(List.of(transactionalId)).epochId(transactionalId))
        == 0;
  }

  void commitOffsets(String groupId, Map<TopicPartition, Long> offsetsByPartition, String metadata)
      throws TopicException {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    offsetsByPartition.forEach(
        (partition, offset) -> offsets.put(partition, new OffsetAndMetadata(offset, metadata)));
    waitForResult(admin.alterConsumerGroupOffsets(groupId, offsets).all());
  }

  Map<TopicPartition, GroupOffset> readCommittedOffsets(String groupId) throws TopicException {
    Map<TopicPartition, GroupOffset> offsetsByPartition = new HashMap<>();
    waitForResult(admin.listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata())
        .forEach(
            (partition, committed) -> {
              if (committed != null) {
                offsetsByPartition.put(
                    partition, new GroupOffset(committed.offset(), committed.metadata()));
              }
            });
    return offsetsByPartition;
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
  }

  private void createReplicatedTopic(
      int partitionCount, Replication replication, Map<String, String> settings)
      throws TopicException {
    Map<String, String> allSettings = new HashMap<>(settings);
    allSettings.put(
        TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG, Integer.toString(replication.minInSyncReplicas()));
    NewTopic topic =
        new NewTopic(topicName, partitionCount, (short) replication.replicaCount())
            .configs(allSettings);
    try {
      waitForResult(
          admin
              .createTopics(
                  List.of(topic), new CreateTopicsOptions().timeoutMs(CREATION_TIMEOUT_MILLIS))
              .all());
    } catch (TopicException failure) {
      if (!(failure.getCause() instanceof InvalidReplicationFactorException)
          || replication.replicaCount() == 1) {
        throw failure;
      }
      createReplicatedTopic(partitionCount, replication.removeReplica(), settings);
    }
  }

  private KafkaFuture<TopicDescription> describeTopic() {
    return requireNonNull(
        admin.describeTopics(List.of(topicName)).topicNameValues().get(topicName));
  }

  /** Repeats {@code request} while it reaches a broker that has not learned of a new topic yet. */
  private <T> T waitUntilTopicIsKnown(Supplier<KafkaFuture<T>> request) throws TopicException {
    for (int delayedMillis = 0; ; delayedMillis += RETRY_DELAY_MILLIS) {
      try {
        return waitForResult(request.get());
      } catch (TopicException failure) {
        if (!(failure.getCause() instanceof UnknownTopicOrPartitionException)
            || delayedMillis >= TIMEOUT_MILLIS) {
          throw failure;
        }
      }
      LockSupport.parkNanos(Duration.ofMillis(RETRY_DELAY_MILLIS).toNanos());
    }
  }

  private <T> T waitForResult(KafkaFuture<T> future) throws TopicException {
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw translateFailure(requireNonNull(failure.getCause()));
    } catch (InterruptedException interrupted) {
      throw translateInterruption(interrupted);
    }
  }

  private TopicException translateInterruption(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new TopicException(
        "Interrupted while waiting for Kafka at " + bootstrapServers,
        /* isTransient= */ true,
        cause);
  }

  private TopicException translateFailure(Throwable cause) {
    String message =
        cause instanceof TimeoutException
            ? "Kafka at bootstrap_servers '%s' did not answer a request for topic '%s' in time%s"
                .formatted(
                    bootstrapServers,
                    topicName,
                    security.equals(KafkaSettings.PLAINTEXT) ? PLAINTEXT_HINT : "")
            : "Cannot use topic '%s' at bootstrap_servers '%s': %s"
                .formatted(topicName, bootstrapServers, cause.getMessage());
    return new TopicException(message, cause instanceof RetriableException, cause);
  }
}
