package dev.braid.connectors.kafka;

import dev.braid.base.runtime.LogPosition;
import dev.braid.connectors.kafka.claim.TransactionalIds;
import dev.braid.connectors.kafka.topic.BrokerSupport;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.connectors.kafka.topic.TopicSettings;
import dev.braid.connectors.registry.RegistryClient;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import dev.braid.core.repair.TopicSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.AuthenticationException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Prepares a job's topics and its consumer group. Its methods block, and are thread-safe. */
public final class TopicAdministrator {
  private static final Logger LOG = LoggerFactory.getLogger(TopicAdministrator.class);
  private static final int REQUIRED_TRANSACTION_VERSION = 2;

  private interface TopicQuery<T> {
    T runQuery(AdminSession session, String topicName) throws TopicException;
  }

  private final List<KafkaSettings> clientSettings;
  private final String storage;
  private final AdminConnector connector;
  private final Map<String, String> clusterIdsByBootstrapServers;

  /** {@code storage} is the URI of this cluster's store, which owns the topics that it prepares. */
  public TopicAdministrator(List<KafkaSettings> clientSettings, String storage) {
    this(List.copyOf(clientSettings), storage, new AdminConnector(), Map.of());
  }

  private TopicAdministrator(
      List<KafkaSettings> clientSettings,
      String storage,
      AdminConnector connector,
      Map<String, String> clusterIdsByBootstrapServers) {
    this.clientSettings = clientSettings;
    this.storage = storage;
    this.connector = connector;
    this.clusterIdsByBootstrapServers = clusterIdsByBootstrapServers;
  }

  /** Refuses to connect in plain text just because a job spells its brokers differently. */
  public void checkSettingsCover(String bootstrapServers) throws TopicException {
    if (!clientSettings.isEmpty()
        && !clientSettings.contains(KafkaSettings.select(clientSettings, bootstrapServers))) {
      throw TopicException.ofRefusal(
          "no --kafka-config file lists all of bootstrap_servers '%s' in this spelling. For brokers without TLS and SASL, give the nodes a file with only bootstrap.servers"
              .formatted(bootstrapServers));
    }
  }

  /** Returns an administrator that accepts only the job's own Kafka clusters at its addresses. */
  public TopicAdministrator bindToJob(JobTopology job) {
    TopicAdministrator bound =
        bindToCluster(job.plan().source().bootstrapServers(), job.input().clusterId());
    for (int sink : job.plan().listActiveSinks()) {
      bound =
          bound.bindToCluster(
              job.plan().sinks().get(sink).bootstrapServers(), job.results().get(sink).clusterId());
    }
    return bound;
  }

  /**
   * Returns an administrator that accepts only {@code clusterId}, unless null, at {@code
   * bootstrapServers}.
   */
  public TopicAdministrator bindToCluster(String bootstrapServers, @Nullable String clusterId) {
    if (clusterId == null) {
      return this;
    }
    Map<String, String> clusterIds = new HashMap<>(clusterIdsByBootstrapServers);
    clusterIds.put(bootstrapServers, clusterId);
    return new TopicAdministrator(clientSettings, storage, connector, clusterIds);
  }

  /**
   * Returns the id of the cluster at {@code bootstrapServers}, which must have {@code topic} with
   * {@code topicId}.
   */
  public String describeClusterId(String bootstrapServers, String topic, String topicId)
      throws TopicException {
    try (AdminSession session = openSession(bootstrapServers, topic)) {
      if (session.findTopic(topicId).isEmpty()) {
        throw TopicException.ofRefusal(
            "Kafka at %s has no topic '%s' with the id %s"
                .formatted(bootstrapServers, topic, topicId));
      }
      return session.getClusterId();
    }
  }

  /**
   * Returns the id of the cluster that has replaced {@code clusterId}: each of {@code
   * bootstrapServers} answers and names it. This administrator must not be bound to a cluster.
   */
  public Optional<String> findReplacementClusterId(
      String bootstrapServers, String topic, @Nullable String clusterId) throws TopicException {
    if (clusterId == null) {
      return Optional.empty();
    }
    try (AdminSession session = openSession(bootstrapServers, topic)) {
      return !session.getClusterId().equals(clusterId) && session.hasAllBootstrapServers()
          ? Optional.of(session.getClusterId())
          : Optional.empty();
    } catch (TopicException failure) {
      if (!failure.isTransient()) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  public String getStorage() {
    return storage;
  }

  /**
   * Returns the input topics, with the offsets that the source's {@code start_from} denotes now.
   */
  public InputTopic describeInputTopic(SourcePlan source) throws TopicException {
    List<InputTopic> topics =
        queryInputTopics(
            source,
            (session, name) -> {
              TopicDescription topic = findInputTopic(session, source, name);
              checkBrokerSupport(source.bootstrapServers(), topic);
              session.checkClusterPermission();
              session.checkElectionSetting();
              return new InputTopic(
                      topic.topicId().toString(),
                      StartOffsets.resolveOffsets(session, topic, source.startMillis()))
                  .withClusterId(session.getClusterId());
            });
    return new InputTopic(
        joinIds(topics, InputTopic::topicId),
        concatenateLists(topics, InputTopic::startOffsets),
        storage,
        topics.get(0).clusterId(),
        List.of(),
        createLayout(topics, InputTopic::startOffsets).listStoredRanges());
  }

  /** Refuses an input topic in which one fault can lose records that a new job needs. */
  public void checkInputDurability(SourcePlan source) throws TopicException {
    for (InputDurability durability : describeInputDurability(source)) {
      durability.checkSettings();
    }
  }

  /** Returns the warnings of {@link InputDurability}, or none if Kafka does not answer. */
  public List<String> listInputWarnings(SourcePlan source) {
    try {
      return concatenateLists(describeInputDurability(source), InputDurability::listWarnings);
    } catch (TopicException failure) {
      LOG.warn("Cannot check the settings of topic {}: {}", source.topic(), failure.getMessage());
      return List.of();
    }
  }

  private List<InputDurability> describeInputDurability(SourcePlan source) throws TopicException {
    return queryInputTopics(
        source,
        (session, name) ->
            InputDurability.describeTopic(session, findInputTopic(session, source, name)));
  }

  /** Returns the id of {@code topic}, or nothing if Kafka at {@code bootstrapServers} lacks it. */
  public Optional<String> findTopicId(String bootstrapServers, String topic) throws TopicException {
    try (AdminSession session = openSession(bootstrapServers, topic)) {
      return session.findTopic().map(description -> description.topicId().toString());
    }
  }

  /** Passes the values of some of the input topic's newest records to {@code onValue}. */
  public void sampleInputTopic(SourcePlan source, InputTopic input, Consumer<byte[]> onValue) {
    TopicSampler.readSample(clientSettings, source, input, onValue);
  }

  /** Returns a client with the registry credentials in this administrator's settings. */
  public RegistryClient createRegistryClient() {
    return KafkaSettings.createRegistryClient(clientSettings);
  }

  /** Returns the present bounds of the input topics, together with {@code newResultTopicIds}. */
  public TopicSnapshot captureTopics(SourcePlan source, Map<Integer, String> newResultTopicIds)
      throws TopicException {
    List<TopicSnapshot> topics =
        queryInputTopics(
            source,
            (session, name) -> {
              TopicDescription topic = findInputTopic(session, source, name);
              return new TopicSnapshot(
                  topic.topicId().toString(),
                  session.listOffsets(topic, OffsetSpec.earliest()),
                  session.listOffsets(topic, OffsetSpec.latest()),
                  session.listLeaderEpochs(topic),
                  Map.of());
            });
    return new TopicSnapshot(
        joinIds(topics, TopicSnapshot::inputTopicId),
        createLayout(topics, TopicSnapshot::endOffsets),
        concatenateLists(topics, TopicSnapshot::startOffsets),
        concatenateLists(topics, TopicSnapshot::endOffsets),
        concatenateLists(topics, TopicSnapshot::leaderEpochs),
        newResultTopicIds);
  }

  /**
   * Returns how long Kafka keeps the records from {@code offsets} on, which are by source index.
   */
  public InputRetention findInputRetention(JobTopology job, List<Long> offsets)
      throws TopicException {
    SourcePlan source = job.plan().source();
    SourceLayout layout = job.input().createLayout();
    return queryInputTopics(
            source,
            (session, name) -> {
              TopicDescription topic = findInputTopic(session, source, name);
              int topicIndex = source.listTopics().indexOf(name);
              List<Long> topicOffsets =
                  IntStream.range(0, topic.partitions().size())
                      .map(
                          partition ->
                              layout.findSource(new SourceLayout.Location(topicIndex, partition)))
                      .mapToObj(
                          index -> index < 0 || index >= offsets.size() ? 0L : offsets.get(index))
                      .toList();
              return InputRetention.findRetention(
                  session, topic, topicOffsets, System.currentTimeMillis());
            })
        .stream()
        .reduce(InputRetention::mergeRetention)
        .orElseThrow();
  }

  /**
   * Refuses {@code resumeOffsets} in the topics of {@code input} if their records show that they
   * differ from the {@code finalOffsets} of {@code original}. Both are by source index, and a
   * negative resume offset stands for an unchanged topic.
   *
   * @param permitsSkip whether the operator has asked to omit the topics' present records
   */
  public void checkResumeOffsets(
      JobTopology original,
      List<Long> finalOffsets,
      SourcePlan source,
      InputTopic input,
      List<Long> resumeOffsets,
      boolean permitsSkip)
      throws TopicException {
    Map<Integer, List<MirrorOffsetCheck.Position>> positionsByTopic = new TreeMap<>();
    for (int index = 0; index < finalOffsets.size(); index++) {
      SourceLayout.Location location = original.locateSource(index);
      if (resumeOffsets.get(index) >= 0) {
        positionsByTopic
            .computeIfAbsent(location.topicIndex(), unused -> new ArrayList<>())
            .add(
                new MirrorOffsetCheck.Position(
                    location.partition(), finalOffsets.get(index), resumeOffsets.get(index)));
      }
    }
    for (int topicIndex : positionsByTopic.keySet()) {
      List<String> mismatches;
      try (RecordFinder counted =
              openFinder(original.plan().source(), original.input(), topicIndex);
          RecordFinder mirror = openFinder(source, input, topicIndex)) {
        mismatches =
            MirrorOffsetCheck.listMismatches(
                counted,
                mirror,
                Objects.requireNonNull(positionsByTopic.get(topicIndex)),
                permitsSkip);
      } catch (TopicException failure) {
        LOG.warn(
            "Cannot check the resume offsets of {}: {}", original.name(), failure.getMessage());
        if (failure.isTransient()) {
          return;
        }
        continue;
      }
      if (!mismatches.isEmpty()) {
        throw TopicException.ofRefusal(
            "Topic '%s' repeats records that job '%s' has counted, and --resume-from would count events twice or never: %s"
                .formatted(
                    source.listTopics().get(topicIndex),
                    original.name(),
                    String.join("; ", mismatches)));
      }
    }
  }

  private RecordFinder openFinder(SourcePlan source, InputTopic input, int topicIndex)
      throws TopicException {
    String name = source.listTopics().get(topicIndex);
    String servers = source.bootstrapServers();
    return RecordFinder.openFinder(
        bindToCluster(servers, input.clusterId()).openSession(servers, name),
        KafkaSettings.select(clientSettings, servers),
        new TopicReference(
            servers,
            name,
            Uuid.fromString(input.listTopicIds().get(topicIndex)),
            input.clusterId()),
        MirrorOffsetCheck.TIMEOUT);
  }

  /** Returns whether the input partition has all records up to {@code position}. */
  public boolean hasInputPosition(JobTopology job, int partition, LogPosition position)
      throws TopicException {
    return InputPositionCheck.hasPosition(clientSettings, job, partition, position);
  }

  /**
   * Returns the sink's topic. A missing one is created with the cleanup settings that its view
   * needs, and with at least the replication of the topic of {@code source}. Its start offsets are
   * 0 if it has never had a record.
   *
   * @param defaultPartitionCount the number of partitions if the topic is created
   * @param maxTaskCount the number of sink tasks, unless the topic has fewer partitions
   */
  public ResultTopic prepareResultTopic(
      SourcePlan source,
      @Nullable WindowPlan window,
      SinkPlan sink,
      int defaultPartitionCount,
      int maxTaskCount)
      throws TopicException {
    return prepareTopic(
        source, CleanupSettings.createDefaults(window), sink, defaultPartitionCount, maxTaskCount);
  }

  /** Like {@link #prepareResultTopic}, for any aggregating {@code view}. */
  public ResultTopic prepareViewTopic(
      SourcePlan source, ViewPlan view, SinkPlan sink, int defaultPartitionCount, int maxTaskCount)
      throws TopicException {
    return view.layout().canErase()
        ? prepareTopic(
            source,
            CleanupSettings.createErasureDefaults(),
            sink,
            defaultPartitionCount,
            maxTaskCount)
        : prepareResultTopic(source, view.window(), sink, defaultPartitionCount, maxTaskCount);
  }

  /**
   * Like {@link #prepareResultTopic}, for a view with DISTINCT ON. Its topic is the input of
   * another job, so it must not be compacted.
   */
  public ResultTopic prepareEventTopic(SourcePlan source, SinkPlan sink, int defaultPartitionCount)
      throws TopicException {
    ResultTopic topic =
        prepareTopic(
            source,
            CleanupSettings.createEventDefaults(),
            sink,
            defaultPartitionCount,
            defaultPartitionCount);
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      if (new CleanupSettings(null, session.describeConfig()).isCompacting()) {
        throw TopicException.ofRefusal(
            "Result topic '%s' of a view with DISTINCT ON needs cleanup.policy=delete"
                .formatted(sink.topic()));
      }
    }
    return topic;
  }

  private ResultTopic prepareTopic(
      SourcePlan source,
      Map<String, String> defaultSettings,
      SinkPlan sink,
      int defaultPartitionCount,
      int maxTaskCount)
      throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      int transactionVersion = session.describeTransactionVersion();
      if (transactionVersion < REQUIRED_TRANSACTION_VERSION) {
        throw TopicException.ofRefusal(
            "Kafka at %s has transaction.version=%d, but sink '%s' needs %d (Kafka 4.0 or later)"
                .formatted(
                    sink.bootstrapServers(),
                    transactionVersion,
                    sink.name(),
                    REQUIRED_TRANSACTION_VERSION));
      }
      session.checkClusterPermission();
      TopicDescription topic = session.findTopic().orElse(null);
      if (topic == null) {
        topic =
            session.createTopic(
                defaultPartitionCount, describeReplication(source), defaultSettings);
      }
      session.checkElectionSetting();

      List<Long> endOffsets = session.listOffsets(topic, OffsetSpec.latest());
      int taskCount = Math.min(maxTaskCount, endOffsets.size());
      boolean isUnused = createReservation(session, sink, topic).isUnused(endOffsets);
      List<Long> startOffsets = isUnused ? Collections.nCopies(endOffsets.size(), 0L) : endOffsets;
      return new ResultTopic(topic.topicId().toString(), startOffsets, taskCount)
          .withOwnerStorage(storage)
          .withClusterId(session.getClusterId());
    }
  }

  /**
   * Applies {@link CleanupSettings#planChanges} to the sink's topic, and refuses a topic that would
   * still lose rows of its view. The caller must know that the topic belongs to this sink.
   *
   * @param isJobInput whether a job reads the topic, which must then stay as it is
   */
  public void adjustCleanupSettings(SinkPlan sink, @Nullable WindowPlan window, boolean isJobInput)
      throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      CleanupSettings settings = new CleanupSettings(window, session.describeConfig());
      Map<String, String> changes = isJobInput ? Map.of() : settings.planChanges();
      boolean isChanged = !changes.isEmpty() && tryAlterSettings(session, sink, changes);
      if (!isChanged && settings.losesRows()) {
        throw TopicException.ofRefusal(settings.describeLoss(sink.topic()));
      }
      if (!isChanged && settings.findRetentionMillis().isPresent()) {
        checkRetentionIsExtensible(session, sink, settings.findRetentionMillis().get());
      }
    }
  }

  /** Returns the explanation if the topic's settings let Kafka delete current rows of the view. */
  public Optional<String> findRowLoss(SinkPlan sink, @Nullable WindowPlan window)
      throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      return Optional.of(new CleanupSettings(window, session.describeConfig()))
          .filter(CleanupSettings::losesRows)
          .map(settings -> settings.describeLoss(sink.topic()));
    }
  }

  /**
   * Returns the log start offsets of the sink's topic if Kafka has deleted a record that may have
   * been the current row of a key. The log itself is the evidence, so it does not matter whether
   * anyone saw the settings or the request that caused the deletion.
   *
   * @param checkedOffsets for each partition, the offset before which deletions are ignored
   * @param hasLiveRowsThrough tests whether an unexpired window may have a row written by that time
   */
  public Optional<List<Long>> findDeletedRows(
      SinkPlan sink,
      @Nullable WindowPlan window,
      String topicId,
      List<Long> checkedOffsets,
      LongPredicate hasLiveRowsThrough)
      throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      TopicDescription topic = session.findTopic().orElse(null);
      if (topic == null || !topic.topicId().toString().equals(topicId)) {
        return Optional.empty();
      }
      List<Long> logStartOffsets = session.listOffsets(topic, OffsetSpec.earliest());
      int[] trimmedPartitions =
          IntStream.range(0, Math.min(checkedOffsets.size(), logStartOffsets.size()))
              .filter(partition -> logStartOffsets.get(partition) > checkedOffsets.get(partition))
              .toArray();
      return trimmedPartitions.length > 0
              && !startWithExpiredRows(
                  session, topic, window, trimmedPartitions, hasLiveRowsThrough)
          ? Optional.of(logStartOffsets)
          : Optional.empty();
    }
  }

  /**
   * Returns where the sink's topic has the rows written from {@code liveFromMillis} on, or nothing
   * if it was deleted or recreated.
   */
  public Optional<LiveRowOffsets> findLiveRowOffsets(
      SinkPlan sink, String topicId, long liveFromMillis) throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      TopicDescription topic = session.findTopic().orElse(null);
      return topic == null || !topic.topicId().toString().equals(topicId)
          ? Optional.empty()
          : Optional.of(LiveRowOffsets.requestOffsets(session, topic, liveFromMillis));
    }
  }

  /**
   * Returns the timestamp of the topic's first record from {@code fromMillis} on, if it has one.
   */
  public Optional<Long> findFirstTimestamp(SinkPlan sink, long fromMillis) throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      TopicDescription topic = session.findTopic().orElse(null);
      return topic == null
          ? Optional.empty()
          : session.listFirstTimestamps(topic, fromMillis).stream()
              .filter(millis -> millis >= 0)
              .min(Long::compare);
    }
  }

  /** Sets the topic's {@code retention.ms}, and returns false if Kafka refuses that. */
  public boolean trySetRetention(SinkPlan sink, long retentionMillis) throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      return tryAlterSettings(
          session, sink, Map.of(TopicConfig.RETENTION_MS_CONFIG, Long.toString(retentionMillis)));
    }
  }

  /**
   * Returns the last stable offset of each source, or 0 where its topic was deleted. With one topic
   * the list ends with Kafka's last partition, whether or not the job lists that.
   */
  public List<Long> listStableInputOffsets(JobTopology job) throws TopicException {
    SourcePlan source = job.plan().source();
    List<List<Long>> offsetsByTopic =
        bindToJob(job)
            .queryInputTopics(
                source,
                (session, name) -> {
                  String topicId =
                      job.input().listTopicIds().get(source.listTopics().indexOf(name));
                  TopicDescription topic = session.findTopic(topicId).orElse(null);
                  return topic == null
                      ? List.of()
                      : session.listOffsets(
                          topic, OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
                });
    if (offsetsByTopic.size() == 1) {
      return offsetsByTopic.get(0);
    }
    SourceLayout kafkaLayout = createLayout(offsetsByTopic, offsets -> offsets);
    SourceLayout layout = job.input().createLayout();
    if (!layout.withPartitionsOf(kafkaLayout).equals(layout)) {
      // The index of an added partition depends on the order in which the sources report them.
      throw new TopicException(
          "Job '%s' does not list all partitions of '%s' yet".formatted(job.name(), source.topic()),
          /* isTransient= */ true,
          null);
    }
    return layout.arrangeValues(
        kafkaLayout, concatenateLists(offsetsByTopic, offsets -> offsets), 0L);
  }

  /** Returns once no producer that a task of the sink has initialized earlier can commit. */
  public void fenceSinkProducers(JobTopology job, int sinkIndex)
      throws TopicException, InterruptedException {
    SinkFence.fenceProducers(clientSettings, job, sinkIndex);
  }

  /** Returns the end offset of each partition of the sink's topic, or none if it was deleted. */
  public List<Long> listEndOffsets(SinkPlan sink) throws TopicException {
    try (AdminSession session = openSession(sink.bootstrapServers(), sink.topic())) {
      TopicDescription topic = session.findTopic().orElse(null);
      return topic == null ? List.of() : session.listOffsets(topic, OffsetSpec.latest());
    }
  }

  /**
   * Reserves a result topic that has no records yet for one Braid cluster, and returns false if
   * another has reserved it.
   */
  public boolean tryReserveResultTopic(SinkPlan sink, ResultTopic topic, long clusterId)
      throws TopicException {
    try (AdminSession session = openSession(sink, topic)) {
      TopicDescription description = session.findTopic(topic.topicId()).orElse(null);
      if (description == null) {
        throw new TopicException(
            "A broker does not know result topic '%s' with the id %s"
                .formatted(sink.topic(), topic.topicId()),
            /* isTransient= */ true,
            null);
      }
      TopicReservation reservation = createReservation(session, sink, description);
      String ownerId = reservation.formatOwnerId(clusterId, storage);
      List<Long> endOffsets = session.listOffsets(description, OffsetSpec.latest());
      if (TopicReservation.isEmpty(endOffsets)) {
        if (!session.hasTransactionalId(reservation.formatEarlierLockId())) {
          reservation.appendMarker(ownerId);
        }
      } else if (reservation.isOwnedBy(ownerId)) {
        // A deleted job's sink may have a request in flight. It commits no first rows after a
        // foreign marker, and rows that precede the marker make the topic a used one.
        // The sink of a large topic has fenced the producer of each earlier marker, hence a new id.
        reservation.appendMarkers(ownerId + "-" + Uuid.randomUuid(), endOffsets);
        if (!reservation.isUnused(session.listOffsets(description, OffsetSpec.latest()))) {
          return false;
        }
      }
      return reservation.isOwnedBy(ownerId) && reservation.tryAcquireEarlierLock(session, ownerId);
    }
  }

  /** Reserves a stored sink's topic if it is empty, as one of a release up to 0.4.1 can be. */
  public void reserveStoredResultTopic(SinkPlan sink, ResultTopic topic, long clusterId)
      throws TopicException {
    try (AdminSession session = openSession(sink, topic)) {
      TopicDescription description = session.findTopic(topic.topicId()).orElse(null);
      if (description != null && isEmpty(session, description)) {
        TopicReservation reservation = createReservation(session, sink, description);
        String ownerId = reservation.formatOwnerId(clusterId, storage);
        reservation.confirmEarlierLock(session, ownerId);
        reservation.appendMarker(ownerId);
      }
    }
  }

  /** Connects to the Kafka cluster of {@code sink}, for requests about claims. */
  public TransactionalIds openTransactionalIds(SinkPlan sink) throws TopicException {
    return openSession(sink.bootstrapServers(), sink.topic());
  }

  /** Returns the job's consumer group. It has no members, and only holds offsets. */
  public static String formatGroupId(JobTopology job) {
    return "braid-" + job.uniqueName();
  }

  /**
   * Stores the {@code offsets} of the sources of {@code viewGroup}, by source index. The sources of
   * added views run on any worker, so they pass theirs on through a consumer group of their own.
   * The job's group gets the lowest offset of all views.
   *
   * @param areViewsAligned all views have stopped at the same offsets, even if the added views have
   *     not committed them yet
   */
  public void commitGroupOffsets(
      JobTopology job,
      int viewGroup,
      Map<Integer, Long> offsets,
      String metadata,
      boolean areViewsAligned)
      throws TopicException {
    SourcePlan source = job.plan().source();
    try (AdminSession session =
        bindToJob(job).openSession(source.bootstrapServers(), source.topic())) {
      new GroupOffsets(session, job).commitOffsets(viewGroup, offsets, metadata, areViewsAligned);
    }
  }

  /** Removes the signatures of all clusters from the offsets of the job's consumer groups. */
  public void clearGroupSignatures(JobTopology job) throws TopicException {
    SourcePlan source = job.plan().source();
    try (AdminSession session =
        bindToJob(job).openSession(source.bootstrapServers(), source.topic())) {
      new GroupOffsets(session, job).clearMetadata();
    }
  }

  /** Returns the last commits for the sources of {@code viewGroup}, by source index. */
  public Map<Integer, GroupOffset> readGroupOffsets(JobTopology job, int viewGroup)
      throws TopicException {
    SourcePlan source = job.plan().source();
    try (AdminSession session =
        bindToJob(job).openSession(source.bootstrapServers(), source.topic())) {
      return new GroupOffsets(session, job).readOffsets(viewGroup);
    }
  }

  /**
   * Returns the offsets of {@link #readGroupOffsets}, or none if Kafka refuses the authenticated
   * request, as it does without {@code Read} on the group.
   */
  public Map<Integer, Long> readGroupOffsetsIfPermitted(JobTopology job, int viewGroup)
      throws TopicException {
    Map<Integer, Long> offsets = new HashMap<>();
    try {
      readGroupOffsets(job, viewGroup)
          .forEach((sourceIndex, committed) -> offsets.put(sourceIndex, committed.offset()));
    } catch (TopicException failure) {
      if (failure.isTransient() || failure.getCause() instanceof AuthenticationException) {
        throw failure;
      }
    }
    return offsets;
  }

  /** Returns the consumer group of the sources of {@code viewGroup}. */
  public static String formatGroupId(JobTopology job, int viewGroup) {
    return formatGroupId(job) + (viewGroup == job.findPrimaryGroup() ? "" : "." + viewGroup);
  }

  /** Returns the result of {@code query} for each topic. All come from one Kafka cluster. */
  private <T> List<T> queryInputTopics(SourcePlan source, TopicQuery<T> query)
      throws TopicException {
    List<T> results = new ArrayList<>();
    TopicAdministrator bound = this;
    for (String name : source.listTopics()) {
      try (AdminSession session = bound.openSession(source.bootstrapServers(), name)) {
        bound = bindToCluster(source.bootstrapServers(), session.getClusterId());
        results.add(query.runQuery(session, name));
      }
    }
    return results;
  }

  private static <T> String joinIds(List<T> topics, Function<T, String> idGetter) {
    return String.join(SourcePlan.TOPIC_SEPARATOR, topics.stream().map(idGetter).toList());
  }

  private static <T, V> List<V> concatenateLists(List<T> topics, Function<T, List<V>> listGetter) {
    return topics.stream().map(listGetter).flatMap(List::stream).toList();
  }

  private static <T> SourceLayout createLayout(
      List<T> topics, Function<T, List<Long>> offsetGetter) {
    return SourceLayout.ofPartitionCounts(
        topics.stream().map(offsetGetter).map(List::size).toList());
  }

  private static boolean isEmpty(AdminSession session, TopicDescription topic)
      throws TopicException {
    return TopicReservation.isEmpty(session.listOffsets(topic, OffsetSpec.latest()));
  }

  private TopicReservation createReservation(
      AdminSession session, SinkPlan sink, TopicDescription topic) {
    return new TopicReservation(
        KafkaSettings.select(clientSettings, sink.bootstrapServers()),
        new TopicReference(
            sink.bootstrapServers(), sink.topic(), topic.topicId(), session.getClusterId()));
  }

  private AdminSession openSession(SinkPlan sink, ResultTopic topic) throws TopicException {
    return bindToCluster(sink.bootstrapServers(), topic.clusterId())
        .openSession(sink.bootstrapServers(), sink.topic());
  }

  private AdminSession openSession(String bootstrapServers, String topic) throws TopicException {
    return new AdminSession(
        connector,
        clientSettings,
        bootstrapServers,
        topic,
        clusterIdsByBootstrapServers.get(bootstrapServers));
  }

  private void checkBrokerSupport(String bootstrapServers, TopicDescription topic)
      throws TopicException {
    TopicReference reference = new TopicReference(bootstrapServers, topic.name(), topic.topicId());
    List<Node> leaders =
        topic.partitions().stream()
            .map(TopicPartitionInfo::leader)
            .filter(leader -> leader != null && !leader.isEmpty())
            .distinct()
            .toList();
    if (BrokerSupport.isUnsupported(
        KafkaSettings.select(clientSettings, bootstrapServers).getProperties(),
        reference,
        leaders)) {
      throw TopicException.ofRefusal(BrokerSupport.describeRequirement(reference));
    }
  }

  private Replication describeReplication(SourcePlan source) throws TopicException {
    TopicQuery<Replication> query =
        (session, name) -> {
          int replicaCount =
              findInputTopic(session, source, name).partitions().stream()
                  .mapToInt(partition -> partition.replicas().size())
                  .max()
                  .orElse(1);
          return Replication.ofTopic(replicaCount, session.describeConfig());
        };
    return queryInputTopics(source, query).stream().reduce(Replication::raiseTo).orElseThrow();
  }

  /**
   * Returns whether the first record of each of {@code partitions} is older than any window that
   * the view still has. The deleted records before it are then rows of expired windows too.
   */
  private static boolean startWithExpiredRows(
      AdminSession session,
      TopicDescription topic,
      @Nullable WindowPlan window,
      int[] partitions,
      LongPredicate hasLiveRowsThrough)
      throws TopicException {
    Optional<Long> lifetimeMillis = CleanupSettings.findRowLifetimeMillis(window);
    if (lifetimeMillis.isEmpty()) {
      return false;
    }
    long expiredThroughMillis = System.currentTimeMillis() - lifetimeMillis.get();
    List<Long> timestamps = session.listFirstTimestamps(topic, 0);
    LongSummaryStatistics firstMillis =
        IntStream.of(partitions).mapToLong(timestamps::get).summaryStatistics();
    return firstMillis.getMin() >= 0
        && firstMillis.getMax() <= expiredThroughMillis
        && !hasLiveRowsThrough.test(firstMillis.getMax());
  }

  private static void checkRetentionIsExtensible(
      AdminSession session, SinkPlan sink, long retentionMillis) throws TopicException {
    try {
      session.validateSettings(
          Map.of(TopicConfig.RETENTION_MS_CONFIG, Long.toString(Long.MAX_VALUE)));
    } catch (TopicException failure) {
      throw failure.isTransient()
          ? failure
          : TopicException.ofRefusal(
              "Result topic '%s' has retention.ms=%d, which the rows of unexpired windows can outlive, and Braid cannot raise it. Grant AlterConfigs on the topic, or set retention.ms=-1. %s"
                  .formatted(sink.topic(), retentionMillis, failure.getMessage()));
    }
  }

  /** Returns false if Kafka refuses the change, as it does without the permission AlterConfigs. */
  private static boolean tryAlterSettings(
      AdminSession session, SinkPlan sink, Map<String, String> changes) throws TopicException {
    try {
      session.alterSettings(changes);
      LOG.info("Set {} on result topic {}", changes, sink.topic());
      return true;
    } catch (TopicException failure) {
      if (failure.isTransient()) {
        throw failure;
      }
      LOG.warn("Cannot set {} on result topic {}: {}", changes, sink.topic(), failure.getMessage());
      return false;
    }
  }

  private static TopicDescription findInputTopic(
      AdminSession session, SourcePlan source, String name) throws TopicException {
    TopicDescription topic =
        session
            .findTopic()
            .orElseThrow(
                () ->
                    TopicException.ofRefusal(
                        "Input topic '%s' does not exist in Kafka at %s"
                            .formatted(name, source.bootstrapServers())));
    TopicSettings settings = session.describeSettings();
    if (settings.isCompacted()) {
      throw TopicException.ofRefusal(settings.describeCompaction(name));
    }
    return topic;
  }
}
