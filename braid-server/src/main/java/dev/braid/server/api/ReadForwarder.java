package dev.braid.server.api;

import dev.braid.core.placement.NodeInfo;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Passes a read to a worker, and ends it near its own timeout if that worker goes silent. */
final class ReadForwarder implements Router.Handler {
  /** Each takes a connection. Those of five coordinators fit the port of the smallest worker. */
  static final int MAX_READS_PER_WORKER = 160;

  /** The same for the repetitions of evicted reads, which do not wait for a key. */
  private static final int MAX_REPETITIONS_PER_WORKER = 40;

  private static final Duration REPLY_MARGIN = Duration.ofSeconds(2);

  /** The recent reads of a burst soon end or become evictable, so another one waits this long. */
  private static final Duration ADMISSION_TIMEOUT = Duration.ofSeconds(1);

  private static final Executor RETRY_EXECUTOR =
      CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS, Runnable::run);

  private record PendingRead(
      Request request, Duration timeout, long startNanos, boolean isRepetition) {}

  private static final class WorkerLimiters {
    final ReadLimiter reads = new ReadLimiter(MAX_READS_PER_WORKER, SystemClock.INSTANCE::getNanos);
    final ReadLimiter repetitions =
        new ReadLimiter(MAX_REPETITIONS_PER_WORKER, SystemClock.INSTANCE::getNanos);
  }

  private final NodeClient client;
  private final Supplier<List<NodeInfo>> workers;
  private final Map<NodeInfo, WorkerLimiters> limiters = new ConcurrentHashMap<>();

  ReadForwarder(NodeClient client, Supplier<List<NodeInfo>> workers) {
    this.client = client;
    this.workers = workers;
  }

  @Override
  public CompletableFuture<Response> handleRequest(Request request) {
    Duration timeout = REPLY_MARGIN.plusMillis(RowRoutes.getTimeoutMillis(request));
    return selectWorker(new PendingRead(request, timeout, SystemClock.INSTANCE.getNanos(), false));
  }

  private CompletableFuture<Response> selectWorker(PendingRead read) {
    List<NodeInfo> candidates = workers.get();
    if (limiters.size() > candidates.size()) {
      limiters.keySet().retainAll(Set.copyOf(candidates));
    }
    return Forwarder.findReadyNode(client, "worker", candidates)
        .thenCompose(worker -> forwardRead(worker, read));
  }

  private CompletableFuture<Response> forwardRead(NodeInfo worker, PendingRead read) {
    Duration age = Duration.ofNanos(SystemClock.INSTANCE.getNanos() - read.startNanos());
    boolean mayWait = age.compareTo(ADMISSION_TIMEOUT) < 0;
    Duration timeout = read.timeout().minus(mayWait ? age : ADMISSION_TIMEOUT);
    Request request = read.request();
    WorkerLimiters workerLimiters =
        limiters.computeIfAbsent(worker, absent -> new WorkerLimiters());
    try {
      return (read.isRepetition() ? workerLimiters.repetitions : workerLimiters.reads)
          .runRead(
              request,
              1,
              eviction ->
                  client
                      .sendRequest(
                          worker,
                          request.route().method(),
                          request.target(),
                          request.body(),
                          timeout,
                          eviction)
                      .thenCompose(
                          reply ->
                              eviction.isDone() && needsRepetition(read, reply)
                                  ? repeatRead(worker, request)
                                  : CompletableFuture.completedFuture(reply)));
    } catch (HttpException refusal) {
      return mayWait
          ? CompletableFuture.completedFuture(read)
              .thenComposeAsync(this::selectWorker, RETRY_EXECUTOR)
          : CompletableFuture.failedFuture(refusal);
    }
  }

  /** At its timeout, a read of many keys returns those that are available, and not a 503. */
  private static boolean needsRepetition(PendingRead read, Response reply) {
    return !read.isRepetition()
        && reply.hasStatus(HttpResponseStatus.SERVICE_UNAVAILABLE)
        && List.of(Routes.BATCH_GET, Routes.GET_WINDOWS, Routes.GET_KEYLESS_WINDOWS)
            .contains(read.request().route());
  }

  private CompletableFuture<Response> repeatRead(NodeInfo worker, Request request) {
    return forwardRead(
        worker,
        new PendingRead(
            RowRoutes.copyWithZeroTimeout(request),
            REPLY_MARGIN,
            SystemClock.INSTANCE.getNanos(),
            true));
  }
}
