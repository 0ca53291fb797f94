package dev.braid.cli.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request. It uses {@link HttpURLConnection}, which needs no threads and no TLS set-up and
 * so keeps short commands fast.
 *
 * @param target the percent-encoded path and query
 * @param isIdempotent whether the request may be sent again when its response is lost
 */
record ApiRequest(
    String method,
    String target,
    byte @Nullable [] body,
    String contentType,
    boolean isIdempotent,
    Duration timeout) {

  record Response(int statusCode, byte[] content) {
    Response(int statusCode, String body) {
      this(statusCode, body.getBytes(StandardCharsets.UTF_8));
    }

    String body() {
      return new String(content, StandardCharsets.UTF_8);
    }
  }

  /** Creates a request whose body, if it has one, is JSON. */
  ApiRequest(
      String method, String target, @Nullable String json, boolean isIdempotent, Duration timeout) {
    this(
        method,
        target,
        json == null ? null : json.getBytes(StandardCharsets.UTF_8),
        "application/json",
        isIdempotent,
        timeout);
  }

  static ApiRequest ofGet(String target, Duration timeout) {
    return new ApiRequest("GET", target, null, true, timeout);
  }

  /** Shortens the timeout to {@code limit}, but not below a second. */
  ApiRequest limitTimeout(Duration limit) {
    long millis = Math.min(timeout.toMillis(), Math.max(1000, limit.toMillis() + 1));
    return new ApiRequest(
        method, target, body, contentType, isIdempotent, Duration.ofMillis(millis));
  }

  Response sendTo(URI node, Credentials credentials) throws IOException {
    URI uri = URI.create(node.toString().replaceFirst("/$", "") + target);
    HttpURLConnection connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    int timeoutMillis = (int) Math.min(timeout.toMillis(), Integer.MAX_VALUE);
    if (connection instanceof HttpsURLConnection secured) {
      credentials.findSocketFactory().ifPresent(secured::setSSLSocketFactory);
    }
    credentials
        .findAuthorization(node)
        .ifPresent(value -> connection.setRequestProperty("Authorization", value));
    connection.setRequestMethod(method);
    connection.setConnectTimeout(timeoutMillis);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    if (body != null) {
      connection.setRequestProperty("Content-Type", contentType);
      // Streaming also keeps HttpURLConnection from repeating a POST by itself.
      connection.setFixedLengthStreamingMode(body.length);
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(body);
      }
    }
    int statusCode = connection.getResponseCode();
    boolean isError = statusCode >= HttpURLConnection.HTTP_BAD_REQUEST;
    try (InputStream input = isError ? connection.getErrorStream() : connection.getInputStream()) {
      byte[] responseBytes = input == null ? new byte[0] : input.readAllBytes();
      // HttpURLConnection reports no error for a body that ends before its Content-Length.
      if (input != null && responseBytes.length < connection.getContentLengthLong()) {
        throw new EOFException("the response ended after " + responseBytes.length + " bytes");
      }
      return new Response(statusCode, responseBytes);
    }
  }
}
