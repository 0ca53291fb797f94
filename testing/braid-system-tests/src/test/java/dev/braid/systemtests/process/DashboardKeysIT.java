package dev.braid.systemtests.process;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The dashboard's table of keys, in Chromium, with stubbed replies of a job whose source is held.
 */
class DashboardKeysIT {
  @RegisterExtension static final TestBrowser BROWSER = new TestBrowser();

  private static final String FIRST_ROW = "#keys tbody tr:first-child";
  private static final String RATE_CELL = FIRST_ROW + " > :nth-child(3)";
  private static final String MAIN_SCRIPT =
      """
      import { renderKeys } from "./keys.js";
      document.querySelector("main").hidden = false;
      renderKeys({
        job: { name: "job", views: ["totals"], hot_keys: [{ view: "totals", key: "celebrity" }] },
        history: [{ time_ms: 0 }],
        windowed_views: [],
        task_map: {
          stages: [
            { prefix: "source-", kind: "source", task_count: 1 },
            { prefix: "aggregate-totals-", kind: "aggregate", task_count: 1 },
          ],
          workers: { "worker-0": [0, 1] },
          states: { 0: "held" },
        },
      });
      """;

  private volatile String readResult = formatResult(1);
  private HttpServer server;

  @BeforeEach
  void openPage() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
    BROWSER.openPage("http://127.0.0.1:" + server.getAddress().getPort() + "/index.html");
    BROWSER.waitForText(FIRST_ROW, "celebrity .*aggregate-totals-0");
  }

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void rateExcludesTheEventsOfAnOutage() {
    BROWSER.waitForText(RATE_CELL, "^0$");
    readResult = "{\"status\":\"unavailable\"}";
    BROWSER.waitForText(RATE_CELL, "^–$");

    readResult = formatResult(1_000_000);

    BROWSER.waitForText(RATE_CELL, "[0-9]");
    assertThat(BROWSER.listTexts(RATE_CELL)).containsExactly("0");
  }

  @Test
  void ninthWatchedKeyReplacesTheFirstAlthoughItIsHot() {
    for (int index = 0; index < 8; index++) {
      BROWSER.enterText("#lookup-key", "key-" + index);
    }

    BROWSER.enterText("#lookup-key", "celebrity");

    BROWSER.waitForText("#keys tr:has(button.remove) .key", "celebrity");
    assertThat(BROWSER.listTexts("#keys .key")).hasSize(8).doesNotContain("key-0");
  }

  @Test
  void nullKeyShowsItsOwner() {
    BROWSER.clickElement("#lookup-json");
    BROWSER.enterText("#lookup-key", "null");
    BROWSER.waitForText(FIRST_ROW + ":has(.activity > :nth-child(4))", "null");

    String selector = FIRST_ROW + " .task";
    expectFailure(
        "The dashboard shows no owner for a null key",
        selector,
        () -> assertThat(BROWSER.listTexts(selector)).as(selector).isNotEmpty());
  }

  @Test
  void absentKeyIsMarkedAsStaleWhileASourceIsDown() {
    readResult = "{\"status\":\"absent\"}";
    BROWSER.waitForText(FIRST_ROW + ":has(.activity > :nth-child(14))", "absent");

    assertThat(BROWSER.listTexts(FIRST_ROW + " .pill.critical")).hasSize(1);
  }

  private static String formatResult(long version) {
    return "{\"status\":\"ok\",\"row\":{\"version\":" + version + "}}";
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    byte[] body = createBody(path);
    String extension = path.substring(path.lastIndexOf('.') + 1);
    String contentType =
        switch (extension) {
          case "js" -> "text/javascript";
          case "html", "css" -> "text/" + extension;
          default -> "application/json";
        };
    exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private byte[] createBody(String path) throws IOException {
    if (path.endsWith("/main.js")) {
      return MAIN_SCRIPT.getBytes(UTF_8);
    }
    if (path.endsWith("/batch-get")) {
      return ("{\"results\":[" + readResult + "]}").getBytes(UTF_8);
    }
    if (path.contains("/paths")) {
      return "{\"owner\":\"aggregate-totals-0\",\"partials\":[]}".getBytes(UTF_8);
    }
    String resource = "/dev/braid/server/dashboard" + path.substring(path.lastIndexOf('/'));
    try (InputStream input = getClass().getResourceAsStream(resource)) {
      return input == null ? new byte[0] : input.readAllBytes();
    }
  }
}
