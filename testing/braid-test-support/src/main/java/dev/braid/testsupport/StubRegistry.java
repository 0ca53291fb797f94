package dev.braid.testsupport;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A loopback server that answers like a schema registry, with what a test has set. */
public final class StubRegistry implements AutoCloseable {
  private record Reply(int status, String body) {}

  private static final Reply NOT_FOUND =
      new Reply(
          HttpURLConnection.HTTP_NOT_FOUND,
          "{\"error_code\":40403,\"message\":\"Schema not found\"}");

  private final HttpServer server;
  private final Map<String, Reply> repliesByPath = new ConcurrentHashMap<>();
  private final List<String> authorizations = new CopyOnWriteArrayList<>();

  public StubRegistry() {
    try {
      server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    server.createContext("/", this::handleRequest);
    server.start();
  }

  public String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  public void setSchema(int id, String schema) {
    setReply(
        "/schemas/ids/" + id,
        HttpURLConnection.HTTP_OK,
        "{\"schema\":" + quoteSchema(schema) + "}");
  }

  /** A {@code rawPath} with a query takes precedence. A redirect leads to schema id 1. */
  public void setReply(String rawPath, int status, String body) {
    repliesByPath.put(rawPath, new Reply(status, body));
  }

  /** Returns the header Authorization of each request so far, or the text "null". */
  public List<String> listAuthorizations() {
    return List.copyOf(authorizations);
  }

  /** Returns a JSON string. {@code schema} has no backslash. */
  public static String quoteSchema(String schema) {
    return '"' + schema.replace("\"", "\\\"").replace('\n', ' ') + '"';
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      authorizations.add(String.valueOf(exchange.getRequestHeaders().getFirst("Authorization")));
      URI uri = exchange.getRequestURI();
      Reply reply =
          repliesByPath.getOrDefault(
              uri.toString(), repliesByPath.getOrDefault(uri.getRawPath(), NOT_FOUND));
      byte[] body = reply.body.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Location", "/schemas/ids/1");
      exchange.sendResponseHeaders(reply.status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
