package dev.braid.server.http;

import dev.braid.server.runtime.FatalErrors;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects a request's handler, and turns its failures into error replies. */
public final class Router {
  /** Is called on the connection's event loop, so it must not block. */
  public interface Handler {
    /** Returns the reply. An {@link HttpException} may be thrown or may complete the future. */
    CompletableFuture<Response> handleRequest(Request request);
  }

  private record Entry(Route route, Handler handler) {}

  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  private final List<Entry> entries = new ArrayList<>();
  private StorageHeader storage = StorageHeader.ANY;

  /** Refuses the nodes of other stores. Call it before the server starts. */
  public void setStorage(StorageHeader ownStorage) {
    storage = ownStorage;
  }

  /** Adds a route before the server starts. Routes are tried in the order of these calls. */
  public void addRoute(Route route, Handler handler) {
    entries.add(new Entry(route, handler));
  }

  /** Answers a request once its body is complete. */
  record Dispatcher(Route route, Handler handler, RequestTarget target, int loopIndex) {
    /** The returned future always completes normally. */
    CompletableFuture<Response> dispatchRequest(byte[] body, CompletableFuture<Boolean> eviction) {
      return callHandler(handler, new Request(route, target, body, loopIndex, eviction));
    }
  }

  /**
   * Selects the handler before the body is read, so that a refused client takes no memory.
   *
   * @throws HttpException if no route matches, or {@code guard} refuses
   */
  Dispatcher routeRequest(HttpRequest head, int loopIndex, AccessGuard guard) {
    storage.checkRequest(head.headers());
    RequestTarget target = RequestTarget.parse(head.uri());
    HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
    for (Entry entry : entries) {
      Route route = entry.route();
      if (route.method().equals(method) && route.matchesPath(target.segments())) {
        if (route.requiredAccess() != Access.PUBLIC) {
          guard.checkHeaders(head.headers(), route.requiredAccess());
        }
        route.checkParameters(target);
        return new Dispatcher(route, entry.handler(), target, loopIndex);
      }
    }
    throw new HttpException("no route matches", describeMismatch(method, target));
  }

  private static CompletableFuture<Response> callHandler(Handler handler, Request request) {
    try {
      request.route().checkUnusedBody(request.body());
      return handler.handleRequest(request).exceptionally(Router::describeFailure);
    } catch (RuntimeException failure) {
      return CompletableFuture.completedFuture(describeFailure(failure));
    }
  }

  private Response describeMismatch(HttpMethod method, RequestTarget target) {
    List<String> allowedMethods =
        entries.stream()
            .filter(entry -> entry.route().matchesPath(target.segments()))
            .map(entry -> entry.route().method().name())
            .toList();
    if (allowedMethods.isEmpty()) {
      return Response.ofError(
          HttpResponseStatus.NOT_FOUND, "no route matches the path; docs/http.md lists the routes");
    }
    return new Response(
        HttpResponseStatus.METHOD_NOT_ALLOWED,
        HttpHeaderValues.APPLICATION_JSON,
        Json.encodeValue(Map.of("error", "method " + method + " is not one of " + allowedMethods)),
        Map.of(HttpHeaderNames.ALLOW, String.join(", ", allowedMethods)));
  }

  private static Response describeFailure(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return describeFailure(failure.getCause());
    }
    if (failure instanceof HttpException refusal) {
      return refusal.getResponse();
    }
    FatalErrors.haltOnError(failure);
    LOG.error("An HTTP request failed", failure);
    return Response.ofError(
        HttpResponseStatus.INTERNAL_SERVER_ERROR, "internal error; the node's log has the cause");
  }
}
