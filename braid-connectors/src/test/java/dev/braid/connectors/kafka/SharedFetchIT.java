package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.Backlog.produceBacklog;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.InputStall;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAccumulator;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Many readers of one worker, with little memory, little bandwidth or few connections. */
class SharedFetchIT extends ProxiedBrokerTestBase {
  /** Three connections for metadata, and eight for the three classes of input fetches. */
  private static final int MAX_INPUT_CONNECTION_COUNT = 11;

  @Test
  void readsABacklogOverASlowLinkWithoutDelayingALiveReaderOrASmallJob() throws Exception {
    Backlog backlog = produceBacklog(fixture, 64, 3125, Map.of("batch.size", "100000"));
    Backlog smallBacklog = produceBacklog(fixture, 1, 5000, Map.of());
    Backlog live = produceBacklog(fixture, 1, 0, Map.of());
    proxy.setBytesPerSecond(10_000_000);
    CheckedReader liveReader = openReaders(live).get(0);

    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      List<Future<?>> results = startReading(backlog, openReaders(backlog));
      List<Future<?>> smallResults = startReading(smallBacklog, openReaders(smallBacklog));
      for (int count = 1; count <= 20; count++) {
        sendValues(producer, live.topic(), List.of("live"));
        assertThat(liveReader.readThrough(count)).hasSize(count);
      }
      waitForAll(smallResults);

      assertThat(results).anyMatch(result -> !result.isDone());
      waitForAll(results);
    }
  }

  @Test
  void readsOneBatchWhoseTransferOutlastsTheTimeout() throws Exception {
    Backlog backlog =
        produceBacklog(fixture, 1, 700, Map.of("batch.size", "1000000", "linger.ms", "60000"));
    proxy.setBytesPerSecond(100_000);

    backlog.assertAllValues(openReaders(backlog).get(0), 0);
  }

  @Test
  void readsMorePartitionsThanTheBrokerAllowsConnections() throws Exception {
    Backlog backlog = produceBacklog(fixture, 128, 10, Map.of());
    setMaxConnectionsPerIp(100);
    try {
      waitForAll(startReading(backlog, openReaders(backlog)));
      assertEndOffsets(backlog);

      assertThat(proxy.getConnectionCount()).isBetween(1, MAX_INPUT_CONNECTION_COUNT);
    } finally {
      setMaxConnectionsPerIp(Integer.MAX_VALUE);
    }
  }

  @Test
  void refusedConnectionsFailNoRequest() throws Exception {
    Backlog backlog = produceBacklog(fixture, 16, 2000, Map.of());
    JobTopology job = createProxiedJob(backlog.topic());
    proxy.setMaxConnectionCount(2);
    RecordReader liveReader =
        connectors.openInputPartition(job, 0).openReader(backlog.recordCount(), () -> {});

    List<Future<?>> results = startReading(backlog, openReaders(backlog));
    waitUntil(
        () -> {
          assertThat(liveReader.findStall()).isNull();
          return results.stream().allMatch(Future::isDone);
        });
    waitForAll(results);
    assertEndOffsets(backlog);

    // A probe is not retried, so it has no answer if its request fails.
    CountDownLatch answers = new CountDownLatch(20);
    for (int index = 0; index < 20; index++) {
      worker.probeBrokers(proxy.getAddress(), answers::countDown);
    }
    waitUntil(() -> answers.getCount() == 0);
    assertThat(proxy.getRefusalCount()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"none,16384", "none,1000000", "zstd,1000000"})
  void pausedReadersStayWithinTheBudgetAndBlockNoOtherReader(String compression, String batchSize)
      throws Exception {
    Backlog backlog =
        produceBacklog(
            fixture,
            40,
            2500,
            Map.of("compression.type", compression, "batch.size", batchSize, "linger.ms", "100"));
    List<CheckedReader> readers = openReaders(backlog);

    for (CheckedReader reader : readers) {
      reader.readThrough(1);
      assertThat(fetchMemory.getUsedBytes()).isBetween(1L, KafkaFixture.FETCH_BUDGET_BYTES);
    }
    InputPartition partition = connectors.openInputPartition(createProxiedJob(backlog.topic()), 0);
    try (CheckedReader backfill = new CheckedReader(partition, 0)) {
      backlog.assertAllValues(backfill, 0);
    }
    waitForAll(startReading(backlog, readers));

    readers.forEach(CheckedReader::close);
    waitUntil(() -> fetchMemory.getUsedBytes() == 0);
  }

  @ParameterizedTest
  @CsvSource({"none", "zstd"})
  void pausedReadersHoldNoLargeRecord(String compression) throws Exception {
    Backlog backlog = produceBacklog(fixture, 40, 0, Map.of());
    List<String> values = List.of("first", "x".repeat(900_000), "last");
    try (KafkaProducer<String, String> producer =
        fixture.createProducer(
            Map.of("compression.type", compression, "batch.size", "1000000", "linger.ms", "100"))) {
      for (int partition = 0; partition < backlog.partitionCount(); partition++) {
        for (String value : values) {
          var unused = producer.send(new ProducerRecord<>(backlog.topic(), partition, null, value));
        }
      }
    }
    List<CheckedReader> readers = openReaders(backlog);

    for (int endOffset = 1; endOffset <= values.size(); endOffset++) {
      for (CheckedReader reader : readers) {
        assertThat(reader.readThrough(endOffset))
            .map(String::length)
            .isEqualTo(values.stream().limit(endOffset).map(String::length).toList());
        reader.releaseBatch();
        assertThat(fetchMemory.getUsedBytes()).isLessThan(KafkaFixture.FETCH_BUDGET_BYTES);
      }
    }
  }

  @Test
  void scanOfManyResultPartitionsStaysWithinTheBudget() throws Exception {
    int partitionCount = 40;
    JobTopology job = fixture.createResultJob(KafkaFixture.generateTopicName(), partitionCount, 1);
    ResultWriter writer = connectors.openResultWriter(job, new TaskId(TaskKind.SINK, 0, 0));
    long[] startOffsets = waitForResult(writer::initialize);
    ResultBatch batch = new ResultBatch();
    for (int partition = 0; partition < partitionCount; partition++) {
      KafkaFixture.addRecords(batch, partition, generateValues("x".repeat(10_000), 150));
    }
    long[] endOffsets = waitForResult(callback -> writer.commitBatch(batch, callback));
    LongAccumulator peakBytes = new LongAccumulator(Math::max, 0);

    long recordCount =
        KafkaFixture.<Long>waitForResult(
            callback ->
                writer.scanRecords(
                    startOffsets,
                    endOffsets,
                    (key, value) -> peakBytes.accumulate(fetchMemory.getUsedBytes()),
                    callback));

    assertThat(recordCount).isEqualTo(batch.getRecordCount());
    assertThat(peakBytes.get()).isBetween(1L, KafkaFixture.FETCH_BUDGET_BYTES);
    waitUntil(() -> fetchMemory.getUsedBytes() == 0);
  }

  @Test
  void readersOfOnePartitionGetAllRecordsFromTheirOwnOffsets() throws Exception {
    String topic = fixture.createTopic(1);
    InputPartition partition = connectors.openInputPartition(createProxiedJob(topic), 0);
    List<String> values = generateValues("value", 200);
    List<CheckedReader> readers = new ArrayList<>();
    Random random = new Random(11);

    try (KafkaProducer<String, String> producer = fixture.createProducer(Map.of())) {
      for (int offset = 0; offset < values.size(); offset++) {
        if (offset % 20 == 0) {
          readers.add(new CheckedReader(partition, offset));
        }
        sendValues(producer, topic, List.of(values.get(offset)));
        readers.get(random.nextInt(readers.size())).readThrough(offset + 1);
      }
    }

    for (int index = 0; index < readers.size(); index++) {
      assertThat(readers.get(index).readThrough(values.size()))
          .isEqualTo(values.subList(20 * index, values.size()));
    }
  }

  @Test
  void reportsAStallWhileTheLeaderIsUnreachable() throws Exception {
    JobTopology job = createProxiedJob(fixture.createTopic(1));
    proxy.setMaxConnectionCount(0);
    RecordReader reader = connectors.openInputPartition(job, 0).openReader(0, () -> {});

    waitUntil(() -> reader.findStall() != null);
    assertThat(reader.findStall().cause()).isEqualTo(InputStall.Cause.UNREACHABLE);
    assertThat(reader.findStall().message()).contains(proxy.getAddress());

    proxy.resetLink();
    waitUntil(() -> reader.findStall() == null);
  }

  @Test
  void offsetRequestsDescribeOnlyTheirPartitionAndStillRevealAddedOnes() throws Exception {
    String topic = fixture.createTopic(200);
    InputPartition partition = connectors.openInputPartition(createProxiedJob(topic), 7);
    assertThat(waitForResult(partition::requestOffsets).partitionCount()).isEqualTo(200);

    long bytesBefore = proxy.getTransferredBytes();
    int requestCount = 30;
    for (int index = 0; index < requestCount; index++) {
      waitForResult(partition::requestOffsets);
    }
    assertThat((proxy.getTransferredBytes() - bytesBefore) / requestCount).isLessThan(1000);

    fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(260))).all().get();
    waitUntil(
        () ->
            fixture
                    .admin
                    .describeTopics(List.of(topic))
                    .allTopicNames()
                    .get()
                    .get(topic)
                    .partitions()
                    .size()
                == 260);
    assertThat(waitForResult(partition::requestOffsets).partitionCount()).isEqualTo(260);
  }

  private void assertEndOffsets(Backlog backlog) throws Exception {
    JobTopology job = createProxiedJob(backlog.topic());
    List<Future<Long>> endOffsets = new ArrayList<>();
    for (int index = 0; index < backlog.partitionCount(); index++) {
      InputPartition partition = connectors.openInputPartition(job, index);
      endOffsets.add(threads.submit(() -> waitForResult(partition::requestOffsets).endOffset()));
    }
    for (Future<Long> endOffset : endOffsets) {
      assertThat(endOffset.get()).isEqualTo(backlog.recordCount());
    }
  }

  private static void setMaxConnectionsPerIp(int connectionCount) throws Exception {
    ConfigEntry entry =
        new ConfigEntry("max.connections.per.ip", Integer.toString(connectionCount));
    fixture
        .admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.BROKER, "0"),
                List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }
}
