package dev.braid.systemtests.process;

import static dev.braid.cli.pollenfeed.PollenfeedJob.NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.cli.Json;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.KeyResult;
import dev.braid.cli.cluster.LocalCluster;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.localkafka.KafkaBroker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Resumes a cluster directory that a released version wrote. Subclasses run in parallel. */
abstract class StoredSampleFixture {
  /** Every checkpoint that a sample retains is past this offset. */
  static final long DELETED_OFFSET_COUNT = 1000;

  /** The input rules before format version 3 reject this amount, and later ones accept it. */
  private static final String DECIMAL_PAYMENT =
      "{\"type\":\"payment\",\"seller_id\":\"hot\",\"item_id\":\"i-0\",\"amount_cents\":2.0}";

  final List<JsonNode> events = new ArrayList<>();
  private long rejectedPaymentCount;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  void assertJobOpensWholeAndContinuesExactly(String release, int formatVersion) throws Exception {
    boolean hasExtendedJob = formatVersion >= 2;
    boolean acceptsDecimals = formatVersion >= 3;
    Path clusterDirectory = directory.toRealPath().resolve("cluster");
    BraidScript braid = new BraidScript(directory);
    KafkaBroker broker = StoredSample.unpackSample(release, clusterDirectory);
    Topics topics = new Topics(broker.getAddress().formatHostAndPort());
    try {
      broker.start();
      broker.waitUntilReady();
      List<String> values =
          topics.readRecords("events").stream().map(ConsumerRecord::value).toList();
      values.forEach(value -> events.add(parseJson(value)));
      // Without these records, a task that ignored its checkpoint could not become exact.
      topics.deleteRecords("events", Map.of(0, DELETED_OFFSET_COUNT, 1, DELETED_OFFSET_COUNT));
      sendDecimalPayments(topics, 10, acceptsDecimals ? 0 : Long.MAX_VALUE);

      StoredSample.startCluster(braid);

      BraidClient client = LocalCluster.openCluster(clusterDirectory).openClient();
      if (formatVersion >= 3) {
        takeOverResultTopics(braid, client);
      }
      assertExactResults(client, topics);
      assertThat(client.getPath(NAME, "sellers", "hot").partials()).isNotEmpty();

      if (!acceptsDecimals) {
        assertRulesSwitch(client, topics, hasExtendedJob);
      }

      topics.sendValues("events", 0, values);
      values.forEach(value -> events.add(parseJson(value)));
      assertExactResults(client, topics);

      // The drain writes checkpoints that reference the release's runs. The restart reads them.
      braid.runCommand("drain", "worker-0").expectSuccess();
      LocalCluster nodes = LocalCluster.openCluster(clusterDirectory);
      for (String worker : List.of("worker-0", "worker-1")) {
        nodes.killNode(worker);
        TestCluster.deleteDirectory(clusterDirectory.resolve(worker));
      }
      braid.runCommand("cluster", "up", "--dir", "cluster").expectSuccess();
      assertExactResults(client, topics);
      if (hasExtendedJob) {
        assertExactExtendedJob(braid, topics);
      }
    } finally {
      braid.runCommand("cluster", "down", "--dir", "cluster");
      broker.stop();
    }
  }

  /** From format version 3 on, a job knows that the sample was recorded in another directory. */
  private static void takeOverResultTopics(BraidScript braid, BraidClient client) {
    for (String job : List.of(NAME, "extended")) {
      Polling.waitUntilAsserted(
          () -> assertThat(client.getJob(job).get("failures").toString()).contains("--take-over"));
      Polling.waitUntilAsserted(
          () -> braid.runCommand("repair", job, "--take-over").expectSuccess());
    }
  }

  private void assertRulesSwitch(BraidClient client, Topics topics, boolean hasExtendedJob)
      throws Exception {
    long switchOffset = waitForSwitch(client, NAME, "reached");
    if (hasExtendedJob) {
      assertThat(waitForSwitch(client, "extended", "reached")).isEqualTo(switchOffset);
    }
    sendDecimalPayments(topics, 5000, switchOffset);
    assertThat(rejectedPaymentCount).isEqualTo(10);
    assertThat(waitForSwitch(client, NAME, "reached")).isEqualTo(switchOffset);
  }

  /** Sends to partition 1, where only the payments from {@code switchOffset} on count. */
  private void sendDecimalPayments(Topics topics, int paymentCount, long switchOffset)
      throws Exception {
    for (long offset :
        topics.sendValues("events", 1, Collections.nCopies(paymentCount, DECIMAL_PAYMENT))) {
      if (offset < switchOffset) {
        rejectedPaymentCount++;
      } else {
        events.add(parseJson(DECIMAL_PAYMENT));
      }
    }
  }

  /**
   * Waits until no switch is pending and those of partition 1 have {@code state}, and returns their
   * offset.
   */
  private static long waitForSwitch(BraidClient client, String job, String state) {
    Set<Long> offsets = new HashSet<>();
    Polling.waitUntilAsserted(
        () -> {
          for (JsonNode ruleSwitch : client.getJob(job).get("rule_switches")) {
            assertThat(ruleSwitch.get("state").asText()).isNotEqualTo("pending");
            if (ruleSwitch.get("partition").asInt() == 1) {
              assertThat(ruleSwitch.get("state").asText()).isEqualTo(state);
              offsets.add(ruleSwitch.get("offset").asLong());
            }
          }
        });
    assertThat(offsets).hasSize(1);
    return offsets.iterator().next();
  }

  private void assertExactResults(BraidClient client, Topics topics) {
    client.waitUntilRunning(NAME, Polling.TIMEOUT);
    assertExactView(client, topics, "seller");
    assertExactView(client, topics, "item");
    long rejectedCount =
        rejectedPaymentCount + events.stream().filter(event -> !event.has("item_id")).count();
    Polling.waitUntilAsserted(
        () ->
            assertThat(client.getJob(NAME).get("rejected_count").asLong())
                .isPositive()
                .isEqualTo(rejectedCount));
  }

  /** Compares the job of extended.sql with a run that starts from no stored state. */
  private void assertExactExtendedJob(BraidScript braid, Topics topics) throws IOException {
    Files.write(
        directory.resolve("events.jsonl"), events.stream().map(JsonNode::toString).toList());
    String runOutput =
        braid
            .runCommand("run", StoredSample.EXTENDED_JOB.toString(), "--input", "events.jsonl")
            .expectSuccess();
    for (String view : List.of("details", "seconds", "types")) {
      List<JsonNode> expectedRows =
          parseRows(
              runOutput.lines().filter(line -> parseJson(line).get("view").asText().equals(view)));
      Polling.waitUntilAsserted(
          () -> {
            assertThat(
                    parseRows(braid.runCommand("export", "extended", view).expectSuccess().lines()))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(expectedRows);
            if (view.equals("details")) {
              assertThat(
                      parseRows(
                          topics.readRecords("seller-details").stream().map(ConsumerRecord::value)))
                  .containsAll(expectedRows)
                  .doesNotHaveDuplicates();
            }
          });
    }
  }

  private static List<JsonNode> parseRows(Stream<String> lines) {
    return lines
        .<JsonNode>map(
            line -> ((ObjectNode) parseJson(line)).remove(List.of("view", "complete_through")))
        .toList();
  }

  private void assertExactView(BraidClient client, Topics topics, String entity) {
    Map<String, Row> expectedRows = computeRows(entity + "_id");
    List<String> keys = List.copyOf(expectedRows.keySet());
    Polling.waitUntilAsserted(
        () -> {
          Map<String, Row> rows = new HashMap<>();
          for (KeyResult result : client.getRows(NAME, entity + "s", keys, Duration.ofSeconds(2))) {
            rows.put(result.key().asText(), Row.ofResult(result));
          }
          assertThat(rows).isNotEmpty().isEqualTo(expectedRows);
          assertThat(readLastRows(topics, entity + "-counters")).isEqualTo(expectedRows);
        });
  }

  /** Also asserts that each key's versions rise strictly, across the upgrade too (P2). */
  private static Map<String, Row> readLastRows(Topics topics, String topic) {
    Map<String, Row> rows = new HashMap<>();
    for (ConsumerRecord<String, String> record : topics.readRecords(topic)) {
      JsonNode value = parseJson(record.value());
      Row row = Row.ofResult(new KeyResult(value, "ok", value));
      assertThat(row.version())
          .as("version of %s at offset %d", record.key(), record.offset())
          .isGreaterThan(rows.getOrDefault(record.key(), Row.ABSENT).version());
      rows.put(record.key(), row);
    }
    return rows;
  }

  private Map<String, Row> computeRows(String keyField) {
    Map<String, Row> rows = new HashMap<>();
    for (JsonNode event : events) {
      if (event.has("item_id")) {
        String key = event.get(keyField).asText();
        String type = event.get("type").asText();
        Row row = rows.getOrDefault(key, Row.ABSENT);
        rows.put(
            key,
            new Row(
                row.clicks() + (type.equals("click") ? 1 : 0),
                row.carts() + (type.equals("cart") ? 1 : 0),
                row.payments() + (type.equals("payment") ? 1 : 0),
                row.revenueCents()
                    + (type.equals("payment") ? event.get("amount_cents").asLong() : 0),
                row.version() + 1));
      }
    }
    return rows;
  }

  private static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
