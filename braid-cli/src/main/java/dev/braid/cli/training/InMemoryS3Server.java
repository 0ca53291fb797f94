package dev.braid.cli.training;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_NO_CONTENT;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_PARTIAL;
import static java.net.HttpURLConnection.HTTP_PRECON_FAILED;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The object store of {@code bin/braid-train-cache}. It implements as much of S3 as that small
 * cluster needs, so that the cache includes the S3 client. It listens on loopback only.
 */
public final class InMemoryS3Server {
  private static final Pattern PREFIX = Pattern.compile("prefix=([^&]*)");
  private static final Pattern RANGE = Pattern.compile("bytes=([0-9]+)-([0-9]+)");

  private record StoredObject(byte[] content, String tag) {}

  /** By the path {@code /BUCKET/KEY}. Only the server's one thread uses it. */
  private final Map<String, StoredObject> objects = new TreeMap<>();

  private long writeCount;

  private InMemoryS3Server() {}

  /** Prints the server's URL, and serves until the process with the given pid has ended. */
  public static void main(String[] arguments) throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", new InMemoryS3Server()::handleRequest);
    server.start();
    System.out.println("http://127.0.0.1:" + server.getAddress().getPort());
    ProcessHandle.of(Long.parseLong(arguments[0])).ifPresent(owner -> owner.onExit().join());
    server.stop(0);
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      URI target = exchange.getRequestURI();
      switch (exchange.getRequestMethod()) {
        case "PUT" -> putObject(exchange, target.getPath());
        case "DELETE" -> {
          objects.remove(target.getPath());
          exchange.sendResponseHeaders(HTTP_NO_CONTENT, -1);
        }
        default -> {
          Matcher prefix = PREFIX.matcher(String.valueOf(target.getQuery()));
          if (prefix.find()) {
            listObjects(exchange, target.getPath() + "/", prefix.group(1));
          } else {
            getObject(exchange, target.getPath());
          }
        }
      }
    }
  }

  private void putObject(HttpExchange exchange, String path) throws IOException {
    byte[] content = exchange.getRequestBody().readAllBytes();
    StoredObject previous = objects.get(path);
    String expectedTag = exchange.getRequestHeaders().getFirst("If-Match");
    if ((previous != null && exchange.getRequestHeaders().containsKey("If-None-Match"))
        || (expectedTag != null && (previous == null || !expectedTag.equals(previous.tag())))) {
      sendXml(exchange, HTTP_PRECON_FAILED, "<Error><Code>PreconditionFailed</Code></Error>");
      return;
    }
    String tag = "\"" + ++writeCount + "\"";
    objects.put(path, new StoredObject(content, tag));
    exchange.getResponseHeaders().set("ETag", tag);
    exchange.sendResponseHeaders(HTTP_OK, -1);
  }

  private void getObject(HttpExchange exchange, String path) throws IOException {
    StoredObject object = objects.get(path);
    if (object == null) {
      sendXml(exchange, HTTP_NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>");
      return;
    }
    exchange.getResponseHeaders().set("ETag", object.tag());
    Matcher range = RANGE.matcher(String.valueOf(exchange.getRequestHeaders().getFirst("Range")));
    if (range.matches()) {
      int to = Math.min(object.content().length, Integer.parseInt(range.group(2)) + 1);
      int from = Math.min(to, Integer.parseInt(range.group(1)));
      sendBody(exchange, HTTP_PARTIAL, Arrays.copyOfRange(object.content(), from, to));
    } else {
      sendBody(exchange, HTTP_OK, object.content());
    }
  }

  /** The client applies {@code start-after} itself, and its keys need no escaping. */
  private void listObjects(HttpExchange exchange, String bucketPath, String prefix)
      throws IOException {

    sendXml(
        exchange,
        HTTP_OK,
        objects.entrySet().stream()
            .filter(entry -> entry.getKey().startsWith(bucketPath + prefix))
            .map(
                entry ->
                    "<Contents><Key>%s</Key><Size>%d</Size></Contents>"
                        .formatted(
                            entry.getKey().substring(bucketPath.length()),
                            entry.getValue().content().length))
            .collect(
                Collectors.joining(
                    "",
                    "<ListBucketResult><IsTruncated>false</IsTruncated>",
                    "</ListBucketResult>")));
  }

  private static void sendXml(HttpExchange exchange, int status, String xml) throws IOException {
    sendBody(exchange, status, xml.getBytes(StandardCharsets.UTF_8));
  }

  private static void sendBody(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}
