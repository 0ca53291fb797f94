package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.Backlog.produceBacklog;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.connectors.kafka.client.ClientThread;
import dev.braid.connectors.kafka.fetch.PartitionFetcher;
import dev.braid.connectors.kafka.topic.TopicClient;
import dev.braid.connectors.kafka.topic.TopicReference;
import dev.braid.core.job.JobTopology;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Input under the broker's quotas for the client id {@code braid}. */
class InputQuotaIT extends ProxiedBrokerTestBase {
  private static final int TIMEOUT_MILLIS = (int) KafkaFixture.TIMEOUT.toMillis();
  private static final ClientQuotaEntity CLIENT =
      new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, "braid"));

  @AfterEach
  void removeQuotas() throws Exception {
    setQuota("producer_byte_rate", null);
    setQuota("consumer_byte_rate", null);
    setQuota("request_percentage", null);
  }

  /** At three requests a second, the queued probes outlast the timeout. */
  @Test
  void throttledResponsesAnswerAProbeThatIsStillQueued() throws Exception {
    JobTopology job = fixture.createInputJob(fixture.createTopic(1));
    String servers = job.plan().source().bootstrapServers();
    worker.warmUp(job);
    setQuota("request_percentage", 0.0001);
    for (int index = 0; index < 1000; index++) {
      worker.probeBrokers(servers, () -> {});
    }

    AtomicBoolean isAnswered = new AtomicBoolean();
    KafkaFixture.waitUntil(
        () -> {
          worker.probeBrokers(servers, () -> isAnswered.set(true));
          return isAnswered.get();
        });
  }

  /** At three requests a second, queued probes would outlast the timeout. */
  @Test
  void probesDoNotQueueAtAThrottlingBroker() throws Exception {
    JobTopology job = fixture.createInputJob(produceBacklog(fixture, 1, 1, Map.of()).topic());
    new CheckedReader(connectors.openInputPartition(job, 0), 0).readThrough(1);
    worker.warmUp(job);
    ClientThread thread = (ClientThread) worker.listThreads().get(0);
    Node broker = fixture.admin.describeCluster().nodes().get().iterator().next();
    Supplier<CompletableFuture<ApiVersionsResponse>> request =
        () ->
            thread.sendRequest(
                broker,
                new ApiVersionsRequest.Builder(),
                ApiVersionsResponse.class,
                TIMEOUT_MILLIS);
    setQuota("request_percentage", 0.0001);
    KafkaFixture.waitUntil(() -> runOperation(thread, request).throttleTimeMs() > 0);

    runOperation(
        thread,
        () ->
            request
                .get()
                .thenRun(
                    () -> {
                      for (int index = 0; index < 300; index++) {
                        worker.probeBrokers(job.plan().source().bootstrapServers(), () -> {});
                      }
                    }));

    assertThat(runOperation(thread, request).data().errorCode()).isZero();
  }

  /** A sink leaves its connection like this when its next request goes to another broker. */
  @Test
  void connectionThatAWriteLeftThrottledDelaysNeitherRecordsNorOffsets() throws Exception {
    String topic = fixture.createTopic(1);
    Uuid id = Uuid.fromString(fixture.createInputJob(topic).input().topicId());
    setQuota("producer_byte_rate", 100.0);

    try (ClientThread thread = ClientThread.startThread(Map.of())) {
      TopicClient client =
          TopicClient.createClient(
              thread, new TopicReference(fixture.kafka.getBootstrapServers(), topic, id));
      runOperation(thread, client.metadata()::refreshLeadersAndSettings);
      KafkaFixture.waitUntil(
          () ->
              runOperation(thread, () -> writeRecord(client)).throttleTimeMs()
                  > 2 * KafkaFixture.TIMEOUT.toMillis());

      for (int count = 0; count < 10; count++) {
        PartitionFetcher fetcher =
            new PartitionFetcher(client, 0, 0, PartitionFetcher.MissingOffsets.FAIL);
        assertThat(runOperation(thread, () -> client.offsets().requestOffsets(0)).endOffset())
            .isPositive();
        assertThat(runOperation(thread, fetcher::fetchRecords).toOffset()).isPositive();
      }
    }
  }

  @Test
  void throttledBacklogCompletesBesideALiveReader() throws Exception {
    Backlog backlog = produceBacklog(fixture, 16, 1200, Map.of());
    Backlog live = produceBacklog(fixture, 1, 0, Map.of());
    setQuota("consumer_byte_rate", 1_000_000.0);
    CheckedReader liveReader = openReaders(live).get(0);
    List<String> values = generateValues("x".repeat(1000), 2);

    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      List<Future<?>> results = startReading(backlog, openReaders(backlog));
      int sentCount = 0;
      while (!results.stream().allMatch(Future::isDone)) {
        sendValues(producer, live.topic(), values);
        sentCount += values.size();
        assertThat(liveReader.readThrough(sentCount)).hasSize(sentCount);
      }
      waitForAll(results);
    }
  }

  private static CompletableFuture<ProduceResponse> writeRecord(TopicClient client) {
    MemoryRecords records =
        MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[200_000]));
    ProduceRequestData data =
        new ProduceRequestData().setAcks((short) 1).setTimeoutMs(TIMEOUT_MILLIS);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(client.getTopic().name())
                .setTopicId(client.getTopic().id())
                .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    return client
        .thread()
        .sendRequest(
            client.metadata().getLeader(0),
            ProduceRequest.builder(data),
            ProduceResponse.class,
            TIMEOUT_MILLIS);
  }

  private static <T> T runOperation(ClientThread thread, Supplier<CompletableFuture<T>> operation)
      throws Exception {
    return thread.submitOperation(operation).get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Removes the quota if {@code bytesPerSecond} is null. */
  private static void setQuota(String name, Double bytesPerSecond) throws Exception {
    ClientQuotaAlteration.Op change = new ClientQuotaAlteration.Op(name, bytesPerSecond);
    fixture
        .admin
        .alterClientQuotas(List.of(new ClientQuotaAlteration(CLIENT, List.of(change))))
        .all()
        .get();
    KafkaFixture.waitUntil(
        () -> {
          Map<String, Double> quotas =
              fixture
                  .admin
                  .describeClientQuotas(ClientQuotaFilter.all())
                  .entities()
                  .get()
                  .getOrDefault(CLIENT, Map.of());
          return Objects.equals(quotas.get(name), bytesPerSecond);
        });
  }
}
