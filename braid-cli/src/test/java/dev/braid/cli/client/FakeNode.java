package dev.braid.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** An HTTP server with scripted responses. Without one, it closes the connection. */
public final class FakeNode implements AutoCloseable {
  private final HttpServer server;
  private final Queue<ApiRequest.Response> responses = new ConcurrentLinkedQueue<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private volatile int omittedByteCount;
  private volatile boolean isReady = true;

  public FakeNode() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/readyz",
        exchange -> sendResponse(exchange, new ApiRequest.Response(isReady ? 200 : 503, "{}"), 0));
    server.createContext("/v1", this::handleRequest);
    server.start();
  }

  public URI getUrl() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Queues a response. Single quotes in {@code body} stand for double quotes. */
  public void addResponse(int statusCode, String body) {
    responses.add(new ApiRequest.Response(statusCode, body.replace('\'', '"')));
  }

  /** Closes each connection before the last byte of its response, probes excepted. */
  void truncateResponses() {
    omittedByteCount = 1;
  }

  void failReadinessProbes() {
    isReady = false;
  }

  /** Returns the method, target and body of each request, probes excepted. */
  public List<String> listRequests() {
    return requests;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
    requests.add(
        (exchange.getRequestMethod() + " " + exchange.getRequestURI() + " " + body).strip());
    ApiRequest.Response response = responses.poll();
    if (response == null) {
      exchange.close();
    } else {
      sendResponse(exchange, response, omittedByteCount);
    }
  }

  private static void sendResponse(
      HttpExchange exchange, ApiRequest.Response response, int omittedByteCount)
      throws IOException {
    byte[] body = response.body().getBytes(UTF_8);
    exchange.sendResponseHeaders(response.statusCode(), body.length);
    exchange.getResponseBody().write(body, 0, body.length - omittedByteCount);
    exchange.getResponseBody().flush();
    exchange.close();
  }
}
