package dev.braid.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.metrics.NodeMetrics;
import dev.braid.server.runtime.BackgroundPool;
import dev.braid.server.runtime.EventLoop;
import dev.braid.server.runtime.SocketAcceptor;
import dev.braid.server.runtime.SystemClock;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ForwarderTest {
  private enum Condition {
    READY,
    STARTING,
    PAUSED
  }

  @AutoClose private final EventLoop loop = EventLoop.start("nodes", SystemClock.INSTANCE);
  @AutoClose private final BackgroundPool pool = new BackgroundPool("client", 2);
  private final NodeClient client = new NodeClient(pool);
  private final List<Condition> receivers = new CopyOnWriteArrayList<>();

  @Test
  void commandReachesOnlyTheReadyNode() throws IOException {
    List<NodeInfo> nodes =
        List.of(
            startNode(Condition.PAUSED), startNode(Condition.STARTING), startNode(Condition.READY));
    assertThat(forwardSubmission(nodes).body()).asString(StandardCharsets.UTF_8).isEqualTo("3");
    assertThat(receivers).containsExactly(Condition.READY);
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
    if (condition != Condition.PAUSED) {
      HttpServer.start(acceptor, address, List.of(loop), router);
    }
    return new NodeInfo(condition.name(), address, "", "http://" + address);
  }
}
