package dev.braid.systemtests.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.NodeRole;
import java.net.URI;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job that does not deliver names the cause, and runs exactly again once the cause is gone. */
class DegradedJobIT {
  private static final String NAME = "payments";

  /** This many payments advance each partition far enough to start checkpoints at once. */
  private static final int CHECKPOINT_PAYMENT_COUNT = 60_000;

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 1 --coordinators 1 --worker-memory 512m --worker-threads 1");

  private static PaymentJob job;

  private final BraidClient client = CLUSTER.openNodes().openClient();

  @BeforeAll
  static void submitJob() throws Exception {
    job = new PaymentJob(CLUSTER, NAME);
    job.submitJob(PaymentJob.SQL).expectSuccess();
    job.sendPayments();
    job.assertExactTotals();
  }

  @AfterEach
  void assertJobRunsAgain() throws Exception {
    job.sendPayments();
    job.assertExactTotals();
    Polling.waitUntilAsserted(
        () -> {
          JsonNode status = client.getJob(NAME);
          assertThat(status.get("problems")).isEmpty();
          assertThat(status.get("state").asText()).isEqualTo("running");
          assertThat(status.get("lag_offsets")).hasToString("0");
          assertThat(status.at("/sinks/0/lag_ms").asLong(-1)).isBetween(0L, 5000L);
        });
  }

  @Test
  void blockedSinkIsNamedWithTheLagOfItsTopic() throws Exception {
    try (KafkaProducer<String, String> producer = openTransaction(CLUSTER, NAME + "-out")) {
      job.sendPayments();

      waitForProblem(
          "sink_blocked", "An open transaction blocks partition 0 of topic 'payments-out'");

      JsonNode sink = client.getJob(NAME).at("/sinks/0");
      assertThat(sink.get("topic").asText()).isEqualTo("payments-out");
      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob(NAME).at("/sinks/0/lag_ms").asLong()).isGreaterThan(6000));
      URL metrics = getMetricsUrl();
      Polling.waitUntilAsserted(
          () ->
              assertThat(contentOf(metrics, UTF_8))
                  .containsPattern("braid_sink_lag_millis\\{.*topic=\"payments-out\"} [0-9]{4,}"));
      producer.abortTransaction();
    }
  }

  @Test
  void unreachableKafkaIsNamedAndMakesTheLagUnknown() throws Exception {
    String broker = CLUSTER.readManifest().listNodes(NodeRole.KAFKA).get(0).id();
    CLUSTER.openNodes().pauseNode(broker);
    try {
      waitForProblem("kafka_unreachable", "topic 'payments");

      assertThat(client.getJob(NAME).get("lag_offsets").isNull()).isTrue();
    } finally {
      CLUSTER.openNodes().resumeNode(broker);
    }
  }

  @Test
  void stalledStoreIsNamedByTheCoordinatorAndByTasks() throws Exception {
    Path store = CLUSTER.getDirectory().resolve("storage");
    Path unmountedStore = Files.move(store, store.resolveSibling("unmounted-storage"));
    try {
      waitForProblem("store_stalled", "The coordinator gets no answer from the object store");
      job.sendPayments(CHECKPOINT_PAYMENT_COUNT);
      waitForProblem("store_stalled", "has not taken the task's checkpoint");
    } finally {
      Files.move(unmountedStore, store);
    }
  }

  /** These take up to half a minute to be noticed, so they share a test. */
  @Test
  void blockedInputAndUnsafeTopicSettingsAreNamed() throws Exception {
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    topics.setTopicSetting(NAME + "-out", "cleanup.policy", "delete");
    topics.setTopicSetting(NAME, "unclean.leader.election.enable", "true");
    try (KafkaProducer<String, String> producer = openTransaction(CLUSTER, NAME)) {
      waitForProblem("input_blocked", "open transaction");
      waitForProblem("result_topic_deletes_rows", "cleanup.policy=delete");
      waitForProblem("unclean_election_enabled", "unclean.leader.election.enable=true");

      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob(NAME).get("lag_offsets").asLong()).isPositive());
      producer.abortTransaction();
    } finally {
      topics.setTopicSetting(NAME + "-out", "cleanup.policy", "compact");
      topics.setTopicSetting(NAME, "unclean.leader.election.enable", "false");
    }
  }

  /** Returns a producer whose open transaction has one record in partition 0 of {@code topic}. */
  static KafkaProducer<String, String> openTransaction(TestCluster cluster, String topic)
      throws Exception {
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                cluster.readManifest().kafka(),
                "transactional.id",
                "other-" + topic,
                "transaction.timeout.ms",
                600_000),
            new StringSerializer(),
            new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, 0, "uncommitted", "{}")).get();
    return producer;
  }

  private void waitForProblem(String cause, String messagePart) throws Exception {
    URL metrics = getMetricsUrl();
    Polling.waitUntilAsserted(
        () -> {
          JsonNode status = client.getJob(NAME);
          assertThat(status.get("state").asText()).isEqualTo("degraded");
          assertThat(status.get("problems"))
              .anySatisfy(
                  problem -> {
                    assertThat(problem.get("cause").asText()).isEqualTo(cause);
                    assertThat(problem.get("message").asText()).contains(messagePart);
                  });
          assertThat(client.listJobs().at("/jobs/0/state").asText()).isEqualTo("degraded");
          assertThat(contentOf(metrics, UTF_8))
              .contains("braid_job_problem{cause=\"%s\",job_name=\"payments\"} 1".formatted(cause));
          assertThat(CLUSTER.getScript().runCommand("status").expectSuccess())
              .contains("degraded", cause, messagePart);
          assertThat(CLUSTER.getScript().runCommand("status", NAME).expectSuccess())
              .contains("degraded", cause, messagePart, "Result topics:");
        });
  }

  private static URL getMetricsUrl() throws Exception {
    return URI.create(
            CLUSTER.readManifest().listNodes(NodeRole.COORDINATOR).get(0).url() + "/metrics")
        .toURL();
  }
}
