package dev.braid.server.node;

import static dev.braid.server.security.TestSecrets.ADMIN_TOKEN;
import static dev.braid.server.security.TestSecrets.READ_TOKEN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.security.TestSecrets;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecuredClusterIT {
  @TempDir Path directory;
  @AutoClose private TestCluster cluster;
  private CountingJob job;

  @BeforeEach
  void startKafka() throws IOException {
    cluster = new TestCluster(directory);
    job = new CountingJob(cluster, "job");
  }

  @Test
  void eachRouteNeedsItsTokenOnEveryNode() throws Exception {
    cluster.security = TestSecrets.createSettings("a", null);
    HttpClient http = TestSecrets.createHttpClient("a");
    startJob(http);

    for (Node node : cluster.listNodes()) {
      for (String token : new String[] {null, "wrong", "a".repeat(32), READ_TOKEN + "x"}) {
        TestClient unlisted = new TestClient(node, http, token);
        assertThat(unlisted.get("/readyz").status()).isEqualTo(200);
        for (String path : List.of(job.getRowPath(), "/v1/jobs", "/v1/cluster", "/metrics")) {
          assertThat(unlisted.get(path).status()).as(path).isEqualTo(401);
        }
        assertThat(unlisted.delete("/v1/jobs/job").status()).isEqualTo(401);
      }
      TestClient reader = new TestClient(node, http, READ_TOKEN);
      for (String path : List.of("/v1/jobs/job", "/v1/jobs/job/tasks", "/v1/cluster", "/metrics")) {
        TestClient.Reply reply = reader.get(path);
        assertThat(reply.status()).as(path).isEqualTo(200);
        assertThat(reply.text()).doesNotContain(ADMIN_TOKEN, READ_TOKEN, "a".repeat(32));
      }
      assertThat(reader.delete("/v1/jobs/job").status()).isEqualTo(403);
      for (String path :
          List.of("/v1/jobs", "/v1/jobs/job/tasks/source-0/restart", "/v1/workers/w/drain")) {
        assertThat(reader.post(path, Map.of()).status()).as(path).isEqualTo(403);
      }
    }
    TestClient admin = new TestClient(cluster.workers.get(0), http, ADMIN_TOKEN);
    assertThat(admin.get("/internal/v1/jobs/1/statistics").text()).contains("for nodes only");
    assertThat(admin.post("/v1/jobs/job/tasks/source-0/restart", Map.of()).status()).isEqualTo(202);
    job.checkProgress(listReaders(http));

    URI plainUrl = URI.create(admin.node().getUrl().replace("https", "http") + "/v1/jobs");
    HttpResponse<String> refusal =
        http.send(HttpRequest.newBuilder(plainUrl).build(), HttpResponse.BodyHandlers.ofString());
    assertThat(refusal.body()).contains("starts with https://");
  }

  @Test
  void clientsSeeTheOperatorsCertificateWhileNodesUseTheirOwn() throws Exception {
    cluster.security =
        TestSecrets.createSettings("a", TestSecrets.writeCertificate("x", directory));
    startJob(TestSecrets.createHttpClient("x"));

    TestClient client = listReaders(TestSecrets.createHttpClient("a")).get(0);
    assertThatThrownBy(() -> client.get("/healthz"))
        .hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void threeRollingRestartsReplaceTheClusterSecret() throws Exception {
    cluster.security = TestSecrets.createSettings("a", null);
    HttpClient http = TestSecrets.createHttpClient("ab");
    startJob(http);

    for (String secrets : List.of("ab", "ba", "b")) {
      cluster.security = TestSecrets.createSettings(secrets, null);
      cluster.restartNodes(() -> job.checkProgress(listReaders(http)));
    }
    job.checkProgress(listReaders(TestSecrets.createHttpClient("b")));
  }

  /** Submits through a worker and reads through every node, so both roles forward a request. */
  private void startJob(HttpClient http) throws IOException {
    cluster.startNodes();
    String kafka = cluster.kafka.getBootstrapServers();
    TestClient admin = new TestClient(cluster.workers.get(0), http, ADMIN_TOKEN);
    assertThat(job.submitJob(admin, kafka, kafka).status()).isEqualTo(201);
    job.checkProgress(listReaders(http));
  }

  private List<TestClient> listReaders(HttpClient http) {
    return cluster.listNodes().stream()
        .map(node -> new TestClient(node, http, READ_TOKEN))
        .toList();
  }
}
