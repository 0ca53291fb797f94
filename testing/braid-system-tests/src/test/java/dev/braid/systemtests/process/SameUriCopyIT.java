package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.cluster.NodeRole;
import dev.braid.cli.load.KafkaEventWriter.Partitioning;
import dev.braid.cli.pollenfeed.TaskSnapshot;
import dev.braid.localminio.LocalMinio;
import dev.braid.systemtests.storage.TestMinio;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionListing;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two clusters have the same store URI and the same Kafka, but different S3 endpoints. */
class SameUriCopyIT {
  private static final String NODE_OPTIONS =
      "--workers 1 --coordinators 1 --worker-memory 512m --worker-threads 1 ";

  @RegisterExtension
  @Order(1)
  static final TestMinio ORIGINAL_STORE = new TestMinio();

  @RegisterExtension
  @Order(2)
  static final TestMinio COPIED_STORE = new TestMinio();

  @RegisterExtension
  @Order(3)
  static final TestCluster ORIGINAL =
      new TestCluster(
          () -> NODE_OPTIONS + "--partitions 2 " + ORIGINAL_STORE.formatClusterOptions());

  private final BraidScript braid = ORIGINAL.getScript();
  private final MainJob job = new MainJob(ORIGINAL);

  @AfterEach
  void stopCopy() {
    braid.runCommand("cluster", "down", "--dir", "copy");
  }

  @Test
  void onlyTheClusterThatHoldsTheClaimInitializesProducers() throws Exception {
    job.submitJob();
    job.sendEvents(1, 10_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals();
    TestCluster.copyDirectory(getBucketDirectory(ORIGINAL_STORE), getBucketDirectory(COPIED_STORE));
    TaskSnapshot tasksBefore = job.readRunningTasks();
    Map<String, Integer> producerEpochs = readSinkProducerEpochs();

    LocalCluster copy =
        TestCluster.startCopy(braid, ORIGINAL, NODE_OPTIONS + COPIED_STORE.formatClusterOptions());
    MainJob.assertSinksNeedTakeover(copy.openClient(), "another running cluster");
    assertThat(braid.runCommand("repair", NAME, "--take-over").expectFailure())
        .contains("another cluster still writes");
    assertThat(readSinkProducerEpochs()).isEqualTo(producerEpochs);
    job.sendEvents(2, 10_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals();
    assertThat(job.readRunningTasks().listRestartedTasks(tasksBefore)).isEmpty();

    killNodes(ORIGINAL.openNodes());
    braid.runCommand("repair", NAME, "--take-over").expectSuccess();
    job.sendEvents(3, 10_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals(List.of(copy.openClient()));

    killNodes(copy);
    producerEpochs = readSinkProducerEpochs();
    ORIGINAL.runClusterCommand("up").expectSuccess();
    MainJob.assertSinksNeedTakeover(job.openClient(), "has taken over");
    assertThat(readSinkProducerEpochs()).isEqualTo(producerEpochs);

    braid.runCommand("cluster", "up", "--dir", "copy").expectSuccess();
    job.sendEvents(4, 10_000, Partitioning.ROUND_ROBIN);
    job.assertExactTotals(List.of(copy.openClient()));
  }

  private static void killNodes(LocalCluster nodes) {
    nodes.readManifest().nodes().stream()
        .filter(node -> node.role() != NodeRole.KAFKA)
        .forEach(node -> nodes.killNode(node.id()));
  }

  private static Map<String, Integer> readSinkProducerEpochs() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", ORIGINAL.readManifest().kafka()))) {
      List<String> ids =
          admin.listTransactions().all().get().stream()
              .map(TransactionListing::transactionalId)
              .filter(id -> id.startsWith("braid-" + NAME))
              .toList();
      assertThat(ids).isNotEmpty();
      return admin.describeTransactions(ids).all().get().entrySet().stream()
          .collect(toMap(Map.Entry::getKey, entry -> entry.getValue().producerEpoch()));
    }
  }

  private static Path getBucketDirectory(TestMinio store) {
    return store.getServer().getDirectory().resolve("data").resolve(LocalMinio.BUCKET);
  }
}
