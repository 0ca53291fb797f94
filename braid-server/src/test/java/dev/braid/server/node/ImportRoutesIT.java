package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.util.RawValue;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An import and later changes of its job, with nothing but HTTP. */
class ImportRoutesIT {
  private static final String SQL =
      """
      CREATE SOURCE s (k VARCHAR, n BIGINT) WITH (bootstrap_servers = '${kafka}', topic = 'events');
      CREATE MATERIALIZED VIEW v AS SELECT k, SUM(n) AS total%s FROM s GROUP BY k;
      CREATE SINK r FROM v WITH (bootstrap_servers = '${kafka}', topic = 'results', commit_interval_ms = %d);""";
  private static final String JOB = "/v1/jobs/j";
  private static final String IMPORT = JOB + "/views/v/import";

  @Test
  void importedViewGainsADerivedColumn(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startNodes();
      cluster.kafka.createTopic("events", 1);
      cluster.produceRecords("events", 0, Collections.nCopies(3, "{\"k\":\"a\",\"n\":10}"));
      TestClient client = new TestClient(cluster.workers.get(0));
      Map<String, String> parameters = Map.of("kafka", cluster.kafka.getBootstrapServers());
      Map<String, Object> imports =
          Map.of("views", List.of("v"), "offsets", Map.of("events", Map.of("0", 2)));
      assertReply(
          client.post(
              "/v1/jobs",
              Map.of(
                  "name",
                  "j",
                  "sql",
                  SQL.formatted("", 100),
                  "parameters",
                  parameters,
                  "import",
                  imports)),
          201,
          "\"kind\":\"import\"");

      assertReply(
          client.put(IMPORT, new RawValue("k,total,version\na,90,4\nb,x,1\n")),
          400,
          "body:3: total is 'x'");
      assertThat(client.get(JOB + "/views/v/rows/a?timeout_ms=100").status()).isEqualTo(503);
      assertReply(
          client.put(JOB, Map.of("sql", SQL.formatted("", 250), "parameters", parameters)),
          409,
          "until its state is uploaded");
      RawValue rows =
          new RawValue(
              "{\"k\":\"a\",\"total\":90,\"version\":4}\n{\"k\":\"b\",\"total\":null,\"version\":1}");
      assertReply(client.put(IMPORT, rows), 200, "\"row_count\":2");
      TestCluster.waitUntilAsserted(
          () ->
              assertReply(client.get(JOB + "/views/v/rows/a"), 200, "\"total\":100,\"version\":5"));
      assertReply(client.put(IMPORT, rows), 200, "\"row_count\":2");
      assertReply(
          client.put(IMPORT, new RawValue("k,total,version\na,1,1\n")), 409, "has got other rows");

      assertReply(
          client.put(
              JOB, Map.of("sql", SQL.formatted(", AVG(n) AS mean", 100), "parameters", parameters)),
          409,
          "needs a COUNT");
      String addedView = "CREATE MATERIALIZED VIEW w AS SELECT k, MAX(n) AS m FROM s GROUP BY k;";
      assertReply(
          client.put(
              JOB, Map.of("sql", SQL.formatted("", 100) + addedView, "parameters", parameters)),
          409,
          "would lack the totals");
      String updatedSql = SQL.formatted(", SUM(n) / 5 AS fifth", 250);
      assertReply(
          client.put(JOB, Map.of("sql", updatedSql, "parameters", parameters)),
          200,
          "\"name\":\"j\"");
      TestCluster.waitUntilAsserted(
          () ->
              assertReply(client.get(JOB + "/views/v/rows/a"), 200, "\"total\":100,\"fifth\":20"));
      assertThat(client.get(JOB + "/definition").parseJson().path("sql").asText())
          .isEqualTo(updatedSql);
    }
  }

  private static void assertReply(TestClient.Reply reply, int expectedStatus, String expectedText) {
    assertThat(reply.text()).contains(expectedText);
    assertThat(reply.status()).isEqualTo(expectedStatus);
  }
}
