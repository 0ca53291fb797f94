package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Retried payments go through a job with DISTINCT ON to one that counts them, through a kill. */
class DeduplicationIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1 --partitions 2");

  private static final String TOPIC = "unique-events";
  private static final String COUNTING_JOB =
      """
      CREATE SOURCE events (cents BIGINT) WITH (bootstrap_servers = '${kafka}', topic = 'unique-events');
      CREATE MATERIALIZED VIEW total AS SELECT 'all' AS name, SUM(cents) AS cents FROM events GROUP BY 1;
      CREATE SINK totals FROM total WITH (bootstrap_servers = '${kafka}', topic = 'totals');
      """;

  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Random random = new Random(1);
  private final Set<String> sentValues = new HashSet<>();
  private long idCount;

  @Test
  void eachPaymentCountsOnce() throws Exception {
    topics.createTopic(TOPIC, 1);
    Files.writeString(braid.directory().resolve("counts.sql"), COUNTING_JOB);
    String example = BraidScript.CHECKOUT.resolve("examples/deduplication.sql").toString();
    braid.runCommand("submit", example, "--parallelism", "2").expectSuccess();
    braid.runCommand("submit", "counts.sql", "--parallelism", "1").expectSuccess();
    sendPayments();
    waitUntilExact();

    sendPayments();
    CLUSTER.openNodes().killNode("worker-0");
    sendPayments();
    waitUntilExact();
    List<ConsumerRecord<String, String>> records = topics.readRecords(TOPIC);
    assertThat(records.stream().map(ConsumerRecord::key))
        .hasSize((int) idCount)
        .doesNotHaveDuplicates();
    assertThat(records).allMatch(record -> sentValues.contains(record.value()));
    assertThat(braid.runCommand("get", "deduplication", "unique_events", "1").expectFailure())
        .contains("only from its result topic");

    // The topic's retention passes for an old record, and for all while the job is cancelled.
    topics.deleteRecords(TOPIC, Map.of(0, 1L));
    braid.runCommand("cancel", "deduplication").expectSuccess();
    Polling.waitUntilAsserted(
        () ->
            assertThat(braid.runCommand("status", "counts").expectSuccess())
                .contains("input_job_behind", "job 'deduplication', which is not running"));
    topics.deleteRecords(TOPIC, Map.of(0, topics.readEndOffset(TOPIC)));
    sendPayments();
    braid.runCommand("submit", example).expectSuccess();
    waitUntilExact();
  }

  /** Half of the records are retries with another attempt number, a tenth of them of one id. */
  private void sendPayments() throws Exception {
    List<List<String>> valuesByPartition = List.of(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < 30_000; index++) {
      long id =
          idCount == 0 || random.nextBoolean()
              ? ++idCount
              : random.nextInt(10) == 0 ? 1 : 1 + random.nextLong(idCount);
      String value =
          "{\"attempt\":%d,\"event_id\":\"%d\",\"cents\":%d}"
              .formatted(random.nextInt(1000), id, id);
      sentValues.add(value);
      valuesByPartition.get(random.nextInt(2)).add(value);
    }
    topics.sendValues("events", 0, valuesByPartition.get(0));
    topics.sendValues("events", 1, valuesByPartition.get(1));
  }

  private void waitUntilExact() {
    String expected =
        "{\"name\":\"all\",\"cents\":%d,\"version\":%d}"
            .formatted(idCount * (idCount + 1) / 2, idCount);
    Polling.waitUntilAsserted(
        () -> assertThat(topics.readLastValues("totals")).containsEntry("all", expected));
  }
}
