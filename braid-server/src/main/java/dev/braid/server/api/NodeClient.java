package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Json;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.http.Response;
import dev.braid.server.http.Route;
import dev.braid.server.http.StorageHeader;
import dev.braid.server.runtime.FatalErrors;
import dev.braid.server.runtime.Futures;
import dev.braid.server.security.NodeTls;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.NetUtil;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes HTTP requests of other nodes. No call blocks, and no reply completes on an event loop. */
public final class NodeClient {
  /** How long a request to several nodes waits for one that is paused or cut off. */
  static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  static final byte[] NO_BODY = new byte[0];

  /** Limits all replies that are being received. Each takes twice its size. */
  static final int MAX_REPLY_BYTES = (int) Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8);

  private static final int MAX_REQUESTS_IN_FLIGHT = 8_192;
  private static final int SMALL_REPLY_BYTES = 1 << 10;
  private static final Duration TLS_POLL_REQUEST_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private final Executor executor;
  private final Executor resolver;
  private final StorageHeader storage;
  private final boolean hasTls;
  private final CompletableFuture<HttpClient> client;
  private final Semaphore permits = new Semaphore(MAX_REQUESTS_IN_FLIGHT);
  private final Map<String, CompletableFuture<Boolean>> probesByUrl = new ConcurrentHashMap<>();

  private final PollGate pollGate = new PollGate(POLL_TIMEOUT);
  private final Semaphore replyBytes = new Semaphore(MAX_REPLY_BYTES);

  /** Creates a client for a cluster without a secret. */
  public NodeClient(Executor executor) {
    this(executor, executor, null, StorageHeader.ANY);
  }

  /**
   * Creates the JDK's client on {@code executor}, because that takes long enough to delay a start.
   *
   * @param resolver runs the blocking lookups of host names
   */
  public NodeClient(
      Executor executor, Executor resolver, @Nullable NodeTls tls, StorageHeader storage) {
    this.storage = storage;
    this.executor = executor;
    this.resolver = resolver;
    hasTls = tls != null;
    client =
        CompletableFuture.supplyAsync(
            () -> {
              HttpClient.Builder builder =
                  HttpClient.newBuilder()
                      .version(HttpClient.Version.HTTP_1_1)
                      .proxy(HttpClient.Builder.NO_PROXY)
                      .executor(executor);
              if (tls != null) {
                tls.configureHttpClient(builder);
              }
              return builder.build();
            },
            executor);
  }

  /** Returns the node's reply, or a 503 reply if there is none within {@code timeout}. */
  CompletableFuture<Response> sendRequest(
      NodeInfo node, HttpMethod method, RequestTarget target, byte[] body, Duration timeout) {
    return sendRequest(node, method, target, body, timeout, new CompletableFuture<>());
  }

  /** The completion of {@code cancellation} closes the connection, and causes a 503 reply. */
  CompletableFuture<Response> sendRequest(
      NodeInfo node,
      HttpMethod method,
      RequestTarget target,
      byte[] body,
      Duration timeout,
      CompletableFuture<?> cancellation) {
    if (!permits.tryAcquire()) {
      return CompletableFuture.completedFuture(
          describeFailure(node, "too many open requests", false));
    }
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    return client
        .thenComposeAsync(
            http -> {
              CompletableFuture<HttpResponse<Response>> exchange =
                  http.sendAsync(
                      HttpRequest.newBuilder(URI.create(resolveUrl(node) + target.encode()))
                          .method(method.name(), HttpRequest.BodyPublishers.ofByteArray(body))
                          .header(StorageHeader.NAME, storage.value())
                          .timeout(timeout)
                          .build(),
                      head -> receiveReply(node, method, head, completion));
              var unused =
                  completion.runAfterEither(
                      cancellation,
                      () -> {
                        if (!exchange.isDone()) {
                          exchange.cancel(true);
                        }
                      });
              return exchange;
            },
            resolver)
        // The request's own timeout closes the connection, but ends with the reply's headers.
        .orTimeout(2 * timeout.toMillis(), TimeUnit.MILLISECONDS)
        .handleAsync(
            (reply, failure) -> {
              permits.release();
              completion.complete(true);
              if (failure != null) {
                FatalErrors.haltOnError(failure);
                Throwable cause = failure.getCause() == null ? failure : failure.getCause();
                return describeFailure(
                    node,
                    cause.toString(),
                    !method.equals(HttpMethod.GET) && !(cause instanceof ConnectException));
              }
              return reply.body();
            },
            executor);
  }

  /** Returns whether {@code node} is ready. Overlapping calls share one request and connection. */
  CompletableFuture<Boolean> probeNode(NodeInfo node) {
    return probeRoute(node, Routes.GET_READINESS);
  }

  CompletableFuture<Boolean> probeRoute(NodeInfo node, Route route) {
    RequestTarget target = route.createTarget();
    String probeUrl = node.url() + target.encode();
    CompletableFuture<Boolean> probe =
        probesByUrl.computeIfAbsent(
            probeUrl,
            url ->
                sendRequest(node, HttpMethod.GET, target, NO_BODY, PROBE_TIMEOUT)
                    .thenApply(response -> response.hasStatus(HttpResponseStatus.OK)));
    return probe.whenComplete((isReady, failure) -> probesByUrl.remove(probeUrl, probe));
  }

  /** Gets {@code target} from all {@code nodes} at once, and returns the successful replies. */
  <T> CompletableFuture<List<T>> pollNodes(
      Collection<NodeInfo> nodes, RequestTarget target, Class<T> replyType) {
    if (!hasTls) {
      return sendToNodes(nodes, HttpMethod.GET, target, POLL_TIMEOUT, replyType);
    }
    List<CompletableFuture<Optional<T>>> replies =
        nodes.stream()
            .map(
                node ->
                    pollGate
                        .pollNode(
                            node.url(),
                            () ->
                                sendRequest(
                                    node,
                                    HttpMethod.GET,
                                    target,
                                    NO_BODY,
                                    TLS_POLL_REQUEST_TIMEOUT))
                        .thenApplyAsync(
                            reply -> reply.flatMap(response -> decodeReply(response, replyType)),
                            executor))
            .toList();
    return joinReplies(replies);
  }

  <T> CompletableFuture<List<T>> sendToNodes(
      Collection<NodeInfo> nodes,
      HttpMethod method,
      RequestTarget target,
      Duration timeout,
      Class<T> replyType) {
    List<CompletableFuture<Optional<T>>> replies =
        nodes.stream()
            .map(node -> sendRequest(node, method, target, NO_BODY, timeout))
            .map(reply -> reply.thenApply(response -> decodeReply(response, replyType)))
            .toList();
    return joinReplies(replies);
  }

  private static <T> CompletableFuture<List<T>> joinReplies(
      List<CompletableFuture<Optional<T>>> replies) {
    return Futures.joinAll(replies)
        .thenApply(values -> values.stream().flatMap(Optional::stream).toList());
  }

  /** Discards a body for which there is no memory. Nodes state the length of every body. */
  private HttpResponse.BodySubscriber<Response> receiveReply(
      NodeInfo node,
      HttpMethod method,
      HttpResponse.ResponseInfo head,
      CompletableFuture<?> completion) {
    int sizeBytes = Math.toIntExact(head.headers().firstValueAsLong("content-length").orElse(0));
    if (sizeBytes > SMALL_REPLY_BYTES) {
      if (!replyBytes.tryAcquire(sizeBytes)) {
        String message =
            "this node has no memory for a reply of %d bytes; ask %s at %s"
                .formatted(sizeBytes, node.id(), node.url());
        return HttpResponse.BodySubscribers.replacing(
            HttpException.ofDiscardedReply(method, message).getResponse());
      }
      var unused = completion.thenRun(() -> replyBytes.release(sizeBytes));
    }
    return HttpResponse.BodySubscribers.mapping(
        HttpResponse.BodySubscribers.ofByteArray(),
        body ->
            new Response(
                HttpResponseStatus.valueOf(head.statusCode()),
                head.headers().firstValue("content-type").orElse("application/json"),
                body));
  }

  /** With TLS, the URL holds an IP address, as {@link NodeTls#configureHttpClient} requires. */
  private String resolveUrl(NodeInfo node) {
    if (!hasTls) {
      return node.url();
    }
    URI url = URI.create(node.url());
    return "https://"
        + NetUtil.toSocketAddressString(new InetSocketAddress(url.getHost(), url.getPort()));
  }

  private static <T> Optional<T> decodeReply(Response response, Class<T> replyType) {
    return response.hasStatus(HttpResponseStatus.OK)
        ? Optional.of(Json.decodeValue(response.body(), replyType))
        : Optional.empty();
  }

  private static Response describeFailure(NodeInfo node, String cause, boolean mayTakeEffect) {
    String message = "no reply from " + node.id() + ": " + cause;
    return (mayTakeEffect
            ? HttpException.ofUnknownOutcome(message)
            : HttpException.ofUnavailable(message))
        .getResponse();
  }
}
