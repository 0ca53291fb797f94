package dev.braid.connectors.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** A loopback HTTP server that gives scripted replies in order, and then repeats the last. */
final class ScriptedS3Server implements AutoCloseable {
  static final String TAG = "\"tag\"";
  static final HttpHandler CLOSED_CONNECTION = HttpExchange::close;
  static final HttpHandler NO_REPLY = exchange -> {};

  record Request(String method, String target, Headers headers, int bodyBytes) {}

  private final HttpServer server;
  private final List<HttpHandler> replies = new CopyOnWriteArrayList<>();
  private final List<Request> requests = new CopyOnWriteArrayList<>();

  ScriptedS3Server() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  static HttpHandler createReply(int status, String body) {
    return exchange -> {
      byte[] content = body.getBytes(UTF_8);
      exchange.getResponseHeaders().set("ETag", TAG);
      exchange.sendResponseHeaders(status, content.length == 0 ? -1 : content.length);
      exchange.getResponseBody().write(content);
      exchange.close();
    };
  }

  static HttpHandler createError(int status, String code) {
    return createReply(
        status, "<Error><Code>%s</Code><Message>%s</Message></Error>".formatted(code, code));
  }

  /** Announces a body of two bytes, sends one, and then does {@code ending}. */
  static HttpHandler createPartialReply(HttpHandler ending) {
    return exchange -> {
      exchange.sendResponseHeaders(
          exchange.getRequestHeaders().containsKey("Range") ? 206 : 200, 2);
      exchange.getResponseBody().write('x');
      exchange.getResponseBody().flush();
      ending.handle(exchange);
    };
  }

  void addReplies(HttpHandler... handlers) {
    replies.addAll(List.of(handlers));
  }

  List<Request> getRequests() {
    return requests;
  }

  /** Returns the store s3://bucket/root. With an IP address, any client would use path style. */
  BlockingObjectStore openStore(S3Clients.Timeouts timeouts) {
    S3ClientBuilder builder =
        S3Client.builder()
            .endpointOverride(URI.create("http://localhost:" + server.getAddress().getPort()))
            .region(Region.US_EAST_1)
            .credentialsProvider(
                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret")));
    return new S3ObjectStore(new S3Location("bucket", "root/"), builder, timeouts);
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    requests.add(
        new Request(
            exchange.getRequestMethod(),
            exchange.getRequestURI().toString(),
            exchange.getRequestHeaders(),
            exchange.getRequestBody().readAllBytes().length));
    replies.get(Math.min(requests.size(), replies.size()) - 1).handle(exchange);
  }
}
