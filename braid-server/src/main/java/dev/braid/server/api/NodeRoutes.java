package dev.braid.server.api;

import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.NodeInfo;
import dev.braid.server.dashboard.DashboardFiles;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.metrics.NodeMetrics;
import dev.braid.server.runtime.Futures;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The routes that describe the node itself: the dashboard, the probes and the metrics. */
public final class NodeRoutes {
  private static final Duration WARM_UP_TIMEOUT = Duration.ofSeconds(5);

  private NodeRoutes() {}

  /**
   * Blocks until all {@code nodes} have answered a probe or timed out, and counts the ready ones.
   */
  public static long countReadyNodes(NodeClient client, List<NodeInfo> nodes) {
    return Futures.joinAll(nodes.stream().map(node -> client.probeNode(node)).toList())
        .join()
        .stream()
        .filter(isReady -> isReady)
        .count();
  }

  public static void addRoutes(
      Router router, String nodeId, Supplier<Readiness> readiness, NodeMetrics metrics) {
    Response success = Response.ofText("ok\n");
    Response notReady = HttpException.ofUnavailable(nodeId + " is not ready").getResponse();
    Response cutOff =
        HttpException.ofUnavailable(nodeId + " is not ready: it cannot reach some workers")
            .getResponse();
    DashboardFiles.addRoutes(router);
    router.addRoute(Routes.GET_HEALTH, request -> CompletableFuture.completedFuture(success));
    router.addRoute(
        Routes.GET_READINESS,
        request ->
            CompletableFuture.completedFuture(
                switch (readiness.get()) {
                  case READY -> success;
                  case NOT_READY -> notReady;
                  case CUT_OFF -> cutOff;
                }));
    router.addRoute(
        Routes.GET_METRICS,
        request ->
            metrics
                .scrapeText()
                .thenApply(
                    text -> new Response(HttpResponseStatus.OK, NodeMetrics.CONTENT_TYPE, text)));
  }

  /**
   * Loads the HTTP client, the server's codecs and Jackson with a request to the node itself.
   * Otherwise the first poll between nodes would spend its short timeout on loading classes.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void warmUp(NodeClient client, NodeInfo self) {
    List<TaskStatistics> sample =
        List.of(
            new TaskStatistics(
                0, TaskId.ofSource(0), 0, Map.of(TaskMetric.POSITION, 0L), List.of(), List.of()));
    client
        .sendRequest(
            self,
            HttpMethod.GET,
            Routes.GET_HEALTH.createTarget(),
            NodeClient.NO_BODY,
            WARM_UP_TIMEOUT)
        .thenRun(() -> Json.decodeValue(Json.encodeValue(sample), TaskStatistics[].class));
  }
}
