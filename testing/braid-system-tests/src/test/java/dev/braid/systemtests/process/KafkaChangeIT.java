package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.client.BraidClient;
import dev.braid.localkafka.BrokerAddress;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Updates and resumptions after Kafka has moved to another port, or has deleted input. */
class KafkaChangeIT {
  private static KafkaBroker broker;

  /** The lower order makes this run after the stop of the cluster, whose sinks need Kafka. */
  @Order(1)
  @RegisterExtension
  static final AfterAllCallback BROKER_CLEANUP = context -> broker.kill();

  @Order(2)
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          () ->
              "--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1 --kafka "
                  + allocateAddress().formatHostAndPort());

  @BeforeAll
  static void startKafka() throws IOException {
    startBroker(allocateAddress());
  }

  @Test
  void jobsInEveryStateFollowKafkaToItsNewAddress() throws Exception {
    PaymentJob running = PaymentJob.startJob(CLUSTER, "running");
    PaymentJob cancelled = PaymentJob.startJob(CLUSTER, "cancelled");
    PaymentJob cancelling = PaymentJob.startJob(CLUSTER, "cancelling");
    CLUSTER.getScript().runCommand("cancel", "cancelled").expectSuccess();

    broker.stop();
    BraidClient client = CLUSTER.openNodes().openClient();
    client.restartTask("cancelling", "source-0", Duration.ZERO);
    BraidScript.Execution cancellation = CLUSTER.getScript().startCommand("cancel", "cancelling");
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob("cancelling").path("state").asText()).isEqualTo("cancelling"));
    cancellation.process().destroyForcibly();
    startBroker(
        new BrokerAddress(
            broker.getAddress().host(),
            allocateAddress().port(),
            broker.getAddress().controllerPort()));

    running.submitJob(PaymentJob.SQL, "--update").expectSuccess();
    cancelled.submitJob(PaymentJob.SQL).expectSuccess();
    cancelling.submitJob(PaymentJob.SQL).expectSuccess();
    for (PaymentJob job : List.of(running, cancelled, cancelling)) {
      job.sendPayments();
      job.assertExactTotals();
    }
  }

  @Test
  void addressWithoutTheJobsTopicIdsIsRefused() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "recreated");
    CLUSTER.getScript().runCommand("cancel", "recreated").expectSuccess();
    Topics topics = new Topics(CLUSTER.readManifest().kafka());
    topics.deleteTopic("recreated");
    topics.deleteTopic("recreated-out");
    topics.createTopic("recreated", PaymentJob.PARTITION_COUNT);

    assertThat(
            job.submitJob(PaymentJob.SQL, "--set=kafka=localhost:" + broker.getAddress().port())
                .expectFailure())
        .contains("has no topic 'recreated' with the id");
  }

  @Test
  void viewIsAddedAfterADeletionOnlyWithAStatedStart() throws Exception {
    PaymentJob job = PaymentJob.startJob(CLUSTER, "grown");
    CLUSTER.getScript().runCommand("cancel", "grown").expectSuccess();
    job.deleteAllInput();
    job.submitJob(PaymentJob.SQL).expectSuccess();
    job.sendPayments();
    String sql =
        PaymentJob.SQL
            + "CREATE MATERIALIZED VIEW later AS SELECT shop, COUNT(*) AS total FROM payments GROUP BY shop;";

    assertThat(job.submitJob(sql, "--update").expectFailure())
        .contains("has lost offsets 0 to 499 of partition 0", "start_from");

    job.submitJob(sql.replaceFirst("topic =", "start_from = 'earliest', topic ="), "--update")
        .expectSuccess();
    job.assertViewTotal("later", 1000);
    job.assertExactTotals();
    JsonNode starts = CLUSTER.openNodes().openClient().getJob("grown").path("view_starts");
    assertThat(starts.findValuesAsText("skipped_offsets")).containsExactly("0", "1000");
    assertThat(CLUSTER.getScript().runCommand("status", "grown").expectSuccess())
        .containsPattern("later +earliest +1000 .*500");
  }

  private static void startBroker(BrokerAddress address) throws IOException {
    // CLUSTER deletes its directory before BROKER_CLEANUP needs the broker's pid file.
    Path brokerDirectory = Path.of(CLUSTER.getScript().directory() + "-broker");
    broker = new KafkaBroker(brokerDirectory, List.of(address), 0);
    broker.start();
    broker.waitUntilReady();
    CLUSTER.runClusterCommand("up", "--kafka", address.formatHostAndPort()).expectSuccess();
  }

  private static BrokerAddress allocateAddress() {
    try {
      return BrokerAddress.allocateLoopback(1).get(0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
