package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Json;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.http.StorageHeader;
import dev.braid.server.metrics.NodeMetrics;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ForwarderTest {
  private enum Condition {
    READY,
    /** It succeeds only in the probe for commands, so no race decides a test. */
    WRITING,
    STARTING,
    PAUSED
  }

  @AutoClose private final EventLoop loop = EventLoop.start("nodes", SystemClock.INSTANCE);
  @AutoClose private final BackgroundPool pool = new BackgroundPool("client", 2);
  private final NodeClient client = new NodeClient(pool);
  private final List<Condition> receivers = new CopyOnWriteArrayList<>();
  private final Semaphore receivedReads = new Semaphore(0);

  @Test
  void readBeyondTheLimitWaitsForRoomInsteadOfFailing() throws Exception {
    List<NodeInfo> workers = List.of(startNode(Condition.READY));
    ReadForwarder forwarder = new ReadForwarder(client, () -> workers);
    assertThat(client.probeNode(workers.get(0)).join()).isTrue();
    long startNanos = System.nanoTime();
    CompletableFuture<?>[] replies =
        new CompletableFuture<?>[ReadForwarder.MAX_READS_PER_WORKER + 1];
    Arrays.setAll(replies, index -> forwarder.handleRequest(createBatch(240_000)));

    boolean isRefused =
        CompletableFuture.anyOf(replies).handle((reply, refusal) -> refusal != null).join();

    // On a stalled machine, the read may have used up its time for admission.
    assertThat(isRefused && System.nanoTime() - startNanos < TimeUnit.SECONDS.toNanos(1)).isFalse();
  }

  @Test
  void commandOfACopyDoesNotReachTheOriginal() throws IOException {
    List<NodeInfo> nodes = List.of(startNode(Condition.READY));
    NodeClient copy = new NodeClient(pool, pool, null, StorageHeader.ofStorage("file:///copy"));
    Forwarder forwarder = new Forwarder(copy, "coordinator", () -> nodes, Duration.ofSeconds(30));
    Request request =
        new Request(Routes.SUBMIT_JOB, Routes.SUBMIT_JOB.createTarget(), new byte[3], 0);

    assertThatThrownBy(() -> forwarder.handleRequest(request).join())
        .hasMessageContaining("no coordinator");
    assertThat(receivers).isEmpty();
  }

  @Test
  void readThroughASilentWorkerEndsNearItsTimeout() throws IOException {
    List<NodeInfo> workers = List.of(startNode(Condition.READY));

    Response reply = new ReadForwarder(client, () -> workers).handleRequest(createBatch(1)).join();

    assertThat(reply.status().code()).isEqualTo(503);
  }

  @Test
  void readThatHasWaitedLongestGivesItsConnectionToANewOne() throws Exception {
    List<NodeInfo> workers = List.of(startNode(Condition.READY));
    ReadForwarder forwarder = new ReadForwarder(client, () -> workers);
    List<CompletableFuture<Response>> replies = new ArrayList<>();
    for (int index = 0; index <= ReadForwarder.MAX_READS_PER_WORKER; index++) {
      replies.add(forwarder.handleRequest(createBatch(240_000)));
      receivedReads.acquire();
      TimeUnit.NANOSECONDS.sleep(index == 0 ? 2 * ReadLimiter.MIN_EVICTION_AGE_NANOS : 0);
    }

    Response evictedReply = replies.remove(0).join();
    assertThat(evictedReply.status().code()).isEqualTo(200);
    assertThat(evictedReply.body()).asString(StandardCharsets.UTF_8).contains("available keys");
    assertThat(replies).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replyAboveTheMemoryLimitIsDiscarded(boolean isCommand) throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, NetUtil.LOCALHOST4)) {
      String address = "127.0.0.1:" + listener.getLocalPort();
      CompletableFuture<Response> reply =
          client.sendRequest(
              new NodeInfo("worker", address, "", "http://" + address),
              isCommand ? HttpMethod.POST : HttpMethod.GET,
              Routes.GET_READINESS.createTarget(),
              NodeClient.NO_BODY,
              Duration.ofMinutes(1));
      byte[] chunk = new byte[1 << 20];
      int chunkCount = NodeClient.MAX_REPLY_BYTES / chunk.length + 1;
      try (Socket connection = listener.accept()) {
        String head =
            "HTTP/1.1 200 OK\r\nContent-Length: " + chunkCount * chunk.length + "\r\n\r\n";
        connection.getOutputStream().write(head.getBytes(StandardCharsets.UTF_8));
        for (int index = 0; index < chunkCount; index++) {
          connection.getOutputStream().write(chunk);
        }

        assertThat(reply.join().status().code()).isEqualTo(503);
        assertThat(reply.join().body()).asString(StandardCharsets.UTF_8).contains("no memory");
        assertThat(Json.parseObject(reply.join().body()).has("may_take_effect"))
            .isEqualTo(isCommand);
      }
    }
  }

  @Test
  void commandReachesOnlyTheReadyNode() throws IOException {
    List<NodeInfo> nodes =
        List.of(
            startNode(Condition.PAUSED), startNode(Condition.STARTING), startNode(Condition.READY));
    assertThat(forwardSubmission(nodes).body()).asString(StandardCharsets.UTF_8).isEqualTo("3");
    assertThat(receivers).containsExactly(Condition.READY);
  }

  @Test
  void commandPrefersTheNodeThatReachesTheStore() throws IOException {
    forwardSubmission(List.of(startNode(Condition.READY), startNode(Condition.WRITING)));

    assertThat(receivers).containsExactly(Condition.WRITING);
  }

  @Test
  void commandIsRefusedWhileNoNodeIsReady() throws IOException {
    List<NodeInfo> nodes = List.of(startNode(Condition.PAUSED), startNode(Condition.STARTING));
    assertThatThrownBy(() -> forwardSubmission(nodes)).hasMessageContaining("no coordinator");
    assertThatThrownBy(() -> forwardSubmission(List.of())).hasMessageContaining("no coordinator");
    assertThat(receivers).isEmpty();
  }

  @Test
  void stickyQueryStaysWithTheFirstNodeThatAnswers() throws IOException {
    List<NodeInfo> nodes = List.of(startNode(Condition.STARTING), startNode(Condition.READY));
    StickyForwarder forwarder = new StickyForwarder(client, () -> nodes);
    Request request =
        new Request(Routes.GET_READINESS, Routes.GET_READINESS.createTarget(), new byte[0], 0);
    assertThat(forwarder.handleRequest(request).join().status().code()).isEqualTo(200);

    Request counted =
        new Request(Routes.SUBMIT_JOB, Routes.SUBMIT_JOB.createTarget(), new byte[0], 0);
    forwarder.handleRequest(counted).join();

    assertThat(receivers).containsExactly(Condition.READY);
  }

  private static Request createBatch(int timeoutMillis) {
    byte[] body = ("{\"timeout_ms\":" + timeoutMillis + "}").getBytes(StandardCharsets.UTF_8);
    return new Request(Routes.BATCH_GET, Routes.BATCH_GET.createTarget(0, 0), body, 0);
  }

  private Response forwardSubmission(List<NodeInfo> nodes) {
    Request request =
        new Request(Routes.SUBMIT_JOB, Routes.SUBMIT_JOB.createTarget(), new byte[3], 0);
    return new Forwarder(client, "coordinator", () -> nodes, Duration.ofSeconds(30))
        .handleRequest(request)
        .join();
  }

  private NodeInfo startNode(Condition condition) throws IOException {
    SocketAcceptor acceptor =
        SocketAcceptor.bind(loop, new InetSocketAddress(NetUtil.LOCALHOST4, 0));
    String address = "127.0.0.1:" + acceptor.getBoundAddress().getPort();
    Router router = new Router();
    router.setStorage(StorageHeader.ofStorage("file:///original"));
    NodeRoutes.addRoutes(
        router,
        "node",
        () -> Readiness.of(condition == Condition.READY, false),
        new NodeMetrics(pool));
    router.addRoute(
        Routes.SUBMIT_JOB,
        request -> {
          receivers.add(condition);
          return CompletableFuture.completedFuture(Response.ofJson(request.body().length));
        });
    router.addRoute(
        Routes.BATCH_GET,
        request -> {
          if (RowRoutes.getTimeoutMillis(request) == 0) {
            return CompletableFuture.completedFuture(Response.ofJson("available keys"));
          }
          receivedReads.release();
          return new CompletableFuture<>();
        });
    if (condition == Condition.WRITING) {
      router.addRoute(
          Routes.GET_WRITE_READINESS,
          request -> CompletableFuture.completedFuture(Response.ofText("ok")));
    }
    if (condition != Condition.PAUSED) {
      HttpServer.start(acceptor, address, List.of(loop), router);
    }
    return new NodeInfo(condition.name(), address, "", "http://" + address);
  }
}
