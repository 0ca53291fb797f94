package dev.braid.benchmarks.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Times are checked from below only, so a slow machine passes. */
@Timeout(60)
class StoreProxyTest {
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private HttpServer echoServer;
  private StoreProxy proxy;

  @BeforeEach
  void startServers() throws IOException {
    echoServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    echoServer.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, 0);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    echoServer.start();
    proxy =
        StoreProxy.startProxy(URI.create("http://127.0.0.1:" + echoServer.getAddress().getPort()));
  }

  @AfterEach
  void stopServers() throws IOException {
    proxy.close();
    echoServer.stop(0);
  }

  @Test
  void bodiesPassUnchangedAndRequestsAreLoggedWithTheirLatency() throws Exception {
    proxy.setLatency(Duration.ofMillis(30));
    byte[] content = new byte[300_000];
    new Random(1).nextBytes(content);

    assertThat(sendRequest(buildPut(content))).isEqualTo(content);
    sendRequest(buildRequest("/bucket/a/b").header("Range", "bytes=1-2"));
    sendRequest(buildRequest("/bucket?list-type=2&prefix=a%2F"));

    assertThat(waitForRequests(3))
        .allMatch(request -> request.endNanos() - request.startNanos() >= 30_000_000)
        .allMatch(request -> request.status() == 200)
        .allMatch(request -> request.requestBytes() == request.responseBytes())
        .map(
            StoreRequest::method,
            StoreRequest::name,
            StoreRequest::range,
            StoreRequest::requestBytes)
        .containsExactlyInAnyOrder(
            tuple("PUT", "a/b", null, 300_000L),
            tuple("GET", "a/b", "bytes=1-2", 0L),
            tuple("LIST", "a/", null, 0L));
  }

  @Test
  void connectionsShareTheBandwidth() {
    proxy.setBandwidth(10_000_000);
    HttpRequest request = buildPut(new byte[500_000]).build();
    long startNanos = System.nanoTime();

    Stream.generate(() -> client.sendAsync(request, BodyHandlers.discarding()))
        .limit(10)
        .toList()
        .forEach(reply -> assertThat(reply.join().statusCode()).isEqualTo(200));

    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(490));
  }

  @Test
  void requestsFailOnlyDuringAnOutage() throws Exception {
    proxy.setOutage(true);
    assertThatIOException().isThrownBy(() -> sendRequest(buildPut(new byte[1])));
    assertThat(waitForRequests(1)).allMatch(request -> request.status() == 0);

    proxy.setOutage(false);
    assertThat(sendRequest(buildPut(new byte[1]))).hasSize(1);
  }

  private HttpRequest.Builder buildRequest(String target) {
    return HttpRequest.newBuilder(proxy.getEndpoint().resolve(target));
  }

  private HttpRequest.Builder buildPut(byte[] content) {
    return buildRequest("/bucket/a/b").PUT(BodyPublishers.ofByteArray(content));
  }

  private byte[] sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    return client.send(request.build(), BodyHandlers.ofByteArray()).body();
  }

  /** A request is logged after its reply has left. */
  private List<StoreRequest> waitForRequests(int requestCount) throws InterruptedException {
    while (proxy.listRequests().size() < requestCount) {
      Thread.sleep(1);
    }
    return proxy.listRequests();
  }
}
