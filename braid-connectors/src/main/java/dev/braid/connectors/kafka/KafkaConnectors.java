package dev.braid.connectors.kafka;

import dev.braid.base.memory.MemoryPool;
import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.client.Futures;
import dev.braid.connectors.kafka.fetch.FetchBudget;
import dev.braid.connectors.kafka.fetch.FetchScheduler;
import dev.braid.connectors.kafka.fetch.KafkaInputPartition;
import dev.braid.connectors.kafka.fetch.PartitionFetcher;
import dev.braid.connectors.kafka.fetch.PartitionFetcher.MissingOffsets;
import dev.braid.connectors.kafka.fetch.ScanBudget;
import dev.braid.connectors.kafka.result.KafkaResultWriter;
import dev.braid.connectors.kafka.result.ResultExecutors;
import dev.braid.connectors.kafka.result.WriterClaim;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.health.ExternalService;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.cache.Cache;
import org.apache.kafka.common.cache.LRUCache;
import org.jspecify.annotations.Nullable;

/** A worker's connections to Kafka, which all of its tasks share. It is thread-safe. */
public final class KafkaConnectors implements AutoCloseable {
  /** A task keeps using an evicted client; it only stops sharing requests with later tasks. */
  private static final int MAX_CACHED_TOPIC_COUNT = 1024;

  private static final long SILENCE_SAMPLE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record SilenceSample(long expiryNanos, Map<String, Long> millisByAddress) {}

  private final List<KafkaSettings> clientSettings;
  private final Map<KafkaSettings, FetchScheduler> schedulers = new HashMap<>();
  private final Map<ClientThread, SilenceSample> silenceSamples = new ConcurrentHashMap<>();
  private final FetchBudget fetchBudget;
  private final ResultExecutors executors = ResultExecutors.createExecutors();
  private final Cache<TopicReference, TopicClient> clients = new LRUCache<>(MAX_CACHED_TOPIC_COUNT);
  private final Cache<String, TopicClient> clientsByBootstrapServers =
      new LRUCache<>(MAX_CACHED_TOPIC_COUNT);
  private final Cache<String, Boolean> warmedJobNames = new LRUCache<>(MAX_CACHED_TOPIC_COUNT);

  /** {@code fetchMemory} limits the input that is in flight or buffered, for all jobs. */
  public KafkaConnectors(List<KafkaSettings> clientSettings, MemoryPool fetchMemory) {
    this.clientSettings = List.copyOf(clientSettings);
    this.fetchBudget = new FetchBudget(fetchMemory);
    startThread(KafkaSettings.PLAINTEXT);
    clientSettings.forEach(this::startThread);
  }

  /** Returns connectors whose sinks all have {@link TopicClaim#INITIAL}. */
  public Connectors createConnectors(Executor loop) {
    return createConnectors(loop, (job, sinkIndex) -> TopicClaim.INITIAL);
  }

  /**
   * Returns the connectors for one event loop. All of their callbacks run through {@code loop}.
   *
   * @param claims returns the current claim of a job's sink by its index, on any thread
   */
  public Connectors createConnectors(
      Executor loop, BiFunction<JobTopology, Integer, TopicClaim> claims) {
    return new Connectors() {
      @Override
      public InputPartition openInputPartition(JobTopology job, int partition) {
        SourceLayout.Location location = job.locateSource(partition);
        return new KafkaInputPartition(
            getInputClient(job, location.topicIndex()),
            location.partition(),
            selectScheduler(job.plan().source().bootstrapServers()),
            job.id(),
            loop);
      }

      @Override
      public ResultWriter openResultWriter(JobTopology job, TaskId sinkTask) {
        return openWriter(job, sinkTask, loop, () -> claims.apply(job, sinkTask.stage()));
      }
    };
  }

  /**
   * Connects to the job's brokers and loads the classes that its tasks need, in the background, so
   * that a task that moves to this worker does not wait for that. Later calls have no effect,
   * unless the job has gained a sink or changed a Kafka address.
   */
  public synchronized void warmUp(JobTopology job) {
    String key = job.uniqueName() + "/" + ExternalService.listKafkaClusters(job.plan());
    if (warmedJobNames.get(key) != null) {
      return;
    }
    warmedJobNames.put(key, true);
    for (int topicIndex = 0; topicIndex < job.input().listTopicIds().size(); topicIndex++) {
      TopicClient input = getInputClient(job, topicIndex);
      ClientThread thread = input.thread();
      Futures.ignoreOutcome(
          thread
              .submitOperation(() -> input.offsets().requestOffsets(0))
              .thenComposeAsync(offsets -> fetchLastBatch(input, offsets), thread));
    }
    for (int sink : job.plan().listActiveSinks()) {
      openWriter(job, new TaskId(TaskKind.SINK, sink, 0), Runnable::run, () -> TopicClaim.INITIAL);
    }
  }

  /** Lets {@link #probeBrokers} reach the job's Kafka clusters, and sends no request. */
  public void prepareProbes(JobTopology job) {
    getInputClient(job, 0);
    for (int sink : job.plan().listActiveSinks()) {
      getResultClient(job, sink);
    }
  }

  /**
   * Runs {@code onAnswer}, on any thread, if a broker answers a request. Without an earlier {@link
   * #warmUp} or {@link #prepareProbes} of a job that uses {@code bootstrapServers}, it sends none.
   * A quota can delay the request by seconds, so a recent throttled response counts too.
   */
  public void probeBrokers(String bootstrapServers, Runnable onAnswer) {
    ClientThread thread = selectThread(bootstrapServers);
    thread.execute(
        () -> {
          silenceSamples.put(
              thread,
              new SilenceSample(
                  System.nanoTime() + SILENCE_SAMPLE_LIFETIME_NANOS, thread.pollSilenceMillis()));
          TopicClient client = findClient(bootstrapServers);
          if (client != null
              && client.metadata().listProbedBrokers().stream()
                  .anyMatch(thread::hasRecentThrottledResponse)) {
            // Probes would add requests faster than a throttled class sends them.
            onAnswer.run();
          } else if (client != null) {
            Futures.ignoreOutcome(client.metadata().probeBrokers().thenRun(onAnswer));
          }
        });
  }

  /** Makes readers at the end of their partition fetch at most once in {@code intervalNanos}. */
  public void setMinLiveFetchInterval(long intervalNanos) {
    schedulers.values().forEach(scheduler -> scheduler.setMinLiveInterval(intervalNanos));
  }

  /** Returns {@link ClientThread#pollSilenceMillis} as of a recent {@link #probeBrokers}. */
  public Map<String, Long> collectBrokerSilenceMillis() {
    Map<String, Long> silences = new TreeMap<>();
    silenceSamples.values().stream()
        .filter(sample -> System.nanoTime() - sample.expiryNanos() < 0)
        .forEach(sample -> silences.putAll(sample.millisByAddress()));
    return silences;
  }

  /** Returns the threads that talk to brokers. */
  public List<Executor> listThreads() {
    return schedulers.values().stream().<Executor>map(FetchScheduler::getThread).toList();
  }

  /** Closes the connections without waiting. Requests in progress never complete. */
  @Override
  public void close() {
    schedulers.values().forEach(scheduler -> scheduler.getThread().close());
    executors.close();
  }

  CompletableFuture<?> fenceProducers(JobTopology job, TaskId sinkTask) {
    return openWriter(job, sinkTask, Runnable::run, () -> TopicClaim.INITIAL).fenceProducers();
  }

  private static CompletableFuture<?> fetchLastBatch(TopicClient input, PartitionOffsets offsets) {
    long offset = Math.max(offsets.startOffset(), offsets.stableOffset() - 1);
    return new PartitionFetcher(input, 0, offset, MissingOffsets.SKIP).fetchRecords();
  }

  private KafkaResultWriter openWriter(
      JobTopology job, TaskId sinkTask, Executor loop, Supplier<TopicClaim> claim) {
    ResultTopic topic = job.results().get(sinkTask.stage());
    TopicClient client = getResultClient(job, sinkTask.stage());
    KafkaResultWriter writer =
        new KafkaResultWriter(
            client,
            executors,
            () -> new ScanBudget(client.thread(), fetchBudget, job.id()),
            loop,
            "braid-"
                + job.uniqueName()
                + "-"
                + job.getTaskName(sinkTask)
                + Objects.requireNonNullElse(topic.transactionalIdSuffix(), ""),
            topic,
            sinkTask.index(),
            new WriterClaim(client, job, sinkTask, claim),
            // An unused one ends with a marker beyond the scan offsets of a stop (R17).
            /* mayOpenTransactionsEarly= */ !job.plan().deduplicates());
    writer.warmUp();
    return writer;
  }

  private void startThread(KafkaSettings settings) {
    ClientThread thread = ClientThread.startThread(settings.getProperties());
    fetchBudget.limitResponses(thread);
    schedulers.put(settings, new FetchScheduler(thread, fetchBudget));
  }

  private FetchScheduler selectScheduler(String bootstrapServers) {
    return Objects.requireNonNull(
        schedulers.get(KafkaSettings.select(clientSettings, bootstrapServers)));
  }

  private ClientThread selectThread(String bootstrapServers) {
    return selectScheduler(bootstrapServers).getThread();
  }

  private synchronized @Nullable TopicClient findClient(String bootstrapServers) {
    return clientsByBootstrapServers.get(bootstrapServers);
  }

  private TopicClient getInputClient(JobTopology job, int topicIndex) {
    SourcePlan source = job.plan().source();
    return getClient(
        source.bootstrapServers(),
        source.listTopics().get(topicIndex),
        job.input().listTopicIds().get(topicIndex),
        job.input().clusterId());
  }

  private TopicClient getResultClient(JobTopology job, int sinkIndex) {
    SinkPlan sink = job.plan().sinks().get(sinkIndex);
    ResultTopic topic = job.results().get(sinkIndex);
    return getClient(sink.bootstrapServers(), sink.topic(), topic.topicId(), topic.clusterId());
  }

  private synchronized TopicClient getClient(
      String bootstrapServers, String name, String topicId, @Nullable String clusterId) {
    TopicReference topic =
        new TopicReference(bootstrapServers, name, Uuid.fromString(topicId), clusterId);
    TopicClient client = clients.get(topic);
    if (client == null) {
      client = TopicClient.createClient(selectThread(bootstrapServers), topic);
      clients.put(topic, client);
    }
    clientsByBootstrapServers.put(bootstrapServers, client);
    return client;
  }
}
