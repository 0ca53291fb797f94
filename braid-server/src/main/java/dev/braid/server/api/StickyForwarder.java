package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Passes a query to the same coordinator for as long as that answers. Each coordinator samples a
 * history of its own, so a client's charts would jump if it got them in turn.
 */
final class StickyForwarder implements Router.Handler {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeClient client;
  private final Supplier<List<NodeInfo>> coordinators;
  private volatile int preferredIndex;

  StickyForwarder(NodeClient client, Supplier<List<NodeInfo>> coordinators) {
    this.client = client;
    this.coordinators = coordinators;
  }

  @Override
  public CompletableFuture<Response> handleRequest(Request request) {
    List<NodeInfo> nodes = coordinators.get();
    if (nodes.isEmpty()) {
      throw HttpException.ofUnavailable("this node knows no coordinator");
    }
    return forwardRequest(request, nodes, preferredIndex % nodes.size(), nodes.size() - 1);
  }

  private CompletableFuture<Response> forwardRequest(
      Request request, List<NodeInfo> nodes, int index, int retryCount) {
    return client
        .sendRequest(
            nodes.get(index), request.route().method(), request.target(), request.body(), TIMEOUT)
        .thenCompose(
            reply -> {
              if (reply.hasStatus(HttpResponseStatus.SERVICE_UNAVAILABLE) && retryCount > 0) {
                return forwardRequest(request, nodes, (index + 1) % nodes.size(), retryCount - 1);
              }
              preferredIndex = index;
              return CompletableFuture.completedFuture(reply);
            });
  }
}
