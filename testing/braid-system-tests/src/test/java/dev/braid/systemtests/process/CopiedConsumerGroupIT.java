package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A job without a sink runs on a copy of its store. */
class CopiedConsumerGroupIT {
  private static final String NAME = "payments";
  private static final String NODE_OPTIONS =
      "--workers 1 --coordinators 1 --worker-memory 256m --worker-threads 1";
  private static final TopicPartition PARTITION = new TopicPartition(NAME, 0);

  /** It exceeds the interval of the commits. */
  private static final Duration WATCH_DURATION = Duration.ofSeconds(12);

  /** An offset that neither cluster commits. */
  private static final long MARKER_OFFSET = 777_777;

  @RegisterExtension static final TestCluster ORIGINAL = new TestCluster(NODE_OPTIONS);

  private final BraidScript braid = ORIGINAL.getScript();

  @AfterEach
  void stopCopy() {
    braid.runCommand("cluster", "down", "--dir", "copy");
  }

  @Test
  void copyCommitsOffsetsOnlyAfterATakeoverAndYieldsToARunningOriginal() throws Exception {
    PaymentJob job = new PaymentJob(ORIGINAL, NAME);
    job.submitJob(PaymentJob.SQL.substring(0, PaymentJob.SQL.indexOf("CREATE SINK")))
        .expectSuccess();
    job.sendPayments();
    ORIGINAL.openNodes().killNode("coordinator-0");
    ORIGINAL.openNodes().killNode("worker-0");
    Path copiedStore = braid.directory().resolve("copied-storage");
    TestCluster.copyDirectory(ORIGINAL.getDirectory().resolve("storage"), copiedStore);
    BraidClient copy =
        TestCluster.startCopy(braid, ORIGINAL, NODE_OPTIONS + " --storage " + copiedStore.toUri())
            .openClient();
    copy.waitUntilRunning(NAME, Polling.TIMEOUT);
    String group = copy.getJob(NAME).path("consumer_group").asText();

    try (Admin admin = Admin.create(Map.of("bootstrap.servers", ORIGINAL.readManifest().kafka()))) {
      assertCommitIsKept(admin, group, MARKER_OFFSET);

      braid.runCommand("repair", NAME, "--take-over").expectSuccess();

      Polling.waitUntilAsserted(
          () -> assertThat(readOffset(admin, group)).isLessThan(MARKER_OFFSET));

      // The copy now owns the group by its URI, and an original of an earlier release advances.
      assertCommitIsKept(admin, group, MARKER_OFFSET + 1);

      // The signature is that of a stopped original with the same URI.
      admin
          .alterConsumerGroupOffsets(
              group, Map.of(PARTITION, new OffsetAndMetadata(MARKER_OFFSET, "braid 0 nonce")))
          .all()
          .get();
      braid.runCommand("repair", NAME, "--take-over").expectSuccess();
      assertThat(admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get())
          .containsEntry(PARTITION, new OffsetAndMetadata(MARKER_OFFSET));
    }
  }

  private static void assertCommitIsKept(Admin admin, String group, long offset) throws Exception {
    admin
        .alterConsumerGroupOffsets(group, Map.of(PARTITION, new OffsetAndMetadata(offset)))
        .all()
        .get();
    Thread.sleep(WATCH_DURATION.toMillis());
    assertThat(readOffset(admin, group)).isEqualTo(offset);
  }

  private static long readOffset(Admin admin, String group) {
    return admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .toCompletionStage()
        .toCompletableFuture()
        .join()
        .get(PARTITION)
        .offset();
  }
}
