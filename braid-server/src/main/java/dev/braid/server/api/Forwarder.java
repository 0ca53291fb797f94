package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Route;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes a request to a node of the other role. It probes several at once and takes the first that
 * is ready, so a dead or paused node costs no time, and a command is never sent twice.
 */
final class Forwarder implements Router.Handler {
  private static final int MAX_PROBE_COUNT = 5;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(10);

  /** Exceeds the coordinator's own timeouts for Kafka and for the object store. */
  private static final Duration COMMAND_TIMEOUT = Duration.ofMinutes(3);

  private final NodeClient client;
  private final String role;
  private final Supplier<List<NodeInfo>> candidates;
  private final Duration timeout;

  Forwarder(NodeClient client, String role, Supplier<List<NodeInfo>> candidates, Duration timeout) {
    this.client = client;
    this.role = role;
    this.candidates = candidates;
    this.timeout = timeout;
  }

  /** Adds the routes that workers answer. */
  static void addWorkerRoutes(Router router, NodeClient client, Supplier<List<NodeInfo>> workers) {
    ReadForwarder forwarder = new ReadForwarder(client, workers);
    Routes.WORKER_ROUTES.forEach(route -> router.addRoute(route, forwarder));
  }

  /** Adds the routes that coordinators answer. */
  static void addCoordinatorRoutes(
      Router router, NodeClient client, Supplier<List<NodeInfo>> coordinators) {
    for (Route route : Routes.COORDINATOR_ROUTES) {
      Duration timeout = route.changesState() ? COMMAND_TIMEOUT : QUERY_TIMEOUT;
      router.addRoute(
          route,
          route.equals(Routes.GET_OVERVIEW)
              ? new StickyForwarder(client, coordinators)
              : new Forwarder(client, "coordinator", coordinators, timeout));
    }
  }

  @Override
  public CompletableFuture<Response> handleRequest(Request request) {
    return (request.route().changesState()
            ? findWritingNode()
            : findReadyNode(client, role, candidates.get()))
        .thenCompose(
            node ->
                client.sendRequest(
                    node, request.route().method(), request.target(), request.body(), timeout));
  }

  /** A coordinator without the object store is ready, but can only refuse a command. */
  private CompletableFuture<NodeInfo> findWritingNode() {
    return findFirstNode(
            role, candidates.get(), node -> client.probeRoute(node, Routes.GET_WRITE_READINESS))
        .exceptionallyCompose(failure -> findReadyNode(client, role, candidates.get()));
  }

  static CompletableFuture<NodeInfo> findReadyNode(
      NodeClient client, String role, List<NodeInfo> candidates) {
    return findFirstNode(role, candidates, client::probeNode);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static CompletableFuture<NodeInfo> findFirstNode(
      String role,
      List<NodeInfo> candidates,
      Function<NodeInfo, CompletableFuture<Boolean>> probe) {
    List<NodeInfo> nodes = new ArrayList<>(candidates);
    Collections.shuffle(nodes);
    CompletableFuture<NodeInfo> firstReady = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> probes =
        nodes.stream()
            .limit(MAX_PROBE_COUNT)
            .map(
                node ->
                    probe.apply(node).thenApply(isReady -> isReady && firstReady.complete(node)))
            .toList();
    Futures.joinAll(probes)
        .thenRun(
            () ->
                firstReady.completeExceptionally(
                    HttpException.ofUnavailable(
                        "this node can reach no " + role + " that is ready")));
    return firstReady;
  }
}
