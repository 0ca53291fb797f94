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

import dev.braid.core.connector.ResultBatch;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.localkafka.KafkaBroker;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidProducerEpochException;
import org.junit.jupiter.api.Test;

/** The writers of a topic with 32 partitions, which append without transactions (R10). */
class IdempotentAppendIT extends SingleBrokerTestBase {
  private static final int PARTITION_COUNT = 32;

  private final String topic = generateTopicName();

  @Test
  void writesNoMarkerAfterItsFirstTransaction() throws Exception {
    ResultWriter writer = openWriter(createJob());

    assertThat(commitValues(writer, 0, List.of("a"))).containsExactly(2);
    assertThat(commitValues(writer, 0, List.of("b", "c"))).containsExactly(4);
    assertThat(commitValues(writer, 0, List.of("d"))).containsExactly(5);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void usesTransactionsWhileOneOfItsPartitionsIsEmpty() throws Exception {
    ResultWriter writer = openWriter(fixture.createResultJob(topic, PARTITION_COUNT, 16));
    commitValues(writer, 0, List.of("a"));

    assertThat(commitValues(writer, 16, List.of("b"))).containsExactly(2, 2);
    assertThat(commitValues(writer, 16, List.of("c"))).containsExactly(2, 3);
  }

  @Test
  void successorFencesAnAppendingWriterAndScansItsRows() throws Exception {
    JobTopology job = createJob();
    ResultWriter predecessor = openAppendingWriter(job);
    ResultWriter successor = fixture.openWriter(job, 0);

    long[] endOffsets = waitForResult(successor::initialize);

    assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("stale")))
        .isInstanceOf(InvalidProducerEpochException.class);
    assertThat(scanRecords(successor, endOffsets)).containsExactly("a", "b");
    commitValues(successor, 0, List.of("c"));
    commitValues(successor, 0, List.of("d"));
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void acquisitionOfTheClaimFencesAnAppendingWriter() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = openAppendingWriter(job);

    fixture.administrator.fenceSinkProducers(job, 0);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("stale")))
        .isInstanceOf(InvalidProducerEpochException.class);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b");
  }

  /** Another transactional id has another producer id, as one does that Kafka has lost. */
  @Test
  void successorWithAnotherProducerIdFencesAnAppendingWriter() throws Exception {
    JobTopology job = createJob();
    ResultWriter predecessor = openAppendingWriter(job);
    ResultWriter successor = fixture.openWriter(replaceTransactionalIds(job), 0);

    long[] endOffsets = waitForResult(successor::initialize);

    assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("stale")))
        .isInstanceOf(InvalidProducerEpochException.class);
    assertThat(commitValues(successor, 0, List.of("c"))).containsExactly(endOffsets[0] + 2);
    assertThat(commitValues(successor, 0, List.of("d"))).containsExactly(endOffsets[0] + 3);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b", "c", "d");
  }

  @Test
  void predecessorAppendsNothingToALogThatHasLostItsSuccessorsMarker() throws Exception {
    JobTopology job = createJob();
    ResultWriter predecessor = openAppendingWriter(job);
    openWriter(job);
    KafkaBroker broker = fixture.kafka.getBrokers().get(0);
    Path log = broker.getDataDirectory().resolve(topic + "-0/" + "0".repeat(20) + ".log");

    broker.kill();
    try (FileChannel file = FileChannel.open(log, StandardOpenOption.WRITE)) {
      file.truncate(TransactionLogLossIT.findLastBatchPosition(log));
    }
    broker.start();
    broker.waitUntilReady();

    assertThatThrownBy(() -> commitValues(predecessor, 0, List.of("stale")))
        .isInstanceOf(KafkaException.class);
    assertThat(fixture.consumeValues(topic, 0)).containsExactly("a", "b");
  }

  @Test
  void usesTransactionsIfTheTopicPermitsUncleanElections() throws Exception {
    JobTopology job = createJob();
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    ConfigEntry entry = new ConfigEntry("unclean.leader.election.enable", "true");
    AlterConfigOp change = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
    fixture.admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    KafkaFixture.waitUntil(
        () -> {
          Config config =
              fixture.admin.describeConfigs(List.of(resource)).all().get().get(resource);
          return config.get(entry.name()).value().equals(entry.value());
        });
    ResultWriter writer = openWriter(job);
    commitValues(writer, 0, List.of("a"));

    assertThat(commitValues(writer, 0, List.of("b"))).containsExactly(4);
  }

  /** The first append after a rise of the coordinator's epoch shows that it asks no coordinator. */
  @Test
  void failsAfterARecordOfAnotherProducerAndContinuesAfterAnInitialization() throws Exception {
    JobTopology job = createJob();
    ResultWriter writer = openAppendingWriter(job);
    fixture.admin.fenceProducers(List.of(formatTransactionalId(job))).all().get();
    commitValues(writer, 0, List.of("c"));
    fixture.produceValues(topic, List.of("other"));

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("d")))
        .hasMessageContaining("Another producer");
    waitForResult(writer::initialize);
    commitValues(writer, 0, List.of("e"));
    commitValues(writer, 0, List.of("f"));

    assertThat(fixture.consumeValues(topic, 0))
        .containsExactly("a", "b", "c", "other", "d", "e", "f");
  }

  @Test
  void writesNothingToARecreatedTopic() throws Exception {
    ResultWriter writer = openAppendingWriter(createJob());
    fixture.recreateTopic(topic, PARTITION_COUNT);

    assertThatThrownBy(() -> commitValues(writer, 0, List.of("stale")))
        .isInstanceOf(RuntimeException.class);
    assertThat(fixture.consumeValues(topic, 0)).isEmpty();
  }

  @Test
  void endsEachRecordBatchWithTheInputPositions() throws Exception {
    fixture.kafka.createTopic(
        topic, PARTITION_COUNT, Map.of("cleanup.policy", "compact", "max.message.bytes", "1000"));
    ResultWriter writer = openAppendingWriter(createJob());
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
  }

  private JobTopology createJob() throws Exception {
    return fixture.createResultJob(topic, PARTITION_COUNT, PARTITION_COUNT);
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

  /** Returns a writer that has written "a" in a transaction, and "b" without one. */
  private static ResultWriter openAppendingWriter(JobTopology job) throws Exception {
    ResultWriter writer = openWriter(job);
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
