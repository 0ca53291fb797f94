package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.client.BraidClient;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.localkafka.KafkaBroker;
import java.nio.file.Path;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resumes the samples of format versions 3 and 4. */
class StoredFormats3And4IT extends StoredSampleFixture {
  @ParameterizedTest
  @CsvSource({"da05373, 3", "version-4, 4"})
  void jobOfAReleaseOpensWholeAndContinuesExactly(String release, int formatVersion)
      throws Exception {
    assertJobOpensWholeAndContinuesExactly(release, formatVersion);
  }

  /** Release 0.3.0 recorded no checkpoints in the cluster state, but committed group offsets. */
  @Test
  void groupOffsetsStopAnOwnerOfWindowsWhoseObjectsWereDeleted() throws Exception {
    Path clusterDirectory = directory.toRealPath().resolve("cluster");
    BraidScript braid = new BraidScript(directory);
    KafkaBroker broker = StoredSample.unpackSample("da05373", clusterDirectory);
    TestCluster.deleteDirectory(clusterDirectory.resolve("storage/jobs"));
    try {
      broker.start();
      broker.waitUntilReady();
      // The recording ended before its group had an offset above 0.
      new Topics(broker.getAddress().formatHostAndPort())
          .commitGroupOffset(
              "braid-extended-e49e62a5671a", new TopicPartition("events", 1), DELETED_OFFSET_COUNT);

      StoredSample.startCluster(braid);

      BraidClient client = LocalCluster.openCluster(clusterDirectory).openClient();
      Polling.waitUntilAsserted(
          () ->
              assertThat(client.getJob("extended").get("failures").toString())
                  .contains("aggregate-seconds-0", "consumer group shows"));
    } finally {
      braid.runCommand("cluster", "down", "--dir", "cluster");
      broker.stop();
    }
  }
}
