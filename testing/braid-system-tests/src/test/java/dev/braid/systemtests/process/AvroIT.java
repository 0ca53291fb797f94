package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.cli.Json;
import dev.braid.testsupport.StubRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Carts in Avro, through a kill, a change and an outage of the registry, and a copy. */
class AvroIT {
  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster(
          "--workers 2 --coordinators 1 --worker-memory 256m --worker-threads 1 --partitions 2");

  private static final String JOB_TEXT =
      """
      CREATE SOURCE events (ts TIMESTAMP NOT NULL, lines ARRAY<ROW<item_id VARCHAR, price DECIMAL(9, 2)>>)
      WITH (bootstrap_servers = '${kafka}', topic = 'events', format = 'avro', schema_registry_url = '${registry}');
      CREATE MATERIALIZED VIEW items WITH (retention = '1 day') AS
      SELECT line.item_id, window_start, SUM(line.price) AS revenue
      FROM TUMBLE(events, ts, INTERVAL '1' HOUR) CROSS JOIN UNNEST(lines) AS line GROUP BY line.item_id, window_start;
      CREATE SINK results FROM items WITH (bootstrap_servers = '${kafka}', topic = '${results}');
      """;

  private static final String SCHEMA_TEMPLATE =
      """
      {"type":"record","name":"cart","fields":[%s
        {"name":"ts","type":{"type":"long","logicalType":"timestamp-micros"}},
        {"name":"lines","type":{"type":"array","items":{"type":"record","name":"line","fields":[
          {"name":"%s","aliases":["item_id"],"type":"string"},
          {"name":"price","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}}]}}}]}
      """;

  /** By id. The second has a new first field, and renames another. */
  private static final List<String> SCHEMAS =
      List.of(
          SCHEMA_TEMPLATE.formatted("", "item_id"),
          SCHEMA_TEMPLATE.formatted(
              "{\"name\":\"coupon\",\"type\":[\"null\",\"string\"]},", "sku"));

  private static final byte[] RECORD_WITH_UNKNOWN_ID = {0, 0, 0, 0, 99, 1};

  private record Total(long cents, long version) {
    Total addTotal(Total other) {
      return new Total(cents + other.cents, version + other.version);
    }
  }

  @AutoClose private final StubRegistry registry = new StubRegistry();
  @AutoClose private final StubRegistry movedRegistry = new StubRegistry();
  private final BraidScript braid = CLUSTER.getScript();
  private final Topics topics = new Topics(CLUSTER.readManifest().kafka());
  private final Random random = new Random(1);
  private final long hourMillis = System.currentTimeMillis() / 3_600_000 * 3_600_000;
  private final Map<String, Total> expectedTotals = new HashMap<>();
  private int invalidCount;

  @Test
  void storedSchemasOutliveTheRegistry() throws Exception {
    Files.writeString(braid.directory().resolve("carts.sql"), JOB_TEXT);
    registry.setSchema(0, SCHEMAS.get(0));
    sendCarts(1);
    submitJob("carts", registry).expectSuccess();
    waitUntilExact("carts");

    // The registry lacks id 1, and then the job moves to one that lacks id 0.
    sendCarts(2);
    Polling.waitUntilAsserted(
        () ->
            assertThat(getStatus("carts").toString())
                .contains("schema_unavailable", "needs schema id 1", "status 404"));
    BraidScript.Result update = submitJob("carts", registry, "--update");
    assertThat(update.expectSuccess() + update.errors())
        .contains("a sampled record has schema id 1");
    movedRegistry.setSchema(0, SCHEMAS.get(1));
    movedRegistry.setSchema(1, SCHEMAS.get(1));
    assertThat(submitJob("carts", movedRegistry, "--update").expectFailure())
        .contains("another schema for id 0");
    movedRegistry.setReply("/schemas/ids/0", 404, "{}");
    submitJob("carts", movedRegistry, "--update").expectSuccess();
    waitUntilExact("carts");

    movedRegistry.close();
    topics.sendBinaryValues("events", 1, List.of(RECORD_WITH_UNKNOWN_ID));
    invalidCount++;
    sendCarts(2);
    CLUSTER.openNodes().killNode("worker-0");
    assertThat(braid.runCommand("schemas", "carts", "--id", "0", "--reject").expectFailure())
        .contains("already stored another meaning");
    braid.runCommand("schemas", "carts", "--id", "99", "--reject").expectSuccess();
    waitUntilExact("carts");

    String copy = braid.directory().resolve("copy").toUri().toString();
    braid.runCommand("backup", "carts", "--to", copy).expectSuccess();
    braid.runCommand("cancel", "carts", "--delete-state").expectSuccess();
    sendCarts(2);
    BraidScript.Result submission = submitJob("restored", movedRegistry, "--from", copy);
    assertThat(submission.expectSuccess() + submission.errors()).doesNotContain("warning");
    waitUntilExact("restored");
    assertThat(braid.runCommand("schemas", "restored").expectSuccess())
        .hasLineCount(3)
        .contains("coupon", "99  rejected");
  }

  private BraidScript.Result submitJob(String name, StubRegistry jobRegistry, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "submit",
                "carts.sql",
                "--name",
                name,
                "--parallelism",
                "2",
                "--set",
                "results=" + name,
                "--set",
                "registry=" + jobRegistry.getUrl()));
    arguments.addAll(List.of(options));
    return braid.runCommand(arguments.toArray(String[]::new));
  }

  /** Sends carts with the first {@code schemaCount} schemas. One in 100 is cut short. */
  private void sendCarts(int schemaCount) throws Exception {
    List<Schema> schemas = SCHEMAS.stream().map(text -> new Schema.Parser().parse(text)).toList();
    List<byte[]> values = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      int id = random.nextInt(schemaCount);
      boolean isValid = index % 100 != 99;
      ByteArrayOutputStream value = new ByteArrayOutputStream();
      value.write(ByteBuffer.allocate(5).putInt(1, id).array());
      new GenericDatumWriter<>(schemas.get(id))
          .write(
              generateCart(schemas.get(id), isValid),
              EncoderFactory.get().directBinaryEncoder(value, null));
      values.add(Arrays.copyOf(value.toByteArray(), value.size() - (isValid ? 0 : 1)));
      invalidCount += isValid ? 0 : 1;
    }
    topics.sendBinaryValues("events", 2, values);
  }

  private GenericRecord generateCart(Schema schema, boolean isCounted) {
    List<GenericRecord> lines = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      String item = random.nextBoolean() ? "sale" : "item-" + random.nextInt(300);
      long cents = random.nextInt(-1000, 100_000);
      GenericRecord line =
          new GenericData.Record(schema.getField("lines").schema().getElementType());
      line.put(0, item);
      line.put(1, ByteBuffer.wrap(BigDecimal.valueOf(cents).unscaledValue().toByteArray()));
      lines.add(line);
      if (isCounted) {
        expectedTotals.merge(item + "/" + hourMillis, new Total(cents, 1), Total::addTotal);
      }
    }
    GenericRecord cart = new GenericData.Record(schema);
    cart.put("ts", hourMillis * 1000 + random.nextInt(1_000_000));
    cart.put("lines", lines);
    return cart;
  }

  private void waitUntilExact(String job) {
    Polling.waitUntilAsserted(
        () -> {
          assertThat(getStatus(job).path("rejected_count").asLong()).isEqualTo(invalidCount);
          Map<String, Total> totals = new HashMap<>();
          for (String json : topics.readLastValues(job).values()) {
            JsonNode row = parseRow(json);
            totals.put(
                row.get("item_id").asText() + "/" + row.get("window_start"),
                new Total(
                    row.get("revenue").decimalValue().movePointRight(2).longValueExact(),
                    row.get("version").asLong()));
          }
          assertThat(totals).isEqualTo(expectedTotals);
        });
  }

  private static JsonNode parseRow(String json) {
    try {
      return Json.MAPPER.readTree(json);
    } catch (IOException failure) {
      throw new AssertionError(json, failure);
    }
  }

  private static JsonNode getStatus(String job) {
    return CLUSTER.openWorkerClients().get(0).getJob(job);
  }
}
