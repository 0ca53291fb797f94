package dev.braid.blackbox.record;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Optional;

/** HTTP requests to one node. */
public final class NodeClient {
  public static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

  private static final HttpClient HTTP =
      Credentials.startClient()
          .version(HttpClient.Version.HTTP_1_1)
          .proxy(HttpClient.Builder.NO_PROXY)
          .build();

  /** A response of any status. */
  public record Reply(int status, boolean hasRetryAfter, String body) {
    public JsonNode parseJson() {
      try {
        return JSON.readTree(body);
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private final URI url;

  public NodeClient(URI url) {
    this.url = url;
  }

  /** Returns nothing if the connection fails or {@code timeout} passes. */
  public Optional<Reply> sendGet(String path, Duration timeout) throws InterruptedException {
    return sendRequest(Credentials.startRequest(url.resolve(path)).timeout(timeout).build());
  }

  Optional<Reply> sendPost(String path, Object body, Duration timeout) throws InterruptedException {
    return sendJson("POST", path, body, timeout);
  }

  Optional<Reply> sendJson(String method, String path, Object body, Duration timeout)
      throws InterruptedException {
    return sendRequest(
        Credentials.startRequest(url.resolve(path))
            .timeout(timeout)
            .method(method, HttpRequest.BodyPublishers.ofString(JSON.valueToTree(body).toString()))
            .build());
  }

  Optional<Reply> sendDelete(String path, Duration timeout) throws InterruptedException {
    return sendRequest(
        Credentials.startRequest(url.resolve(path)).timeout(timeout).DELETE().build());
  }

  static String encodeSegment(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20");
  }

  private static Optional<Reply> sendRequest(HttpRequest request) throws InterruptedException {
    try {
      HttpResponse<String> response = HTTP.send(request, HttpResponse.BodyHandlers.ofString(UTF_8));
      boolean hasRetryAfter = response.headers().firstValue("Retry-After").isPresent();
      return Optional.of(new Reply(response.statusCode(), hasRetryAfter, response.body()));
    } catch (IOException noReply) {
      return Optional.empty();
    }
  }
}
