package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.addRecords;
import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.ResultWriterIT.formatTransactionalId;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.memory.MemoryPool;
import dev.braid.base.runtime.Callback;
import dev.braid.core.accumulator.RecordCopy;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.localkafka.KafkaBroker;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The writers of a topic with 32 partitions, which open their transactions early (R10). */
class LargeTopicWriterIT extends ProxiedBrokerTestBase {
  private static final int PARTITION_COUNT = 32;
  private static final TaskId SINK_TASK = new TaskId(TaskKind.SINK, 0, 0);

  private static final String TRANSACTION_LOG = "__transaction_state";
  private static final Map<String, String> SMALL_BATCH_SETTINGS =
      Map.of("cleanup.policy", "compact", "max.message.bytes", "1000");

  private final String topic = generateTopicName();

  @Test
  void busyWriterOpensItsNextTransactionAndCommitsItOnClose() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = openCommittingWriter(job);

    waitUntilOpen(writer, job);
    writer.close();

    KafkaFixture.waitUntil(() -> getTransactionState(job) == TransactionState.COMPLETE_COMMIT);
  }

  /** The marker of an unused transaction would lie beyond the scan offsets of a stop (R17). */
  @Test
  void writerOfADeduplicatedTopicAppendsNothingAfterItsLastCommit() throws Exception {
    JobTopology base = createJob();
    RowLayout layout = new RowLayout(1, 0, 1, 0, List.of(new RecordCopy(1000)));
    ViewPlan view =
        new ViewPlan(
            "ids",
            layout,
            Expression.TRUE,
            List.of(),
            List.of(),
            List.of(),
            /* window= */ null,
            /* languageVersion= */ 0);
    JobPlan plan = new JobPlan(base.plan().source(), List.of(view), base.plan().sinks());
    JobTopology job = KafkaFixture.createJob(plan, base.input(), base.results());
    ResultWriter writer = openCommittingWriter(job);
    long[] endOffsets = commitValues(writer, 0, List.of("last"));

    // An early transaction would be opened and, after 2 s, committed during this time.
    Thread.sleep(3000);

    assertThat(isOpen(job)).isFalse();
    assertThat(getEndOffset(topic)).isEqualTo(endOffsets[0]);
  }

  /** Its job may be deleted, and another one may have taken the unused topic. */
  @Test
  void closedWriterDoesNotCommitItsFirstRows() throws Exception {
    JobTopology job = createJob();
    SinkPlan sink = new SinkPlan("results", 0, proxy.getAddress(), topic, 100);
    JobPlan plan = new JobPlan(job.plan().source(), List.of(), List.of(sink));
    ResultWriter writer =
        connectors.openResultWriter(
            KafkaFixture.createJob(plan, job.input(), job.results()), SINK_TASK);
    waitForResult(writer::initialize);
    CompletableFuture<byte[]> held = proxy.holdProduceRequest(0);
    CompletableFuture<long[]> result = new CompletableFuture<>();
    writer.commitBatch(
        addRecords(new ResultBatch(), 0, List.of("stale")),
        Callback.of(result::complete, result::completeExceptionally));
    held.get(KafkaFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);

    writer.close();
    // The writer repeats the request on a new connection.
    proxy.resetLink();

    assertThatThrownBy(() -> result.get(KafkaFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
        .hasStackTraceContaining("is closed");
    KafkaFixture.waitUntil(() -> getTransactionState(job) == TransactionState.COMPLETE_ABORT);
  }

  /** Kafka would abort a transaction that outlasts its timeout, and so fence its writer. */
  @Test
  void idleWriterCommitsItsOpenTransactionAndContinues() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = openCommittingWriter(job);
    long endOffset = waitUntilOpen(writer, job)[0];

    KafkaFixture.waitUntil(() -> getEndOffset(topic) == endOffset + 1);

    assertThat(commitValues(writer, 0, List.of("c"))).containsExactly(endOffset + 3);
    assertThat(fixture.consumeValues(topic, 0)).endsWith("c");
  }

  @Test
  void readsTheMarkerOfAnOpenedPartitionThatGetsNoRows() throws Exception {
    JobTopology job = fixture.createResultJob(topic, PARTITION_COUNT, 16);
    ResultWriter writer = openCommittingWriter(job);
    long endOffset = waitUntilOpen(writer, job)[0];

    assertThat(commitValues(writer, 16, List.of("c"))).containsExactly(endOffset + 1, 3);

    commitValues(writer, 0, List.of("d"));
    assertThat(fixture.consumeValues(topic, 16)).containsExactly("c");
    assertThat(fixture.consumeValues(topic, 0)).endsWith("d");
  }

  @Test
  void initializationWritesAMarkerThatLeavesTheTopicUnused() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = fixture.openWriter(job, 1);
    openWriter(job);

    assertThat(waitForResult(writer::initialize)).containsExactly(1);

    assertThat(createJob().results().get(0).startOffsets()).containsOnly(0L);
    commitValues(writer, 1, List.of("a"));
    assertThat(createJob().results().get(0).startOffsets().get(1)).isGreaterThanOrEqualTo(3);
  }

  @Test
  void successorFencesAWriterAndScansItsRows() throws Exception {
    JobTopology job = createJob();
    ResultWriter predecessor = openCommittingWriter(job);
    ResultWriter successor = fixture.openWriter(job, 0);

    long[] endOffsets = waitForResult(successor::initialize);

    assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("stale")))
        .isInstanceOfAny(InvalidProducerEpochException.class, ProducerFencedException.class);
    assertThat(scanRecords(successor, endOffsets)).containsExactly("a", "b");
    commitValues(successor, 0, List.of("c"));
    commitValues(successor, 0, List.of("d"));
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void acquisitionOfTheClaimFencesAWriter() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = openCommittingWriter(job);

    fixture.administrator.fenceSinkProducers(job, 0);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("stale")))
        .isInstanceOfAny(InvalidProducerEpochException.class, ProducerFencedException.class);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b");
  }

  /** Release 0.5.0 appends without transactions, and Kafka may have lost its transactional id. */
  @Test
  void successorFencesAnEarlierProducerIdOfItsPartition() throws Exception {
    JobTopology job = createJob();
    ResultWriter predecessor = openWriter(job);
    commitValues(predecessor, 0, List.of("a"));
    ResultWriter successor = fixture.openWriter(replaceTransactionalIds(job), 0);

    waitForResult(successor::initialize);

    assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("stale")))
        .isInstanceOf(InvalidProducerEpochException.class);
    commitValues(successor, 0, List.of("c"));
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "c");
  }

  /**
   * Two partitions lose everything after the predecessor's last rows, as in an unclean election.
   * For the third, Kafka loses the transactional id, so that a successor without Alter on the
   * cluster can write no marker for the predecessor.
   */
  @Test
  void delayedRequestIsRefusedAlthoughThePartitionHasNoFence() throws Exception {
    JobTopology largeJob = createJob();
    String smallTopic = generateTopicName();
    fixture.kafka.createTopic(smallTopic, 1, SMALL_BATCH_SETTINGS);
    JobTopology smallJob = fixture.createResultJob(smallTopic, 1, 1);
    String lostIdTopic = generateTopicName();
    List<String> twoBatches = generateValues("x".repeat(300), 2);
    List<byte[]> requests = new ArrayList<>();
    requests.add(holdWrite(largeJob, List.of("stale"), 0));
    requests.add(holdWrite(smallJob, twoBatches, 1));
    Map<String, Long> retainedBytes = new HashMap<>();
    retainedBytes.put(topic, findEndOfRows(topic));
    retainedBytes.put(smallTopic, findEndOfRows(smallTopic));
    commitValues(openWriter(largeJob), 0, List.of("lost"));
    commitValues(openWriter(smallJob), 0, List.of("lost"));
    KafkaFixture.waitUntil(() -> getTransactionState(smallJob) == TransactionState.COMPLETE_COMMIT);
    retainedBytes.put(TRANSACTION_LOG, Files.size(getLogFile(TRANSACTION_LOG)));
    requests.add(holdWrite(createJob(lostIdTopic), List.of("stale"), 0));
    retainedBytes.put(lostIdTopic, findEndOfRows(lostIdTopic));

    restartBroker(retainedBytes);
    // The broker accepts connections before it has loaded its partitions.
    getTransactionState(largeJob);
    List<Long> expectedOffsets = listEndOffsets(topic, smallTopic, lostIdTopic);
    for (byte[] request : requests) {
      proxy.deliverRequest(request);
    }

    assertThat(listEndOffsets(topic, smallTopic, lostIdTopic)).isEqualTo(expectedOffsets);
    commitValues(openWriter(smallJob), 0, List.of("c"));
    assertThat(fixture.consumeValues(smallTopic, 0))
        .containsExactly("a", "b", twoBatches.get(0), "c");
  }

  /** A leader does not verify a batch that continues an open transaction of its partition. */
  @ParameterizedTest
  @ValueSource(ints = {1, PARTITION_COUNT})
  void endsEachRecordBatchWithTheInputPositionsAndAMarker(int partitionCount) throws Exception {
    fixture.kafka.createTopic(topic, partitionCount, SMALL_BATCH_SETTINGS);
    ResultWriter writer =
        openCommittingWriter(fixture.createResultJob(topic, partitionCount, partitionCount));
    List<String> values = generateValues("x".repeat(100), 12);
    ResultBatch batch = addRecords(new ResultBatch(), 0, values);
    batch.setInputPositions("positions".getBytes(UTF_8));

    long[] endOffsets = waitForResult(callback -> writer.commitBatch(batch, callback));

    List<String> expected = new ArrayList<>(List.of("a", "b"));
    for (int index = 0; index < values.size(); index += 4) {
      expected.addAll(values.subList(index, index + 4));
      expected.add("positions");
    }
    assertThat(scanRecords(writer, endOffsets)).isEqualTo(expected);
    assertThat(listBatches(topic).stream().map(each -> each.isControlBatch() ? "M" : "R"))
        .doesNotContainSequence("R", "R");
  }

  @Test
  void commitsNothingAfterARecordOfAnotherProducerUntilAnInitialization() throws Exception {
    ResultWriter writer = openCommittingWriter(createJob());
    fixture.produceValues(topic, List.of("other"));

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("aborted")))
        .hasMessageContaining("Another producer");
    waitForResult(writer::initialize);
    commitValues(writer, 0, List.of("c"));

    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b", "other", "c");
  }

  @Test
  void writesNothingToARecreatedTopic() throws Exception {
    ResultWriter writer = openCommittingWriter(createJob());
    fixture.recreateTopic(topic, PARTITION_COUNT);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("stale")))
        .isInstanceOf(RuntimeException.class);
    assertThat(fixture.consumeValues(topic, 0)).isEmpty();
  }

  private JobTopology createJob() throws Exception {
    return createJob(topic);
  }

  private static JobTopology createJob(String topic) throws Exception {
    return fixture.createResultJob(topic, PARTITION_COUNT, PARTITION_COUNT);
  }

  private static TransactionState getTransactionState(JobTopology job) throws Exception {
    String id = formatTransactionalId(job);
    return fixture.admin.describeTransactions(List.of(id)).description(id).get().state();
  }

  private static long getEndOffset(String topic) throws Exception {
    TopicPartition key = new TopicPartition(topic, 0);
    return fixture
        .admin
        .listOffsets(Map.of(key, OffsetSpec.latest()))
        .all()
        .get()
        .get(key)
        .offset();
  }

  private static List<Long> listEndOffsets(String... topics) throws Exception {
    List<Long> offsets = new ArrayList<>();
    for (String topic : topics) {
      offsets.add(getEndOffset(topic));
    }
    return offsets;
  }

  private static boolean isOpen(JobTopology job) throws Exception {
    return getTransactionState(job) == TransactionState.ONGOING;
  }

  /** Returns the end offsets of a further write, once the next transaction is open. */
  private static long[] waitUntilOpen(ResultWriter writer, JobTopology job) throws Exception {
    long[] endOffsets = commitValues(writer, 0, List.of("busy"));
    KafkaFixture.waitUntil(() -> isOpen(job));
    return endOffsets;
  }

  private static List<MutableRecordBatch> listBatches(String topic) throws Exception {
    ByteBuffer log = ByteBuffer.wrap(Files.readAllBytes(getLogFile(topic)));
    return Utils.toList(MemoryRecords.readableRecords(log).batches());
  }

  /** Returns the size of the log without the markers after its last rows. */
  private static long findEndOfRows(String topic) throws Exception {
    long position = 0;
    long endPosition = 0;
    for (RecordBatch batch : listBatches(topic)) {
      position += batch.sizeInBytes();
      endPosition = batch.isControlBatch() ? endPosition : position;
    }
    return endPosition;
  }

  private static Path getLogFile(String topic) {
    Path dataDirectory = fixture.kafka.getBrokers().get(0).getDataDirectory();
    return dataDirectory.resolve(topic + "-0/" + "0".repeat(20) + ".log");
  }

  private static void restartBroker(Map<String, Long> retainedBytesByTopic) throws Exception {
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    broker.kill();
    for (Map.Entry<String, Long> entry : retainedBytesByTopic.entrySet()) {
      try (FileChannel file =
          FileChannel.open(getLogFile(entry.getKey()), StandardOpenOption.WRITE)) {
        file.truncate(entry.getValue());
      }
    }
    broker.start(brokerSettings);
    broker.waitUntilReady();
  }

  /**
   * Returns the request that follows {@code forwardedCount} others of a write of {@code values},
   * whose writer then stops as if its worker had crashed.
   */
  private static byte[] holdWrite(JobTopology job, List<String> values, int forwardedCount)
      throws Exception {
    SinkPlan sink =
        new SinkPlan("results", 0, proxy.getAddress(), job.plan().sinks().get(0).topic(), 100);
    JobPlan plan = new JobPlan(job.plan().source(), List.of(), List.of(sink));
    try (KafkaConnectors crashingWorker = new KafkaConnectors(List.of(), new MemoryPool(1 << 20))) {
      ResultWriter writer =
          commitFirstValues(
              crashingWorker
                  .createConnectors(Runnable::run)
                  .openResultWriter(
                      KafkaFixture.createJob(plan, job.input(), job.results()), SINK_TASK));
      CompletableFuture<byte[]> held = proxy.holdProduceRequest(forwardedCount);
      writer.commitBatch(
          addRecords(new ResultBatch(), 0, values), Callback.of(offsets -> {}, failure -> {}));
      return held.get(KafkaFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  private static JobTopology replaceTransactionalIds(JobTopology job) {
    return new JobTopology(
        job.id(),
        job.name(),
        job.uniqueName() + "-replaced",
        job.plan(),
        job.parallelism(),
        job.hotKeyPolicy(),
        job.input(),
        job.results());
  }

  private static ResultWriter openWriter(JobTopology job) throws Exception {
    ResultWriter writer = fixture.openWriter(job, 0);
    waitForResult(writer::initialize);
    return writer;
  }

  /** Returns a writer that has committed "a", and then "b". */
  private static ResultWriter openCommittingWriter(JobTopology job) throws Exception {
    return commitFirstValues(fixture.openWriter(job, 0));
  }

  private static ResultWriter commitFirstValues(ResultWriter writer) throws Exception {
    waitForResult(writer::initialize);
    commitValues(writer, 0, List.of("a"));
    commitValues(writer, 0, List.of("b"));
    return writer;
  }

  /** Returns the values and the input positions before {@code endOffsets}. */
  private static List<String> scanRecords(ResultWriter writer, long[] endOffsets) throws Exception {
    List<String> visited = new ArrayList<>();
    ResultWriter.RecordVisitor visitor =
        new ResultWriter.RecordVisitor() {
          @Override
          public void visitRecord(byte[] key, byte[] value) {
            visited.add(new String(value, UTF_8));
          }

          @Override
          public void visitInputPositions(byte[] inputPositions) {
            visited.add(new String(inputPositions, UTF_8));
          }
        };
    KafkaFixture.<Long>waitForResult(
        callback -> writer.scanRecords(new long[1], endOffsets, visitor, callback));
    return visited;
  }
}
