package dev.braid.connectors.kafka;

import static dev.braid.connectors.kafka.KafkaFixture.commitValues;
import static dev.braid.connectors.kafka.KafkaFixture.generateTopicName;
import static dev.braid.connectors.kafka.KafkaFixture.generateValues;
import static dev.braid.connectors.kafka.KafkaFixture.retryUntilResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitForResult;
import static dev.braid.connectors.kafka.KafkaFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.ResultWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.localkafka.KafkaBroker;
import dev.braid.localkafka.LocalKafka;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers, three replicas and by default {@code min.insync.replicas=2}. */
class ReplicatedKafkaIT {
  @TempDir Path directory;
  private KafkaFixture fixture;

  @BeforeEach
  void startKafka() throws IOException {
    fixture = new KafkaFixture(LocalKafka.startCluster(directory, 3));
  }

  @AfterEach
  void stopKafka() throws IOException {
    fixture.close();
  }

  /**
   * The leader is paused until it has been replaced, and resumed while the other brokers are
   * paused. It then serves clients without any way to learn that it was deposed (R7).
   */
  @Test
  void refusesTheEndOffsetOfAnIsolatedDeposedLeader() throws Exception {
    String topic = fixture.createTopic(1);
    fixture.produceValues(topic, generateValues("before", 10));
    InputPartition partition = fixture.openPartition(topic, 0);
    KafkaBroker deposed = findLeader(topic, fixture.kafka.getBrokers());
    List<KafkaBroker> majority = listOtherBrokers(deposed);

    sendSignal("STOP", List.of(deposed));
    try (KafkaFixture survivors = new KafkaFixture(new LocalKafka(majority))) {
      waitUntil(() -> !findLeader(topic, majority).equals(deposed));
      survivors.produceValues(topic, generateValues("after", 10));
      sendSignal("STOP", majority);
      sendSignal("CONT", List.of(deposed));

      assertThat(readEndOffsetWithKafkasConsumer(topic, deposed)).isEqualTo(10);
      assertThatThrownBy(() -> waitForResult(partition::requestOffsets))
          .isInstanceOf(RetriableException.class)
          .hasMessageContaining("confirmed by too few replicas");

      sendSignal("CONT", majority);
      assertThat(retryUntilResult(partition::requestOffsets).endOffset()).isEqualTo(20);
    }
  }

  @Test
  void confirmsLeadersByTheInSyncSetWhenOneReplicaCanCommitAndABrokerIsDown() throws Exception {
    String topic = generateTopicName();
    fixture.kafka.createTopic(topic, 3, Map.of("min.insync.replicas", "1"));
    fixture.produceValues(topic, generateValues("before", 10));
    JobTopology job = fixture.createInputJob(topic);
    fixture.kafka.getBrokers().get(0).stop();

    for (int partition = 0; partition < 3; partition++) {
      assertThat(
              retryUntilResult(fixture.openPartition(job, partition)::requestOffsets).endOffset())
          .isEqualTo(partition == 0 ? 10 : 0);
    }
  }

  /** In the topic with 32 partitions, only the markers wait for the replicas. */
  @Test
  void writesAndReadsEachTransactionOnceWhileEveryBrokerCrashesInTurn() throws Exception {
    String topic = fixture.createTopic(1);
    JobTopology job = fixture.createResultJob(topic, 1, 1);
    InputPartition partition = fixture.openPartition(job, 0);
    AtomicInteger commitCount = new AtomicInteger();
    AtomicBoolean isStopping = new AtomicBoolean();
    FutureTask<List<String>> sink =
        new FutureTask<>(
            () -> commitUntilStopped(fixture.openWriter(job, 0), commitCount, isStopping));
    new Thread(sink).start();
    String largeTopic = fixture.createTopic(32);
    ResultWriter largeWriter = fixture.openWriter(fixture.createResultJob(largeTopic, 32, 32), 0);
    AtomicInteger largeCommitCount = new AtomicInteger();
    FutureTask<List<String>> largeSink =
        new FutureTask<>(() -> commitUntilStopped(largeWriter, largeCommitCount, isStopping));
    new Thread(largeSink).start();

    try (CheckedReader reader = new CheckedReader(partition, 0)) {
      for (KafkaBroker broker : fixture.kafka.getBrokers()) {
        waitForCommits(commitCount, sink);
        waitForCommits(largeCommitCount, largeSink);
        broker.kill();
        waitForCommits(commitCount, sink);
        waitForCommits(largeCommitCount, largeSink);
        reader.readThrough(retryUntilResult(partition::requestOffsets).stableOffset());
        broker.start();
        broker.waitUntilReady();
      }
      isStopping.set(true);
      List<String> expected = sink.get();
      List<String> largeExpected = largeSink.get();

      assertThat(fixture.consumeValues(largeTopic, 0)).isEqualTo(largeExpected);
      assertThat(fixture.consumeValues(topic, 0)).isEqualTo(expected);
      assertThat(reader.readThrough(retryUntilResult(partition::requestOffsets).stableOffset()))
          .isEqualTo(expected);
    } finally {
      isStopping.set(true);
    }
  }

  /** After a failure, learns the transaction's outcome from a scan, as a sink task does. */
  private static List<String> commitUntilStopped(
      ResultWriter writer, AtomicInteger commitCount, AtomicBoolean isStopping) throws Exception {
    List<String> committed = new ArrayList<>();
    long[] endOffsets = retryUntilResult(writer::initialize);
    while (!isStopping.get()) {
      List<String> values = generateValues(commitCount.get() + "-", 3);
      try {
        endOffsets = commitValues(writer, 0, values);
      } catch (KafkaException unknownOutcome) {
        long[] fromOffsets = endOffsets;
        long[] toOffsets = retryUntilResult(writer::initialize);
        endOffsets = toOffsets;
        long recordCount =
            KafkaFixture.<Long>retryUntilResult(
                callback ->
                    writer.scanRecords(fromOffsets, toOffsets, (key, value) -> {}, callback));
        if (recordCount == 0) {
          continue;
        }
      }
      committed.addAll(values);
      commitCount.incrementAndGet();
    }
    return committed;
  }

  private static void waitForCommits(AtomicInteger commitCount, FutureTask<?> sink)
      throws Exception {
    int expectedCount = commitCount.get() + 20;
    waitUntil(() -> sink.isDone() || commitCount.get() >= expectedCount);
    if (sink.isDone()) {
      sink.get();
    }
  }

  private KafkaBroker findLeader(String topic, List<KafkaBroker> queriedBrokers) throws Exception {
    List<Node> leaders = new ArrayList<>();
    waitUntil(
        () -> {
          try (KafkaConsumer<String, String> consumer = createConsumer(queriedBrokers)) {
            Node leader = consumer.partitionsFor(topic).get(0).leader();
            return leader != null && !leader.isEmpty() && leaders.add(leader);
          }
        });
    return fixture.kafka.getBrokers().get(leaders.get(0).id());
  }

  private static long readEndOffsetWithKafkasConsumer(String topic, KafkaBroker broker) {
    TopicPartition partition = new TopicPartition(topic, 0);
    try (KafkaConsumer<String, String> consumer = createConsumer(List.of(broker))) {
      return consumer.endOffsets(List.of(partition)).get(partition);
    }
  }

  private static KafkaConsumer<String, String> createConsumer(List<KafkaBroker> brokers) {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            new LocalKafka(brokers).getBootstrapServers(),
            "request.timeout.ms",
            2000,
            "enable.metrics.push",
            false),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private List<KafkaBroker> listOtherBrokers(KafkaBroker excluded) {
    return fixture.kafka.getBrokers().stream().filter(broker -> !broker.equals(excluded)).toList();
  }

  static void sendSignal(String signal, List<KafkaBroker> brokers) throws Exception {
    for (KafkaBroker broker : brokers) {
      String command = "kill -" + signal + " " + broker.findPid().orElseThrow();
      assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
  }
}
