package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Distinct keys of nearly the maximum length, which together exceed a worker's heap. */
class LongKeysIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 1 --coordinators 1 --partitions 8 --worker-memory 256m --worker-threads 2");

  private static final int KEY_COUNT = 20_000;
  private static final int PARTITION_COUNT = 8;
  private static final int NUMBER_LENGTH = 5;
  private static final String KEY_SUFFIX = "x".repeat(16_370);

  @Test
  void everyKeyIsPublishedOnceAndNoWorkerExits() throws Exception {
    Topics topics = new Topics(CLUSTER.readManifest().kafka());

    topics.sendCompressedValues("events", PARTITION_COUNT, KEY_COUNT, LongKeysIT::formatEvent);
    String jobFile = BraidScript.CHECKOUT.resolve("examples/pollenfeed.sql").toString();
    assertThat(
            CLUSTER.getScript().runCommand("submit", jobFile, "--parallelism", "8").expectSuccess())
        .contains("40 tasks");

    for (String topic : List.of("seller-counters", "item-counters")) {
      Polling.waitUntilCount(
          "keys with a row in " + topic, KEY_COUNT, () -> countKeys(topics, topic));
    }
    assertThat(CLUSTER.openWorkerClients()).hasSize(1);
  }

  private static String formatEvent(int index) {
    return "{\"type\":\"click\",\"seller_id\":\"%1$05d%2$s\",\"item_id\":\"%1$05d%2$s\"}"
        .formatted(index, KEY_SUFFIX);
  }

  /** A repeated or wrong row ends the wait at once, since no later row can undo it. */
  private static int countKeys(Topics topics, String topic) {
    BitSet keyNumbers = new BitSet();
    topics.visitRecords(
        topic,
        record -> {
          int keyNumber = Integer.parseInt(record.key().substring(0, NUMBER_LENGTH));
          if (keyNumbers.get(keyNumber)) {
            throw new IllegalStateException("key %d is repeated in %s".formatted(keyNumber, topic));
          }
          if (keyNumber >= KEY_COUNT
              || !record.key().endsWith(KEY_SUFFIX)
              || !record.value().contains("\"clicks\":1,")) {
            throw new IllegalStateException("key %d is wrong in %s".formatted(keyNumber, topic));
          }
          keyNumbers.set(keyNumber);
        });
    return keyNumbers.cardinality();
  }
}
