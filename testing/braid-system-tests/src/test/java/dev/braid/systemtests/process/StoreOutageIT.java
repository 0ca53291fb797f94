package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.cli.cluster.ProcessSignals;
import dev.braid.systemtests.storage.TestMinio;
import java.io.File;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Changes several times as many rows as the worker's memory holds, while MinIO is paused. */
class StoreOutageIT {
  @RegisterExtension
  @Order(1)
  static final TestMinio MINIO = new TestMinio();

  @RegisterExtension
  @Order(2)
  static final TestCluster CLUSTER =
      new TestCluster(
          () ->
              "--workers 1 --coordinators 1 --partitions 2 --worker-memory 256m --worker-threads 2 "
                  + MINIO.formatClusterOptions());

  private static final int KEY_COUNT = 200_000;
  private static final int NUMBER_LENGTH = 6;
  private static final String KEY_SUFFIX = "x".repeat(200);

  @Test
  void tasksPublishThroughTheOutageAndTheCacheEndsWithTheJob() throws Exception {
    MainJob job = new MainJob(CLUSTER);
    job.submitJob();
    Topics topics = new Topics(CLUSTER.readManifest().kafka());

    List<ProcessHandle> minio = List.of(ProcessHandle.of(MINIO.getServer().getPid()).orElseThrow());
    ProcessSignals.sendSignal(minio, "STOP");
    try {
      clickEveryKey(topics, 1);
      clickEveryKey(topics, 2);
    } finally {
      ProcessSignals.sendSignal(minio, "CONT");
    }
    clickEveryKey(topics, 3);

    File cacheDirectory = CLUSTER.getDirectory().resolve("worker-0/cache").toFile();
    assertThat(cacheDirectory).isNotEmptyDirectory();
    CLUSTER.getScript().runCommand("cancel", "pollenfeed", "--delete-state").expectSuccess();
    Polling.waitUntilAsserted(() -> assertThat(cacheDirectory).isEmptyDirectory());
  }

  private static void clickEveryKey(Topics topics, int expectedClickCount) throws Exception {
    topics.sendCompressedValues("events", 2, KEY_COUNT, StoreOutageIT::formatEvent);
    for (String topic : List.of("seller-counters", "item-counters")) {
      Polling.waitUntilAsserted(
          () -> assertThat(countKeys(topics, topic, expectedClickCount)).isEqualTo(KEY_COUNT));
    }
  }

  private static String formatEvent(int index) {
    return "{\"type\":\"click\",\"seller_id\":\"%1$06d%2$s\",\"item_id\":\"%1$06d%2$s\"}"
        .formatted(index, KEY_SUFFIX);
  }

  private static int countKeys(Topics topics, String topic, int clickCount) {
    BitSet keyNumbers = new BitSet();
    topics.visitRecords(
        topic,
        record -> {
          if (record.value().contains("\"clicks\":" + clickCount + ",")) {
            keyNumbers.set(Integer.parseInt(record.key().substring(0, NUMBER_LENGTH)));
          }
        });
    return keyNumbers.cardinality();
  }
}
