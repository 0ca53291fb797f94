package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.SystemClock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Passes a read to a worker, and ends it near its own timeout if that worker goes silent. */
final class ReadForwarder implements Router.Handler {
  /** Each takes a connection. Those of five coordinators fit the port of the smallest worker. */
  static final int MAX_READS_PER_WORKER = 160;

  private static final Duration REPLY_MARGIN = Duration.ofSeconds(2);

  private final NodeClient client;
  private final Supplier<List<NodeInfo>> workers;
  private final Map<NodeInfo, ReadLimiter> limiters = new ConcurrentHashMap<>();

  ReadForwarder(NodeClient client, Supplier<List<NodeInfo>> workers) {
    this.client = client;
    this.workers = workers;
  }

  @Override
  public CompletableFuture<Response> handleRequest(Request request) {
    Duration timeout = REPLY_MARGIN.plusMillis(RowRoutes.getTimeoutMillis(request));
    List<NodeInfo> candidates = workers.get();
    if (limiters.size() > candidates.size()) {
      limiters.keySet().retainAll(Set.copyOf(candidates));
    }
    return Forwarder.findReadyNode(client, "worker", candidates)
        .thenCompose(worker -> forwardRead(worker, request, timeout));
  }

  private CompletableFuture<Response> forwardRead(NodeInfo worker, Request read, Duration timeout) {
    return limiters
        .computeIfAbsent(
            worker, absent -> new ReadLimiter(MAX_READS_PER_WORKER, SystemClock.INSTANCE::getNanos))
        .runRead(
            1,
            eviction ->
                client.sendRequest(
                    worker, read.route().method(), read.target(), read.body(), timeout, eviction));
  }
}
