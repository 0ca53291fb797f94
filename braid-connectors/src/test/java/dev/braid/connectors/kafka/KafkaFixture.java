package dev.braid.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.Connectors;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.TopicClaim;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** One worker's connectors on a cluster, with Kafka's stock clients as the independent side. */
final class KafkaFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  static final long FETCH_BUDGET_BYTES = 16 << 20;
  private static final AtomicInteger TOPIC_COUNT = new AtomicInteger();

  final LocalKafka kafka;
  final Admin admin;
  final TopicAdministrator administrator = new TopicAdministrator(List.of(), "file:///store");
  final KafkaConnectors worker = new KafkaConnectors(List.of(), new MemoryPool(FETCH_BUDGET_BYTES));
  private final ExecutorService loop = Executors.newSingleThreadExecutor();
  private final Connectors connectors = worker.createConnectors(loop);

  KafkaFixture(LocalKafka kafka) {
    this.kafka = kafka;
    this.admin = Admin.create(Map.of("bootstrap.servers", kafka.getBootstrapServers()));
  }

  static String generateTopicName() {
    return "topic-" + TOPIC_COUNT.incrementAndGet();
  }

  static List<String> generateValues(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(index -> prefix + index).toList();
  }

  String createTopic(int partitionCount) throws IOException {
    String topic = generateTopicName();
    kafka.createTopic(topic, partitionCount);
    return topic;
  }

  void recreateTopic(String topic, int partitionCount) throws Exception {
    admin.deleteTopics(List.of(topic)).all().get();
    kafka.createTopic(topic, partitionCount);
  }

  SourcePlan createSourcePlan(String topic) {
    return new SourcePlan("events", kafka.getBootstrapServers(), topic, List.of(), false);
  }

  SinkPlan createSinkPlan(String topic) {
    return new SinkPlan("results", 0, kafka.getBootstrapServers(), topic, 100);
  }

  JobTopology createInputJob(String topic) throws TopicException {
    SourcePlan source = createSourcePlan(topic);
    return createJob(
        new JobPlan(source, List.of(), List.of()),
        administrator.describeInputTopic(source),
        List.of());
  }

  /** Prepares the result topic of a view without windows, whose input has the default settings. */
  ResultTopic prepareResultTopic(String topic, int partitionCount, int taskCount)
      throws IOException, TopicException {
    kafka.createTopic("input", 1);
    return administrator.prepareResultTopic(
        createSourcePlan("input"), null, createSinkPlan(topic), partitionCount, taskCount);
  }

  /** Creates a job with one sink task, whose values take their full size on the wire. */
  JobTopology createUncompressedResultJob(String topic, int partitionCount)
      throws IOException, TopicException {
    kafka.createTopic(topic, partitionCount, Map.of("cleanup.policy", "compact"));
    return createResultJob(topic, partitionCount, 1);
  }

  JobTopology createResultJob(String topic, int partitionCount, int taskCount)
      throws IOException, TopicException {
    SinkPlan sink = createSinkPlan(topic);
    ResultTopic result = prepareResultTopic(topic, partitionCount, taskCount);
    return createJob(
        new JobPlan(createSourcePlan(topic), List.of(), List.of(sink)),
        new InputTopic(result.topicId(), result.startOffsets()),
        List.of(result));
  }

  InputPartition openPartition(String topic, int partition) throws TopicException {
    return openPartition(createInputJob(topic), partition);
  }

  InputPartition openPartition(JobTopology job, int partition) {
    return connectors.openInputPartition(job, partition);
  }

  ResultWriter openWriter(JobTopology job, int taskIndex) {
    return connectors.openResultWriter(job, new TaskId(TaskKind.SINK, 0, taskIndex));
  }

  ResultWriter openWriter(JobTopology job, Supplier<TopicClaim> claim) {
    return worker
        .createConnectors(loop, (topology, sinkIndex) -> claim.get())
        .openResultWriter(job, new TaskId(TaskKind.SINK, 0, 0));
  }

  KafkaProducer<String, String> createProducer(Map<String, String> overrides) {
    Map<String, Object> settings = new HashMap<>(overrides);
    settings.put("bootstrap.servers", kafka.getBootstrapServers());
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  KafkaProducer<String, String> createTransactionalProducer() {
    KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", generateTopicName(), "retry.backoff.ms", "10"));
    producer.initTransactions();
    return producer;
  }

  /** Appends {@code values} to partition 0. */
  void produceValues(String topic, List<String> values) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      sendValues(producer, topic, values);
    }
  }

  static void sendValues(KafkaProducer<String, String> producer, String topic, List<String> values)
      throws Exception {
    List<Future<?>> acknowledgements = new ArrayList<>();
    for (String value : values) {
      acknowledgements.add(producer.send(new ProducerRecord<>(topic, 0, "key", value)));
    }
    producer.flush();
    for (Future<?> acknowledgement : acknowledgements) {
      acknowledgement.get();
    }
  }

  /** Returns the committed values, once the transactions of all earlier records have ended. */
  List<String> consumeValues(String topic, int partition) throws Exception {
    TopicPartition key = new TopicPartition(topic, partition);
    long endOffset =
        admin.listOffsets(Map.of(key, OffsetSpec.latest())).partitionResult(key).get().offset();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            kafka.getBootstrapServers(),
            "isolation.level",
            "read_committed",
            "fetch.max.wait.ms",
            20,
            "auto.offset.reset",
            "earliest");
    List<String> values = new ArrayList<>();
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(key));
      waitUntil(
          () -> {
            consumer.poll(Duration.ofMillis(20)).forEach(record -> values.add(record.value()));
            return consumer.position(key) >= endOffset;
          });
    }
    return values;
  }

  /** Adds records whose key and value are both an element of {@code values}. */
  static ResultBatch addRecords(ResultBatch batch, int partition, List<String> values) {
    for (String value : values) {
      byte[] bytes = value.getBytes(UTF_8);
      ByteWriter writer = new ByteWriter();
      writer.writeBytes(bytes, 0, bytes.length);
      batch.addRecord(partition, bytes, 0, bytes.length, writer);
    }
    return batch;
  }

  static long[] commitValues(ResultWriter writer, int partition, List<String> values)
      throws Exception {
    ResultBatch batch = addRecords(new ResultBatch(), partition, values);
    return waitForResult(callback -> writer.commitBatch(batch, callback));
  }

  /** Returns the result of {@code request}, or throws its failure. */
  static <T> T waitForResult(Consumer<Callback<T>> request) throws Exception {
    CompletableFuture<T> result = new CompletableFuture<>();
    request.accept(Callback.of(result::complete, result::completeExceptionally));
    try {
      return result.get(TIMEOUT.toSeconds(), SECONDS);
    } catch (ExecutionException failure) {
      throw (Exception) failure.getCause();
    }
  }

  /** Repeats {@code request} after each transient failure, as a task does. */
  static <T> T retryUntilResult(Consumer<Callback<T>> request) throws Exception {
    List<T> results = new ArrayList<>();
    waitUntil(
        () -> {
          try {
            return results.add(waitForResult(request));
          } catch (RetriableException transientFailure) {
            return false;
          }
        });
    return results.get(0);
  }

  /** Repeats {@code action} until it fails permanently. */
  static PermanentFailureException waitForPermanentFailure(Callable<?> action) throws Exception {
    List<PermanentFailureException> failures = new ArrayList<>();
    waitUntil(
        () -> {
          try {
            action.call();
            return false;
          } catch (PermanentFailureException failure) {
            return failures.add(failure);
          }
        });
    return failures.get(0);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(20);
    }
  }

  @Override
  public void close() throws IOException {
    worker.close();
    loop.shutdownNow();
    admin.close(Duration.ZERO);
    for (KafkaBroker broker : kafka.getBrokers()) {
      broker.kill();
    }
  }

  static JobTopology createJob(JobPlan plan, InputTopic input, List<ResultTopic> results) {
    return new JobTopology(
        plan.source().topic().hashCode() & Integer.MAX_VALUE,
        "job",
        "job-" + plan.source().topic(),
        plan,
        Parallelism.ofAggregateCount(1),
        HotKeyPolicy.DEFAULT,
        input,
        results);
  }
}
