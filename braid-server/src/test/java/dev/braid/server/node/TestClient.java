package dev.braid.server.node;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.server.http.Json;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;

/** Calls one node's HTTP routes. {@code token} may be null. */
record TestClient(Node node, HttpClient http, String token) {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  record Reply(int status, HttpHeaders headers, String text) {
    JsonNode parseJson() {
      return Json.parseObject(text.getBytes(StandardCharsets.UTF_8));
    }
  }

  TestClient(Node node) {
    this(node, HTTP, null);
  }

  Reply get(String path) {
    return sendRequest("GET", path, new byte[0]);
  }

  Reply delete(String path) {
    return sendRequest("DELETE", path, new byte[0]);
  }

  Reply post(String path, Object body) {
    return sendRequest("POST", path, Json.encodeValue(body));
  }

  Reply put(String path, Object body) {
    return sendRequest("PUT", path, Json.encodeValue(body));
  }

  private Reply sendRequest(String method, String path, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(node.getUrl() + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(Duration.ofMinutes(2));
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<String> response =
        http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Reply(response.statusCode(), response.headers(), response.body());
  }
}
