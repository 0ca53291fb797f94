package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.addRecords;
import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.sendValues;
import static dev.braid.connectors.kafka.KafkaFixture.waitForPermanentFailure;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultPosition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.placement.TopicClaim;
import dev.braid.localkafka.KafkaBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultWriterIT extends SingleBrokerTestBase {

  private final String topic = generateTopicName();

  @Test
  void commitsToItsOwnPartitionsAndReturnsOffsetsThatBoundEachTransaction() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 4, 2), 1);
    long[] start = waitForResult(writer::initialize);
    ResultBatch batch =
        addRecords(addRecords(new ResultBatch(), 1, List.of("a", "b")), 3, List.of("c"));

    long[] first = waitForResult(callback -> writer.commitBatch(batch, callback));
    long[] second = commitValues(writer, 3, List.of("d"));

    assertThat(start).containsExactly(0, 0);
    assertThat(commitValues(writer, 1, List.of())).isEqualTo(second);
    assertThat(scanValues(writer, start, first)).containsExactlyInAnyOrder("a", "b", "c");
    assertThat(scanValues(writer, first, second)).containsExactly("d");
    assertThat(fixture.consumeValues(topic, 1)).containsExactly("a", "b");
    assertThat(fixture.consumeValues(topic, 3)).containsExactly("c", "d");
    assertThat(fixture.consumeValues(topic, 0)).isEmpty();
  }

  @Test
  void successorFetchesTheMarkerChecksumsThatTheCommitsHaveCached() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter writer = fixture.openWriter(job, 0);
    waitForResult(writer::initialize);
    long firstOffset = commitValues(writer, 0, List.of("a"))[0];
    long secondOffset = commitValues(writer, 0, List.of("b", "c"))[0];
    int firstChecksum = findMarkerChecksum(writer, firstOffset);
    int secondChecksum = findMarkerChecksum(writer, secondOffset);
    ResultWriter successor = fixture.openWriter(job, 0);
    waitForResult(successor::initialize);

    assertThat(firstChecksum).isPositive().isNotEqualTo(secondChecksum);
    assertThat(findMarkerChecksum(successor, firstOffset)).isEqualTo(firstChecksum);
    assertThat(findMarkerChecksum(successor, firstOffset + 1)).isEqualTo(ResultWriter.DATA_BATCH);
    assertThat(findMarkerChecksum(successor, secondOffset)).isEqualTo(secondChecksum);
    assertThat(findMarkerChecksum(successor, 0)).isEqualTo(ResultPosition.NO_MARKER);
    assertThat(findMarkerChecksum(successor, 1000)).isEqualTo(ResultPosition.NO_MARKER);
  }

  private static int findMarkerChecksum(ResultWriter writer, long endOffset) throws Exception {
    return KafkaFixture.<int[]>waitForResult(
        callback -> writer.findMarkerChecksums(new long[] {endOffset}, callback))[0];
  }

  /** The first job was deleted before its first rows, and its producer has another id. */
  @Test
  void writerCommitsNoFirstRowsAfterThoseOfAnotherJob() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter deleted = fixture.openWriter(job, 0);
    KafkaFixture.<long[]>waitForResult(deleted::initialize);
    // This stands for the marker with which a submission reserves the topic.
    commitValues(deleted, 0, List.of("first"));
    KafkaFixture.<long[]>waitForResult(deleted::initialize);
    ResultWriter next = fixture.openWriter(renameJob(job), 0);
    KafkaFixture.<long[]>waitForResult(next::initialize);
    commitValues(next, 0, List.of("new"));

    assertThatThrownBy(() -> commitValues(deleted, 0, List.of("stale")))
        .hasMessageContaining("Another producer has written");
  }

  @Test
  void writerThatIsNotClosedCommitsNoFirstRowsToAnotherJobsTopic() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 2, 1);
    assertThat(tryReserveTopic(job)).isTrue();
    ResultWriter deleted = fixture.openWriter(job, 0);
    KafkaFixture.<long[]>waitForResult(deleted::initialize);
    assertThat(tryReserveTopic(renameJob(job))).isTrue();
    ResultWriter next = fixture.openWriter(renameJob(job), 0);
    KafkaFixture.<long[]>waitForResult(next::initialize);
    commitValues(next, 0, List.of("new"));

    assertThatThrownBy(() -> commitValues(deleted, 1, List.of("stale")))
        .hasMessageContaining("Another producer has written");
  }

  @Test
  void firstRowsBetweenASubmissionsCheckAndItsReservationRefuseIt() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 2, 1);
    assertThat(tryReserveTopic(job)).isTrue();
    ResultWriter deleted = fixture.openWriter(job, 0);
    KafkaFixture.<long[]>waitForResult(deleted::initialize);

    commitValues(deleted, 1, List.of("stale"));

    assertThat(tryReserveTopic(renameJob(job))).isFalse();
  }

  @Test
  void largeTopicCanBeReservedAgainAfterEachStartOfASink() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 32, 1);
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThat(tryReserveTopic(job)).isTrue();
      KafkaFixture.<long[]>waitForResult(fixture.openWriter(job, 0)::initialize);
    }
  }

  private boolean tryReserveTopic(JobTopology job) throws TopicException {
    return fixture.administrator.tryReserveResultTopic(
        job.plan().sinks().get(0), job.results().get(0), /* clusterId= */ 1);
  }

  private static JobTopology renameJob(JobTopology job) {
    return new JobTopology(
        job.id() + 1,
        job.name(),
        "next-" + job.plan().source().topic(),
        job.plan(),
        job.parallelism(),
        job.hotKeyPolicy(),
        job.input(),
        job.results());
  }

  /** Positions of 2 MB exceed the topic's {@code max.message.bytes}. */
  @Test
  void storesInputPositionsOnceInEachTransactionIfTheyFit() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    long[] start = waitForResult(writer::initialize);
    for (String positions : List.of("first", "", "x".repeat(2_000_000), "y".repeat(300))) {
      ResultBatch batch = addRecords(new ResultBatch(), 0, List.of("a", "b"));
      batch.setInputPositions(positions.getBytes(UTF_8));
      KafkaFixture.<long[]>waitForResult(callback -> writer.commitBatch(batch, callback));
    }
    long[] end = commitValues(writer, 0, List.of("c"));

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
    KafkaFixture.<Long>waitForResult(callback -> writer.scanRecords(start, end, visitor, callback));

    assertThat(visited)
        .containsExactly("a", "b", "first", "a", "b", "a", "b", "a", "b", "y".repeat(300), "c");
    assertThat(fixture.consumeValues(topic, 0))
        .containsExactly("a", "b", "a", "b", "a", "b", "a", "b", "c");
  }

  @Test
  void fencesAPredecessorOnALaterIdThatNoLeaderKnows() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    String laterId = formatTransactionalId(job) + ".1";
    int epoch = fixture.admin.fenceProducers(List.of(laterId)).epochId(laterId).get();

    waitForResult(fixture.openWriter(job, 0)::initialize);

    assertThat(
            fixture
                .admin
                .describeTransactions(List.of(laterId))
                .description(laterId)
                .get()
                .producerEpoch())
        .isGreaterThan(epoch);
  }

  @Test
  void sizeLimitIsExactlyThatOfTheBroker() throws Exception {
    fixture.kafka.createTopic(topic, 1, Map.of("max.message.bytes", "1071"));
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    waitForResult(writer::initialize);

    assertThat(writer.getSizeLimit().findRequiredBytes(500, 500)).isEmpty();
    commitValues(writer, 0, List.of("x".repeat(500)));
    assertThat(writer.getSizeLimit().findRequiredBytes(500, 501)).hasValue(1072);
    assertThatThrownBy(() -> commitValues(writer, 0, List.of("x".repeat(501))))
        .hasMessageContaining("at least 1073");
  }

  @ParameterizedTest
  @CsvSource({
    "snappy, 10000",
    "gzip, 10000",
    "lz4, 10000",
    "zstd, 10000",
    "snappy, 1000000",
    "gzip, 1000000"
  })
  void sizeLimitExcludesARowThatTheBrokersCompressionHasEnlarged(String codec, int limitBytes)
      throws Exception {
    ResultWriter writer = openCompressedWriter(codec, limitBytes);
    int refusedLength = findMaxValueLength(writer, limitBytes);

    assertThatThrownBy(() -> commitRandomValues(writer, refusedLength))
        .isInstanceOf(RecordTooLargeException.class);
    waitForResult(writer::initialize);

    int admittedLength = findMaxValueLength(writer, limitBytes);
    assertThat(admittedLength).isLessThan(refusedLength);
    assertThat(writer.getSizeLimit().findRequiredBytes(1, admittedLength + 1).orElseThrow())
        .isGreaterThan(limitBytes);
    commitRandomValues(writer, admittedLength);
  }

  @Test
  void splitsABatchThatTheBrokersCompressionHasEnlarged() throws Exception {
    ResultWriter writer = openCompressedWriter("snappy", 1_000_000);

    assertThatThrownBy(() -> commitRandomValues(writer, 499_940, 499_940))
        .isInstanceOf(RecordTooLargeException.class);
    waitForResult(writer::initialize);

    commitRandomValues(writer, 499_940, 499_940);
  }

  private ResultWriter openCompressedWriter(String codec, int limitBytes) throws Exception {
    fixture.kafka.createTopic(
        topic,
        1,
        Map.of("compression.type", codec, "max.message.bytes", Integer.toString(limitBytes)));
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    waitForResult(writer::initialize);
    return writer;
  }

  private static int findMaxValueLength(ResultWriter writer, int limitBytes) {
    int valueLength = limitBytes;
    while (writer.getSizeLimit().findRequiredBytes(1, valueLength).isPresent()) {
      valueLength--;
    }
    return valueLength;
  }

  private static void commitRandomValues(ResultWriter writer, int... valueLengths)
      throws Exception {
    Random random = new Random(1);
    ResultBatch batch = new ResultBatch();
    for (int valueLength : valueLengths) {
      byte[] bytes = new byte[valueLength];
      random.nextBytes(bytes);
      ByteWriter value = new ByteWriter();
      value.writeBytes(bytes, 0, valueLength);
      batch.addRecord(0, bytes, 0, 1, value);
    }
    KafkaFixture.<long[]>waitForResult(callback -> writer.commitBatch(batch, callback));
  }

  @ParameterizedTest
  @CsvSource({"20000, 221", "1048588, 5"})
  void splitsAWriteIntoTransactionsThatTheTopicAccepts(String maxBatchBytes, long markerCount)
      throws Exception {
    fixture.kafka.createTopic(topic, 1, Map.of("max.message.bytes", maxBatchBytes));
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    List<String> values = generateValues("x".repeat(100), 20_000);
    long[] start = waitForResult(writer::initialize);

    long[] end = commitValues(writer, 0, values);

    assertThat(end).containsExactly(values.size() + markerCount);
    assertThat(fixture.consumeValues(topic, 0)).isEqualTo(values);
    assertThat(scanValues(writer, start, end)).isEqualTo(values);
  }

  @Test
  void commitsBackToBackWhileScansOverlap() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    List<String> values = generateValues("v", 100);
    long[] start = waitForResult(writer::initialize);
    List<CompletableFuture<Long>> counts = new ArrayList<>();

    for (String value : values) {
      long[] end = commitValues(writer, 0, List.of(value));
      counts.forEach(CompletableFuture::join);
      CompletableFuture<Long> count = new CompletableFuture<>();
      writer.scanRecords(
          start, end, (key, row) -> {}, Callback.of(count::complete, count::completeExceptionally));
      counts.add(count);
    }

    for (int index = 0; index < values.size(); index++) {
      assertThat(counts.get(index).get()).isEqualTo(index + 1);
    }
    assertThat(fixture.consumeValues(topic, 0)).isEqualTo(values);
  }

  @Test
  void fencesOnInitializationOnlyAndStaysFencedUntilInitializedAgain() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter predecessor = fixture.openWriter(job, 0);
    waitForResult(predecessor::initialize);
    ResultWriter successor = fixture.openWriter(job, 0);
    fixture.worker.warmUp(job);
    long[] committed = commitValues(predecessor, 0, List.of("before fencing"));

    assertThat(waitForResult(successor::initialize)[0]).isGreaterThanOrEqualTo(committed[0]);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("fenced")))
          .isNotInstanceOf(PermanentFailureException.class);
    }
    commitValues(successor, 0, List.of("successor"));
    waitForResult(predecessor::initialize);
    assertThatThrownBy(() -> commitValues(successor, 0, List.of("fenced")))
        .isNotInstanceOf(PermanentFailureException.class);
    commitValues(predecessor, 0, List.of("predecessor"));

    assertThat(fixture.consumeValues(topic, 0))
        .containsExactly("before fencing", "successor", "predecessor");
  }

  @Test
  void writerOfAnUnownedTopicStopsWithoutFencingAWriterThatWasIdle() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultTopic unowned = new ResultTopic(job.results().get(0).topicId(), List.of(0L), 1);
    JobTopology copiedJob = job.withRepairs(job.input().topicId(), List.of(unowned), job.repairs());
    ResultWriter original = fixture.openWriter(job, 0);
    waitForResult(original::initialize);
    commitValues(original, 0, List.of("first"));
    AtomicReference<TopicClaim> claim =
        new AtomicReference<>(TopicClaim.INITIAL.withState(TopicClaim.State.UNVERIFIED));
    ResultWriter copy = fixture.openWriter(copiedJob, claim::get);

    assertThat(waitForResult(copy::initialize)).containsExactly(2);
    commitValues(original, 0, List.of("second"));

    assertThatThrownBy(() -> commitValues(copy, 0, List.of("copy")))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("is writing to this sink's partitions");
    commitValues(original, 0, List.of("last"));

    ResultWriter successor = fixture.openWriter(copiedJob, claim::get);
    waitForResult(successor::initialize);
    assertThatThrownBy(() -> commitValues(successor, 0, List.of("early")))
        .isInstanceOf(KafkaException.class)
        .hasMessageContaining("adopts");
    claim.set(new TopicClaim(1, TopicClaim.State.HELD));
    waitForResult(successor::initialize);
    commitValues(successor, 0, List.of("successor"));
    assertThat(fixture.consumeValues(topic, 0))
        .containsExactly("first", "second", "last", "successor");
  }

  @Test
  void stopsWhenAnotherWriterKeepsFencingIt() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter writer = fixture.openWriter(job, 0);
    ResultWriter otherWriter = fixture.openWriter(job, 0);
    List<Throwable> failures = new ArrayList<>();

    KafkaFixture.waitUntil(
        () -> {
          waitForResult(writer::initialize);
          waitForResult(otherWriter::initialize);
          failures.add(0, catchThrowable(() -> commitValues(writer, 0, List.of("fenced"))));
          return failures.get(0) instanceof PermanentFailureException;
        });

    assertThat(failures).hasSizeGreaterThan(5);
    assertThat(failures.get(0)).hasMessageContaining("copies of one store");
  }

  @Test
  void doesNotFenceOnceClosed() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    ResultWriter closed = fixture.openWriter(job, 0);
    ResultWriter current = fixture.openWriter(job, 0);
    waitForResult(current::initialize);
    closed.close();

    assertThatThrownBy(() -> waitForResult(closed::initialize))
        .hasStackTraceContaining("is closed");
    assertThat(commitValues(current, 0, List.of("a"))).containsExactly(2);
  }

  @Test
  void abortsThePredecessorsOpenTransaction() throws Exception {
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    try (KafkaProducer<String, String> predecessor =
        fixture.createProducer(Map.of("transactional.id", formatTransactionalId(job)))) {
      predecessor.initTransactions();
      predecessor.beginTransaction();
      sendValues(predecessor, topic, List.of("committed"));
      predecessor.commitTransaction();
      predecessor.beginTransaction();
      sendValues(predecessor, topic, List.of("open"));

      ResultWriter writer = fixture.openWriter(job, 0);
      long[] end = waitForResult(writer::initialize);

      // Two records, their markers, and the marker of the initialization.
      assertThat(end).containsExactly(5);
      assertThat(scanValues(writer, new long[] {0}, end)).containsExactly("committed");
    }
  }

  @Test
  void scansBelowAnOpenTransactionAndSkipsDeletedRecords() throws Exception {
    fixture.kafka.createTopic(topic, 1);
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    long[] start = waitForResult(writer::initialize);
    long[] end = commitValues(writer, 0, List.of("a", "b", "c"));
    fixture
        .admin
        .deleteRecords(Map.of(new TopicPartition(topic, 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    try (KafkaProducer<String, String> producer = fixture.createTransactionalProducer()) {
      producer.beginTransaction();
      sendValues(producer, topic, List.of("open"));

      assertThat(scanValues(writer, start, end)).containsExactly("c");
      assertThat(scanValues(writer, start, new long[] {1})).isEmpty();
      ResultWriter.RecordVisitor strictVisitor =
          new ResultWriter.RecordVisitor() {
            @Override
            public void visitRecord(byte[] key, byte[] value) {}

            @Override
            public boolean needsAllRecords() {
              return true;
            }
          };
      CompletableFuture<Long> strictScan = new CompletableFuture<>();
      writer.scanRecords(
          start,
          end,
          strictVisitor,
          Callback.of(strictScan::complete, strictScan::completeExceptionally));
      assertThatThrownBy(strictScan::get)
          .hasCauseInstanceOf(PermanentFailureException.class)
          .hasMessageContaining("but are still needed");
      producer.abortTransaction();
    }
  }

  @Test
  void failsPermanentlyWhenTheTopicGainsPartitions() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    waitForResult(writer::initialize);
    fixture.admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2))).all().get();

    assertThat(waitForPermanentFailure(() -> commitValues(writer, 0, List.of("a"))))
        .hasMessageContaining("has gained partitions: it has 2, but the job was submitted for 1");
    assertThatThrownBy(() -> waitForResult(writer::initialize))
        .isInstanceOf(PermanentFailureException.class);
  }

  @Test
  void writesNothingToARecreatedTopic() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    waitForResult(writer::initialize);
    commitValues(writer, 0, List.of("old"));
    fixture.recreateTopic(topic, 1);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("new")))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("was recreated");
    assertThat(fixture.consumeValues(topic, 0)).isEmpty();
  }

  @Test
  void continuesAfterABrokerRestart() throws Exception {
    ResultWriter writer = fixture.openWriter(fixture.createResultJob(topic, 1, 1), 0);
    long[] start = waitForResult(writer::initialize);
    commitValues(writer, 0, List.of("before"));
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    broker.stop();
    broker.start();
    broker.waitUntilReady();

    assertThat(scanValues(writer, start, commitValues(writer, 0, List.of("after"))))
        .containsExactly("before", "after");
  }

  static String formatTransactionalId(JobTopology job) {
    return "braid-" + job.uniqueName() + "-sink-results-0";
  }

  static List<String> scanValues(ResultWriter writer, long[] fromOffsets, long[] toOffsets)
      throws Exception {
    List<String> values = new ArrayList<>();
    ResultWriter.RecordVisitor visitor = (key, value) -> values.add(new String(value, UTF_8));
    long recordCount =
        KafkaFixture.<Long>waitForResult(
            callback -> writer.scanRecords(fromOffsets, toOffsets, visitor, callback));
    assertThat(recordCount).isEqualTo(values.size());
    return values;
  }
}
