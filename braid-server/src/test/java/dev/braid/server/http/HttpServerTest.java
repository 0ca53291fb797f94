package dev.braid.server.http;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
  private static final int CONNECTION_LIMIT = 16;

  private final AtomicLong nowNanos = new AtomicLong();
  private final Semaphore startedPolls = new Semaphore(0);
  private final List<Socket> clients = new ArrayList<>();
  @AutoClose private final EventLoop loop = EventLoop.start("http", SystemClock.INSTANCE);
  @AutoClose private final Socket socket = new Socket();

  @BeforeEach
  void startServer() throws IOException {
    Router router = new Router();
    router.addRoute(
        Route.ofQuery(HttpMethod.GET, "/echo/{key}").withParameters("delay_ms"),
        request ->
            CompletableFuture.supplyAsync(
                () -> Response.ofText(request.getKeySegments().toString()),
                CompletableFuture.delayedExecutor(
                    request.getLongParameter("delay_ms", 0, 1_000), TimeUnit.MILLISECONDS)));
    router.addRoute(
        Route.ofCommand(HttpMethod.POST, "/count").withBodyFields("text"),
        request ->
            CompletableFuture.completedFuture(Response.ofText("[" + request.body().length + "]")));
    router.addRoute(
        Route.ofQuery(HttpMethod.GET, "/fail"),
        request -> CompletableFuture.failedFuture(new IllegalStateException("private detail")));
    router.addRoute(
        Route.ofQuery(HttpMethod.GET, "/large/{size}"),
        request ->
            CompletableFuture.completedFuture(
                Response.ofText("x".repeat(request.getIntSegment("{size}")))));
    router.addRoute(
        Route.ofCommand(HttpMethod.POST, "/large").withBodyFields("text"),
        request -> CompletableFuture.completedFuture(Response.ofText("x".repeat(20_000))));
    router.addRoute(Route.ofQuery(HttpMethod.GET, "/never"), request -> new CompletableFuture<>());
    router.addRoute(
        Route.ofAdminQuery(HttpMethod.GET, "/huge"),
        request -> CompletableFuture.completedFuture(Response.ofText("x".repeat(70_000_000))));
    router.addRoute(
        Route.ofQuery(HttpMethod.POST, "/poll").withBodyFields("text"),
        request -> {
          startedPolls.release();
          return request.eviction().thenApply(isEvicted -> Response.ofText("[evicted]"));
        });
    router.addRoute(
        Route.ofQuery(HttpMethod.POST, "/batch").withBodyFields("text"),
        request -> CompletableFuture.completedFuture(Response.ofText("[batch]")));
    router.addRoute(
        Route.ofPublic("/public/{size}"),
        request ->
            CompletableFuture.completedFuture(
                Response.ofText(
                    "x".repeat(request.getIntSegment("{size}")) + request.body().length)));
    AtomicInteger version = new AtomicInteger();
    router.addRoute(
        Route.ofQuery(HttpMethod.GET, "/version").withParameters("delay_ms"),
        request ->
            CompletableFuture.supplyAsync(
                () -> Response.ofText("[" + version.incrementAndGet() + "]"),
                CompletableFuture.delayedExecutor(
                    request.getLongParameter("delay_ms", 0, 1_000), TimeUnit.MILLISECONDS)));
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    new HttpServer(List.of(loop), router, new OriginGuard("proxy.example:80"), null, nowNanos::get)
        .acceptConnections(acceptor, CONNECTION_LIMIT);
    socket.connect(acceptor.getBoundAddress());
    socket.setSoTimeout(30_000);
  }

  @AfterEach
  void closeClients() throws IOException {
    for (Socket client : clients) {
      client.close();
    }
  }

  @Test
  void closedConnectionsWithPipelinedPollsLockOutNobody() throws Exception {
    sendText(formatPost(0));
    assertThat(readStatus(socket)).isEqualTo("200");
    for (int index = 0; index < 3 * CONNECTION_LIMIT; index++) {
      Socket client = openClient(formatPost("/poll", 0).repeat(2));
      assertThat(startedPolls.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      client.close();
    }

    assertThat(readStatus(openClient(formatGet("/echo/a")))).isEqualTo("200");
    assertThat(exchangeText(formatPost(3))).endsWith("[3]");
  }

  @Test
  void idleConnectionsOfAReaderLockOutNobody() throws IOException {
    for (int index = 0; index < 3 * CONNECTION_LIMIT; index++) {
      assertThat(readStatus(openClient(formatGet("/echo/a")))).isEqualTo("200");
    }

    assertThat(exchangeText(formatPost(3))).endsWith("[3]");
  }

  @Test
  void unreadReplyOfAReaderIsEvictedByACommandAtOnceAndByAReadLater() throws IOException {
    Socket first = openClient(formatGet("/large/70000000"));
    assertThat(readStatus(first)).isEqualTo("200");
    assertThat(readStatus(openClient(formatPost("/large", 0)))).isEqualTo("200");
    assertThat(first.getInputStream().transferTo(OutputStream.nullOutputStream()))
        .isLessThan(70_000_000);

    assertThat(readStatus(openClient(formatGet("/large/70000000")))).isEqualTo("200");
    nowNanos.addAndGet(ClientBudget.MIN_EVICTION_AGE_NANOS);
    assertThat(readStatus(openClient(formatGet("/large/20000")))).isEqualTo("200");
  }

  @Test
  void bodyOfAPublicRouteIsNotBuffered() throws IOException {
    assertThat(exchangeText("GET /public/1 HTTP/1.1\r\nContent-Length: 3\r\n\r\nabc"))
        .endsWith("x0");
  }

  @Test
  void unreadReplyOfAPublicRouteIsEvictedByAReadAtOnce() throws IOException {
    assertThat(readStatus(openClient(formatGet("/public/70000000")))).isEqualTo("200");

    assertThat(readStatus(openClient(formatGet("/large/20000")))).isEqualTo("200");
  }

  @Test
  void bodiesOfWaitingPollsAreEvicted() throws Exception {
    for (long byteCount = 0; byteCount < HttpServer.BUDGET_BYTES; ) {
      int length = (int) Math.min(HttpServer.MAX_BODY_BYTES, HttpServer.BUDGET_BYTES - byteCount);
      var unused = openClient(formatPost("/poll", length));
      assertThat(startedPolls.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      byteCount += length;
    }
    assertThat(readStatus(openClient(formatPost("/batch", 3)))).isEqualTo("503");
    nowNanos.addAndGet(ClientBudget.MIN_EVICTION_AGE_NANOS);

    assertThat(readStatus(openClient(formatPost("/batch", 3)))).isEqualTo("200");
    assertThat(readStatus(clients.get(0))).isEqualTo("200");
  }

  @Test
  void incompleteBodyIsEvictedWithARefusal() throws Exception {
    String request = formatPost("/batch", 2);
    sendText(formatPost("/batch", 0) + request.substring(0, request.length() - 1));
    assertThat(readStatus(socket)).isEqualTo("200");
    for (long byteCount = 0; byteCount < HttpServer.BUDGET_BYTES; ) {
      int length = (int) Math.min(HttpServer.MAX_BODY_BYTES, HttpServer.BUDGET_BYTES - byteCount);
      var unused = openClient(formatPost("/poll", length - 1));
      assertThat(startedPolls.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
      byteCount += length;
    }

    assertThat(readStatus(openClient(formatPost(1 << 20)))).isEqualTo("200");
    assertThat(listStatuses(exchangeText("x" + formatGet("/echo/a"))))
        .containsExactly("503", "200");
  }

  @ParameterizedTest
  @CsvSource({"none, 200", "same-origin, 200", "same-site, 403", "cross-site, 403"})
  void queryWithoutAnOriginMustNotComeFromAnotherSite(String site, String status)
      throws IOException {
    String request =
        "GET /echo/a HTTP/1.1\r\nHost: localhost\r\nSec-Fetch-Site: " + site + "\r\n\r\n";
    assertThat(listStatuses(exchangeText(request))).containsExactly(status);
  }

  @Test
  void commandOfAnotherLocalUserNeedsAToken() throws IOException {
    List<String> statuses = listStatuses(exchangeText(formatPost(0)));

    expectFailure(
        "Every local user controls a cluster without a secret",
        "200",
        () -> assertThat(statuses).containsExactly("401"));
  }

  @Test
  void requestThatANodeAbandonsKeepsNoConnection() throws IOException {
    assertThat(exchangeText("GET /never HTTP/1.1\r\nBraid-Storage: *\r\n\r\n")).isEmpty();
  }

  @Test
  void pipelinedRepliesKeepTheOrderOfTheirRequests() throws IOException {
    List<String> keys = IntStream.range(0, 1_000).mapToObj(Integer::toString).toList();
    String requests =
        keys.stream()
            .map(
                key ->
                    formatGet(
                        "/echo/" + key + "?delay_ms=" + Math.floorMod(-7 * key.hashCode(), 20)))
            .collect(Collectors.joining());
    assertThat(findAll("\\[(\\d+)]", exchangeText(requests))).isEqualTo(keys);
  }

  @Test
  void oversizedBodyIsRefusedInOrderAndTheConnectionGoesOn() throws IOException {
    int length = HttpServer.MAX_BODY_BYTES + 1;
    String replies =
        exchangeText(formatGet("/echo/a?delay_ms=100") + formatPost(length) + formatPost(3));
    assertThat(listStatuses(replies)).containsExactly("200", "413", "200");
    assertThat(replies).endsWith("[3]");
  }

  @Test
  void oversizedChunkedBodyIsRefused() throws IOException {
    String chunk = "100000\r\n" + "x".repeat(1 << 20) + "\r\n";
    String request =
        "POST /count HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"
            + chunk.repeat(17)
            + "0\r\n\r\n";
    assertThat(listStatuses(exchangeText(request))).containsExactly("413");
  }

  @Test
  void bodiesOfTheMaximumSizeReleaseTheirBudget() throws IOException {
    String replies = exchangeText(formatPost(HttpServer.MAX_BODY_BYTES).repeat(6));
    assertThat(listStatuses(replies)).hasSize(6).containsOnly("200");
  }

  @Test
  void largeRepliesAreRefusedWhileAClientLeavesTooMuchUnread() throws IOException {
    try (Socket stalled = new Socket()) {
      stalled.connect(socket.getRemoteSocketAddress());
      stalled.getOutputStream().write(formatGet("/large/70000000").getBytes(ISO_8859_1));
      assertThat(stalled.getInputStream().read()).isEqualTo('H');
      sendText(formatGet("/large/20000"));
      assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1)).endsWith("503");

      stalled.shutdownOutput();
      assertThat(stalled.getInputStream().transferTo(OutputStream.nullOutputStream()))
          .isGreaterThan(70_000_000);
    }
    assertThat(listStatuses(exchangeText(formatGet("/large/20000")))).containsExactly("200");
  }

  @Test
  void commandWhoseLargeReplyIsRefusedMayTakeEffect() throws IOException {
    try (Socket stalled = new Socket()) {
      stalled.connect(socket.getRemoteSocketAddress());
      stalled.getOutputStream().write(formatGet("/huge").getBytes(ISO_8859_1));
      assertThat(stalled.getInputStream().read()).isEqualTo('H');

      String reply = exchangeText("POST /large HTTP/1.1\r\nContent-Length: 0\r\n\r\n");

      assertThat(listStatuses(reply)).containsExactly("503");
      assertThat(reply).contains("\"may_take_effect\":true");
    }
  }

  @Test
  void pipelinedRequestIsHandledAfterTheReplyToThePreviousOne() throws IOException {
    String requests = formatGet("/version?delay_ms=300") + formatGet("/version").repeat(2);
    assertThat(findAll("\\[(\\d+)]", exchangeText(requests))).containsExactly("1", "2", "3");
  }

  @Test
  void noRequestIsHandledWhileTheSocketHasNotAcceptedThePreviousReply() throws IOException {
    try (Socket stalled = new Socket()) {
      stalled.connect(socket.getRemoteSocketAddress());
      String requests = formatGet("/large/30000000") + formatGet("/version").repeat(1_000);
      stalled.getOutputStream().write(requests.getBytes(ISO_8859_1));
      stalled.shutdownOutput();
      assertThat(stalled.getInputStream().read()).isEqualTo('H');

      assertThat(exchangeText(formatGet("/version?delay_ms=200"))).endsWith("[1]");
      stalled.getInputStream().skipNBytes(30_000_000);
      assertThat(new String(stalled.getInputStream().readAllBytes(), ISO_8859_1))
          .endsWith("[1001]");
    }
  }

  @Test
  void clientThatExpectsContinueGetsIt() throws IOException {
    sendText("POST /count HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
    assertThat(new String(socket.getInputStream().readNBytes(12), ISO_8859_1)).endsWith("100");
    assertThat(exchangeText("ab")).endsWith("[2]");
  }

  @Test
  void oversizedRequestLineIsRefused() throws IOException {
    String request = "GET /echo/" + "a".repeat(HttpServer.MAX_REQUEST_LINE_BYTES);
    assertThat(listStatuses(exchangeText(request))).containsExactly("414");
  }

  @Test
  void connectionCloseEndsTheConnectionAfterTheReply() throws IOException {
    sendText("GET /echo/a/b HTTP/1.1\r\nConnection: close\r\n\r\n");
    assertThat(readUntilClosed()).contains("connection: close").endsWith("[a, b]");
  }

  @ParameterizedTest
  @CsvSource({
    "GET /missing, 404, no route",
    "GET /echo, 404, no route",
    "DELETE /count, 405, allow: POST",
    "GET /echo/a?delayMs=1, 400, 'accepts delay_ms'",
    "GET /echo/a?delay_ms=-1, 400, 'delay_ms must be an integer from 0 to 1000'",
    "GET /echo/%ff, 400, percent-encoded UTF-8",
    "GET /fail, 500, internal error",
    "HEAD /echo/a, 200, content-length: 3",
    "nonsense, 400, not valid HTTP"
  })
  void replyNamesTheCause(String requestLine, String status, String expectedText)
      throws IOException {
    String reply = exchangeText(requestLine + " HTTP/1.1\r\n\r\n");
    assertThat(listStatuses(reply)).containsExactly(status);
    assertThat(reply).contains(expectedText).doesNotContain("private detail", "[a]");
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1:1, , 200",
    "localhost, , 200",
    "[::1]:1, , 200",
    "proxy.example, , 200",
    "localhost:1, http://localhost:1, 200",
    "localhost:1, http://localhost:2, 403",
    "localhost:1, null, 403",
    "127.0.0.1.other.example, , 403",
    "127.0.0.1:1, null, 403",
    "other.example:1, http://other.example:1, 403"
  })
  void queryAndCommandNeedOwnHostAndOrigin(String host, String origin, String status)
      throws IOException {
    String headers = "Host: " + host + (origin == null ? "" : "\r\nOrigin: " + origin);
    String head = " HTTP/1.1\r\n" + headers + "\r\n\r\n";
    assertThat(listStatuses(exchangeText("POST /count" + head + "GET /echo/a" + head)))
        .containsExactly(status, status);
  }

  private String exchangeText(String requests) throws IOException {
    sendText(requests);
    socket.shutdownOutput();
    return readUntilClosed();
  }

  private void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }

  private String readUntilClosed() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  private static String formatGet(String target) {
    return "GET " + target + " HTTP/1.1\r\n\r\n";
  }

  private static String formatPost(int length) {
    return formatPost("/count", length);
  }

  private static String formatPost(String path, int length) {
    return "POST %s HTTP/1.1\r\nContent-Length: %d\r\n\r\n".formatted(path, length)
        + "x".repeat(length);
  }

  private Socket openClient(String requests) throws IOException {
    Socket client = new Socket();
    clients.add(client);
    client.connect(socket.getRemoteSocketAddress());
    client.setSoTimeout(30_000);
    client.getOutputStream().write(requests.getBytes(ISO_8859_1));
    return client;
  }

  private static String readStatus(Socket client) throws IOException {
    return new String(client.getInputStream().readNBytes(12), ISO_8859_1).replace("HTTP/1.1 ", "");
  }

  private static List<String> listStatuses(String replies) {
    return findAll("HTTP/1.1 (\\d{3})", replies);
  }

  private static List<String> findAll(String regex, String text) {
    return Pattern.compile(regex).matcher(text).results().map(match -> match.group(1)).toList();
  }
}
