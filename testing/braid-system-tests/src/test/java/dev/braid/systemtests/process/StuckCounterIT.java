package dev.braid.systemtests.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The dashboard and the API explain why a counter does not advance. */
class StuckCounterIT {
  private static final String NAME = "payments";
  private static final String ORDERS_SQL =
      """
      CREATE SOURCE orders (shop VARCHAR, amount BIGINT, ts TIMESTAMP)
      WITH (bootstrap_servers = '${kafka}', topic = '${topic}');
      CREATE MATERIALIZED VIEW minutes AS SELECT shop, window_start, COUNT(*) AS total
      FROM TABLE(TUMBLE(TABLE orders, DESCRIPTOR(ts), INTERVAL '1' MINUTE))
      GROUP BY shop, window_start;
      """;
  private static final String ADDED_VIEW_SQL =
      "CREATE MATERIALIZED VIEW sums AS SELECT shop, SUM(amount) AS total FROM orders GROUP BY shop;";

  @RegisterExtension static final TestBrowser BROWSER = new TestBrowser();

  @RegisterExtension
  static final TestCluster CLUSTER =
      new TestCluster("--workers 2 --coordinators 1 --worker-memory 512m --worker-threads 1");

  @BeforeAll
  static void startJob() throws Exception {
    PaymentJob.startJob(CLUSTER, NAME);
  }

  @BeforeEach
  void openDashboard() {
    BROWSER.openPage(getUrl("/#" + NAME));
    BROWSER.waitForText("#summary", "^running ");
  }

  @Test
  void heldOwnerIsShownAsDownWithARecovery() {
    var client = CLUSTER.openNodes().openClient();
    String owner = client.getPath(NAME, "shops", "s-1").owner();
    client.restartTask(NAME, owner, Duration.ofSeconds(15));
    BROWSER.waitForText("#summary", "^recovering ");

    BROWSER.enterText("#lookup-key", "s-1");

    BROWSER.waitForText(
        "#keys tr:has(.task.critical)",
        "× – – unavailable " + owner + " worker-., down \\(held\\)");
    BROWSER.waitForText("#recoveries tr", "task restart .* " + owner + " .* so far");
  }

  @Test
  void rowBehindAHeldSourceShowsItsAge() {
    BROWSER.enterText("#lookup-key", "s-1");
    BROWSER.waitForText("#keys tr:not(:has(.pill))", "total 10 ");

    CLUSTER.openNodes().openClient().restartTask(NAME, "source-0", Duration.ofSeconds(12));

    BROWSER.waitForText("#keys .pill.critical", "^[0-9.]+ s$");
  }

  @Test
  void pausedNodeMakesItsPageStaleAndCountsAsAMissingWorker() {
    BROWSER.openPage(CLUSTER.readManifest().getNode("worker-1").url() + "/#" + NAME);
    BROWSER.waitForText("#summary .healthy", "2 of 2 workers");
    CLUSTER.openNodes().pauseNode("worker-1");
    try {
      BROWSER.waitForText(".stale #notice", "no reply within 3 s. The figures are from ");

      BROWSER.openPage(getUrl("/#" + NAME));

      BROWSER.waitForText("#map-cards .card", "worker-1 lost");
      BROWSER.waitForText("#summary .warning", "1 of 2 workers");
    } finally {
      CLUSTER.openNodes().resumeNode("worker-1");
    }
    BROWSER.waitForText("#summary .healthy", "2 of 2 workers");
  }

  @Test
  void linkToAnUnknownJobShowsNoOtherJob() {
    BROWSER.openPage(getUrl("/#missing"));

    BROWSER.waitForText("#notice", "no job named 'missing'");
    assertThat(BROWSER.listTexts("main")).isEmpty();

    BROWSER.clickElement("#job option[value=payments]");

    BROWSER.waitForText("#summary", "^running ");
  }

  @Test
  void windowStartsAreReadableAndValidatedAndAnAddedViewShowsRejections() throws Exception {
    PaymentJob orders = new PaymentJob(CLUSTER, "orders");
    orders.submitJob(ORDERS_SQL).expectSuccess();
    orders.submitJob(ORDERS_SQL + ADDED_VIEW_SQL, "--update").expectSuccess();
    new Topics(CLUSTER.readManifest().kafka())
        .sendValues(
            "orders",
            0,
            List.of("{\"shop\":\"a\",\"amount\":\"x\",\"ts\":\"2026-01-01T00:00:30Z\"}"));
    BROWSER.openPage(getUrl("/#orders"));
    BROWSER.waitForText("#view-rejections", "minutes: 0, sums: 1");
    BROWSER.waitForText("#rejected-count", "^1$");
    BROWSER.waitForText("#rejected tr", "amount");

    BROWSER.clickElement("#lookup-json");
    BROWSER.enterText("#lookup-key", "[\"a\",1767225600000]");

    BROWSER.waitForText("#keys tr", "^minutes a 2026-01-01T00:00:00Z× .* total 1 ");
    assertBadRequest("a/1767225630000", "previous start is 1767225600000");
    assertBadRequest("a/2026-01-01T00:00:30Z", "previous start is 1767225600000");
    assertBadRequest("a/1767225600000?minVersion=2", "accepts min_version, timeout_ms");
  }

  private static void assertBadRequest(String key, String expectedMessage) throws Exception {
    URI uri = URI.create(getUrl("/v1/jobs/orders/views/minutes/rows/" + key));
    HttpResponse<String> reply =
        HttpClient.newHttpClient()
            .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    assertThat(reply.body()).contains(expectedMessage);
    assertThat(reply.statusCode()).isEqualTo(400);
  }

  private static String getUrl(String path) {
    return CLUSTER.readManifest().getNode("coordinator-0").url() + path;
  }
}
