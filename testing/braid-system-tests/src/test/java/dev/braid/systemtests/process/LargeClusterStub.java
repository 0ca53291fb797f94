package dev.braid.systemtests.process;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.braid.cli.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;

/**
 * A proxy of one node that replaces the workers and tasks in its overview with a large cluster, and
 * lists a further job as failed.
 */
final class LargeClusterStub implements AutoCloseable {
  static final int WORKER_COUNT = 2_000;
  static final int RACK_SIZE = 20;
  static final int FAILED_RACK = 37;

  private static final int SOURCE_COUNT = 1_000;
  private static final int TASK_COUNT = 40_000;

  private final HttpClient client = HttpClient.newHttpClient();
  private final HttpServer server;
  private final String nodeUrl;

  LargeClusterStub(String nodeUrl) throws IOException {
    this.nodeUrl = nodeUrl;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::forwardRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(nodeUrl + exchange.getRequestURI()))
            .method(
                exchange.getRequestMethod(),
                HttpRequest.BodyPublishers.ofByteArray(exchange.getRequestBody().readAllBytes()))
            .build();
    HttpResponse<byte[]> reply =
        client.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
    byte[] body = reply.body();
    if (request.uri().getPath().endsWith("/overview")) {
      body = enlargeOverview(body);
    } else if (request.uri().getPath().equals("/v1/jobs")) {
      body = addFailedJob(body);
    }
    exchange.getResponseHeaders().put("Content-Type", reply.headers().allValues("Content-Type"));
    exchange.sendResponseHeaders(reply.statusCode(), body.length);
    try (exchange) {
      exchange.getResponseBody().write(body);
    }
  }

  private static byte[] addFailedJob(byte[] json) throws IOException {
    JsonNode listing = Json.MAPPER.readTree(json);
    listing.withArrayProperty("jobs").addObject().put("name", "other").put("state", "failed");
    return Json.MAPPER.writeValueAsBytes(listing);
  }

  private static byte[] enlargeOverview(byte[] json) throws IOException {
    JsonNode overview = Json.MAPPER.readTree(json);
    ArrayNode workers = overview.withObject("/cluster").putArray("workers");
    ObjectNode map = overview.withObject("/task_map").removeAll();
    ArrayNode stages = map.putArray("stages");
    stages
        .addObject()
        .put("prefix", "source-")
        .put("kind", "source")
        .put("task_count", SOURCE_COUNT);
    stages
        .addObject()
        .put("prefix", "aggregate-sellers-")
        .put("kind", "aggregate")
        .put("task_count", TASK_COUNT - SOURCE_COUNT);
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      String id = "worker-" + worker;
      boolean isFailed = worker / RACK_SIZE == FAILED_RACK;
      workers
          .addObject()
          .put("id", id)
          .put("rack", "rack-" + worker / RACK_SIZE)
          .put("state", isFailed ? "suspected" : "live");
      for (int task = worker; task < TASK_COUNT; task += WORKER_COUNT) {
        map.withObjectProperty("workers").withArrayProperty(id).add(task);
        if (isFailed) {
          map.withObjectProperty("states").put(Integer.toString(task), "unknown");
        }
      }
    }
    return Json.MAPPER.writeValueAsBytes(overview);
  }
}
