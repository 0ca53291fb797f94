package dev.braid.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.OpenApiDocument;
import dev.braid.server.node.TestClient.Reply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the replies of a running cluster with docs/openapi.yaml. */
class OpenApiIT {
  private static final String RESCALE = "/v1/jobs/{job}/rescale";
  private static final String ROW = "/v1/jobs/{job}/views/{view}/rows/{key}";
  private static final String JOB = "/v1/jobs/{job}";

  private static final String OTHER_VIEWS =
      """
      CREATE MATERIALIZED VIEW shop_days AS SELECT COUNT(*) AS n
      FROM TUMBLE(events, TIMESTAMP '2020-01-01', INTERVAL '1' DAY) GROUP BY shop, window_start;
      CREATE MATERIALIZED VIEW days WITH (retention = '1 day') AS SELECT COUNT(*) AS n
      FROM TUMBLE(events, TIMESTAMP '2020-01-01', INTERVAL '1' DAY) GROUP BY window_start;
      CREATE MATERIALIZED VIEW top_shops AS SELECT * FROM shops ORDER BY n DESC LIMIT 10;
      CREATE MATERIALIZED VIEW shop_names DISTRIBUTED BY (shop) AS
      SELECT shop, UPPER(shop) AS name, COUNT(*) AS n FROM events GROUP BY shop, UPPER(shop);
      """;

  private final OpenApiDocument document = new OpenApiDocument();

  @Test
  void repliesOfBothRolesMatchTheDocument(@TempDir Path directory) throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startNodes();
      TestClient worker = new TestClient(cluster.workers.get(0));
      String kafka = cluster.kafka.getBootstrapServers();
      CountingJob job = new CountingJob(cluster, "orders", OTHER_VIEWS);
      checkReply("POST /v1/jobs", 201, job.submitJob(worker, kafka, kafka));
      checkReply("POST /v1/jobs", 409, job.submitJob(worker, kafka, kafka));
      checkReply("POST /v1/jobs", 400, worker.post("/v1/jobs", Map.of("name", "a", "sql", "oops")));
      cluster.produceRecords("orders", 0, List.of("not JSON"));
      checkPost(worker, "/v1/workers/{worker}/drain", 202, Map.of());
      checkPost(worker, "/v1/cluster/fence", 200, Map.of());
      job.checkProgress(List.of(worker));
      checkPost(worker, "/v1/jobs/{job}/backup", 200, Map.of());
      int parallelism = worker.get(fillPath(JOB)).parseJson().get("parallelism").asInt();
      checkReply(
          "POST " + RESCALE,
          202,
          worker.post(fillPath(RESCALE) + "?parallelism=" + parallelism, Map.of()));
      checkReply("POST " + RESCALE, 400, worker.post(fillPath(RESCALE), Map.of()));
      checkPost(worker, "/v1/jobs/{job}/input-retention", 200, Map.of("offsets", List.of(0, 0)));

      for (TestClient client : List.of(worker, new TestClient(cluster.coordinators.get(0)))) {
        for (String signature : document.listSignatures()) {
          if (signature.startsWith("GET ")) {
            TestCluster.waitUntilAsserted(
                () -> checkReply(signature, 200, client.get(fillPath(signature.substring(4)))));
          }
        }
        checkReply("GET " + ROW, 404, client.get(fillPath(ROW.replace("{key}", "absent"))));
        checkReply("GET " + ROW, 503, client.get(fillPath(ROW) + "?min_version=9&timeout_ms=50"));
        checkPost(
            client, "/v1/jobs/{job}/views/{view}/batch-get", 200, Map.of("keys", List.of("a", 7)));
      }

      TestCluster.waitUntilAsserted(
          () -> checkPost(worker, "/v1/jobs/{job}/tasks/{task}/restart", 202, Map.of()));
      TestCluster.waitUntilAsserted(
          () ->
              assertThat(worker.get(fillPath(JOB)).text()).contains("task_restart", "\"reason\""));
      checkReply("GET " + JOB, 200, worker.get(fillPath(JOB)));
      checkReply("DELETE " + JOB, 200, worker.delete(fillPath(JOB)));
    }
  }

  private void checkPost(TestClient client, String path, int expectedStatus, Object body) {
    checkReply("POST " + path, expectedStatus, client.post(fillPath(path), body));
  }

  private void checkReply(String signature, int expectedStatus, Reply reply) {
    assertThat(reply.status()).as("%s: %s", signature, reply.text()).isEqualTo(expectedStatus);
    String mediaType = reply.headers().firstValue("Content-Type").orElseThrow().split(";", 2)[0];
    document.assertDescribesReply(signature, reply.status(), mediaType, reply.text());
  }

  private static String fillPath(String path) {
    return path.replace("{job}", "orders")
        .replace("{view}/windows/{key}", "shop_days/windows/a?until=2020-01-02")
        .replace("{view}/windows", "days/windows?until=2020-01-02")
        .replace("{view}/top", "top_shops/top")
        .replace("{view}/prefix", "shop_names/prefix")
        .replace("{view}", "shops")
        .replace("{key}", "a")
        .replace("{object}", "manifest")
        .replace("{task}", "source-1")
        .replace("{worker}", "worker-1");
  }
}
