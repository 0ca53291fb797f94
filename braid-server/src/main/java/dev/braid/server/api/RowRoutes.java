package dev.braid.server.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobPlacement;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.ReadEviction;
import dev.braid.core.read.ReadRequest;
import dev.braid.core.read.ReadResult;
import dev.braid.core.routing.KeyRouter;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.HttpServer;
import dev.braid.server.http.Json;
import dev.braid.server.http.Request;
import dev.braid.server.http.RequestTarget;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A worker's reads. Each stays on the event loop of its connection from request to reply. */
final class RowRoutes {
  static final long DEFAULT_TIMEOUT_MILLIS = 2_000;
  static final long MAX_TIMEOUT_MILLIS = 240_000;

  /** Leaves time for one round trip to the key's owner, also with {@code timeout_ms=0}. */
  private static final long MIN_TIMEOUT_MILLIS = 25;

  private static final long PLACEMENT_POLL_MILLIS = 20;
  private static final int EXPECTED_ROW_BYTES = 256;
  private static final Response ABSENT =
      HttpException.ofNotFound("the key has no events").getResponse();
  static final Response EXPIRED =
      Response.ofError(HttpResponseStatus.GONE, "the window has expired");
  private static final Response ERASED =
      Response.ofError(HttpResponseStatus.GONE, "the key has been erased");
  private static final Response UNAVAILABLE =
      HttpException.ofUnavailable("the key is recovering, or its row is below min_version")
          .getResponse();

  private static final Response CUT_OFF =
      HttpException.ofUnavailable("this worker cannot reach the other workers; ask another one")
          .getResponse();

  private record KeyPath(String owner, List<String> partials, @Nullable String sink) {}

  private record UnavailablePath(String error, String owner) {}

  private interface ViewHandler {
    CompletableFuture<Response> handleRequest(ViewRequest request);
  }

  /** A request whose job or view this worker does not know yet. */
  private record WaitingRead(
      Request http,
      ViewHandler handler,
      long startNanos,
      long timeoutMillis,
      Response refusal,
      Future<?> eviction) {}

  /** A request whose job and view this worker knows. */
  private record ViewRequest(
      Request http, JobTopology job, int view, ViewCodec codec, long waitedMillis) {
    byte[] encodePathKey() {
      return codec.encodeKey(new ArrayList<>(http.getKeySegments()));
    }

    ReadRequest createRead(
        List<byte[]> keys, long minimumVersion, long timeoutMillis, ReadEviction eviction) {
      eviction.setAllowed(false);
      long timeoutNanos =
          TimeUnit.MILLISECONDS.toNanos(Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis - waitedMillis));
      return new ReadRequest(
          job.id(),
          view,
          keys,
          /* hasWindowSubsets= */ false,
          minimumVersion,
          timeoutNanos,
          eviction);
    }

    ReadRequest createSubsetRead(List<byte[]> subsets, long remainingNanos, ReadEviction eviction) {
      eviction.setAllowed(false);
      long timeoutNanos =
          Math.max(TimeUnit.MILLISECONDS.toNanos(MIN_TIMEOUT_MILLIS), remainingNanos);
      return new ReadRequest(
          job.id(), view, subsets, /* hasWindowSubsets= */ true, 0, timeoutNanos, eviction);
    }
  }

  private final LocalTasks tasks;
  private final Supplier<ClusterState> clusterState;
  private final JobDirectory directory;
  private final BooleanSupplier isCutOff;
  private final ReadLimiter limiter =
      new ReadLimiter(HttpServer.REQUEST_MEMORY_BYTES, SystemClock.INSTANCE::getNanos);
  private final List<ViewCodecCache> codecsByLoop = new ArrayList<>();

  RowRoutes(
      LocalTasks tasks,
      Supplier<ClusterState> clusterState,
      JobDirectory directory,
      BooleanSupplier isCutOff) {
    this.tasks = tasks;
    this.clusterState = clusterState;
    this.directory = directory;
    this.isCutOff = isCutOff;
    for (int loop = 0; loop < tasks.getLoopCount(); loop++) {
      codecsByLoop.add(new ViewCodecCache());
    }
  }

  void addRoutes(Router router) {
    router.addRoute(Routes.GET_ROW, request -> resolveView(request, this::getRow));
    router.addRoute(Routes.BATCH_GET, request -> resolveView(request, this::getBatch));
    router.addRoute(Routes.GET_WINDOWS, request -> resolveView(request, this::getWindows));
    router.addRoute(Routes.GET_KEYLESS_WINDOWS, request -> resolveView(request, this::getWindows));
    router.addRoute(Routes.EXPORT_ROWS, request -> resolveView(request, this::exportRows));
    router.addRoute(Routes.GET_TOP, request -> resolveView(request, this::getTop));
    router.addRoute(Routes.GET_PREFIX, request -> resolveView(request, this::getPrefix));
    router.addRoute(Routes.GET_PATH, request -> resolveView(request, this::getPath));
  }

  private CompletableFuture<Response> resolveView(Request request, ViewHandler handler) {
    if (isCutOff.getAsBoolean()) {
      return CompletableFuture.completedFuture(CUT_OFF);
    }
    ViewRequest known = findView(request, 0);
    if (known != null) {
      return handler.handleRequest(known);
    }
    long timeoutMillis = getTimeoutMillis(request);
    long startNanos = SystemClock.INSTANCE.getNanos();
    return directory
        .explainMissing(request.getSegment(Routes.JOB), request.getSegment(Routes.VIEW))
        .thenApply(HttpException::getResponse)
        .thenCompose(
            refusal ->
                refusal.hasStatus(HttpResponseStatus.SERVICE_UNAVAILABLE)
                    ? limiter.runRead(
                        request,
                        ReadLimiter.estimateHeapBytes(1, request.body().length),
                        eviction ->
                            waitForView(
                                new WaitingRead(
                                    request,
                                    handler,
                                    startNanos,
                                    timeoutMillis,
                                    refusal,
                                    eviction)))
                    : CompletableFuture.completedFuture(refusal));
  }

  /** Polls for the placement of a job that has just started, or on a worker that has. */
  private CompletableFuture<Response> waitForView(WaitingRead read) {
    Executor delayedLoop =
        CompletableFuture.delayedExecutor(
            PLACEMENT_POLL_MILLIS, TimeUnit.MILLISECONDS, tasks.getLoop(read.http().loopIndex()));
    return CompletableFuture.completedFuture(read).thenComposeAsync(this::retryRead, delayedLoop);
  }

  private CompletableFuture<Response> retryRead(WaitingRead read) {
    long waitedMillis =
        TimeUnit.NANOSECONDS.toMillis(SystemClock.INSTANCE.getNanos() - read.startNanos());
    ViewRequest known = findView(read.http(), waitedMillis);
    if (known != null) {
      return read.handler().handleRequest(known);
    }
    return waitedMillis < read.timeoutMillis() && !read.eviction().isDone()
        ? waitForView(read)
        : CompletableFuture.completedFuture(read.refusal());
  }

  private @Nullable ViewRequest findView(Request request, long waitedMillis) {
    JobPlacement placement = clusterState.get().findRunningJob(request.getSegment(Routes.JOB));
    if (placement == null) {
      return null;
    }
    JobTopology job = placement.getTopology();
    String viewName = TopRead.resolveViewName(job.plan(), request);
    for (int view = 0; view < job.plan().views().size(); view++) {
      ViewPlan plan = job.plan().views().get(view);
      if (plan.name().equals(viewName) && !plan.isDropped()) {
        if (plan.deduplicates()) {
          throw HttpException.ofBadRequest(
              "view '%s' has DISTINCT ON, so it can be read only from its result topic"
                  .formatted(viewName));
        }
        return new ViewRequest(
            request, job, view, codecsByLoop.get(request.loopIndex()).getCodec(plan), waitedMillis);
      }
    }
    return null;
  }

  private CompletableFuture<Response> getRow(ViewRequest request) {
    byte[] key = request.encodePathKey();
    long minimumVersion = request.http().getLongParameter("min_version", 0, Long.MAX_VALUE);
    return readKey(request, key, minimumVersion, result -> formatRow(request.codec(), key, result));
  }

  private CompletableFuture<Response> getBatch(ViewRequest request) {
    byte[] body = request.http().body();
    limiter.checkRoom(ReadLimiter.estimateHeapBytes(BatchGet.estimateKeyCount(body), body.length));
    BatchGet batch =
        BatchGet.parseBody(body, request.codec(), SystemClock.INSTANCE.getWallMillis());
    WindowRange range = batch.mergedRange();
    ViewCodec codec =
        range == null ? request.codec() : request.codec().getMergedCodec(range.getEndMillis());
    Function<List<ReadResult>, Response> formatter =
        results -> Response.ofEncodedJson(HttpResponseStatus.OK, batch.formatReply(results, codec));
    long heapBytes = ReadLimiter.estimateHeapBytes(batch.keyIndexes().size(), body.length);
    if (range != null) {
      return readMerged(
          request, range, batch.encodedKeys(), batch.timeoutMillis(), heapBytes, formatter);
    }
    if (batch.encodedKeys().isEmpty()) {
      return CompletableFuture.completedFuture(formatter.apply(List.of()));
    }
    return limiter.runRead(
        request.http(),
        heapBytes,
        eviction ->
            tasks
                .readRows(
                    request.http().loopIndex(),
                    request.createRead(batch.encodedKeys(), 0, batch.timeoutMillis(), eviction))
                .thenApply(formatter));
  }

  private CompletableFuture<Response> getWindows(ViewRequest request) {
    Request http = request.http();
    WindowRange range =
        WindowRange.parseRange(
            request.codec().getView(),
            http.findParameter("last"),
            http.findParameter("until"),
            SystemClock.INSTANCE.getWallMillis());
    List<String> keySegments =
        http.route().equals(Routes.GET_WINDOWS) ? http.getKeySegments() : List.of();
    long timeoutMillis = getTimeoutMillis(http);
    if (http.getBooleanParameter("merge")) {
      byte[] key = range.encodeKey(keySegments, range.windowCount() - 1, request.codec());
      return readMerged(
          request,
          range,
          List.of(key),
          timeoutMillis,
          ReadLimiter.estimateHeapBytes(1, key.length),
          results -> formatMergedRow(request.codec(), range, key, results.get(0)));
    }
    LastWindows windows = new LastWindows(range, keySegments, request.codec());
    return limiter.runRead(
        request.http(),
        ReadLimiter.estimateHeapBytes(range.windowCount(), windows.measureKeyBytes()),
        eviction -> {
          List<byte[]> keys = windows.encodeKeys();
          return tasks
              .readRows(http.loopIndex(), request.createRead(keys, 0, timeoutMillis, eviction))
              .thenApply(results -> windows.formatReply(keys, results));
        });
  }

  private CompletableFuture<Response> readMerged(
      ViewRequest request,
      WindowRange range,
      List<byte[]> oldestKeys,
      long timeoutMillis,
      long heapBytes,
      Function<List<ReadResult>, Response> formatter) {
    MergedRead read =
        new MergedRead(request.job(), request.view(), range, oldestKeys, SystemClock.INSTANCE);
    return limiter.runRead(
        request.http(),
        heapBytes + read.estimateSliceBytes(),
        eviction ->
            read.readRows(
                    (subsets, timeoutNanos) ->
                        tasks.readRows(
                            request.http().loopIndex(),
                            request.createSubsetRead(subsets, timeoutNanos, eviction)),
                    TimeUnit.MILLISECONDS.toNanos(timeoutMillis - request.waitedMillis()),
                    eviction)
                .thenApply(formatter));
  }

  private CompletableFuture<Response> exportRows(ViewRequest request) {
    long timeoutMillis = getTimeoutMillis(request.http()) - request.waitedMillis();
    return new ExportPage(tasks, request.http(), request.job(), request.view(), request.codec())
        .readRows(limiter, Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis));
  }

  private CompletableFuture<Response> getTop(ViewRequest request) {
    long timeoutMillis = getTimeoutMillis(request.http()) - request.waitedMillis();
    return new TopRead(request.http(), request.job(), request.codec())
        .readRows(tasks, limiter, Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis));
  }

  private CompletableFuture<Response> getPrefix(ViewRequest request) {
    long timeoutMillis = getTimeoutMillis(request.http()) - request.waitedMillis();
    return new PrefixRead(request.http(), request.job(), request.view(), request.codec())
        .readRows(tasks, limiter, Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis));
  }

  private CompletableFuture<Response> getPath(ViewRequest request) {
    byte[] key = request.encodePathKey();
    return readKey(
        request, key, 0, result -> formatPath(request.job(), request.view(), key, result));
  }

  private CompletableFuture<Response> readKey(
      ViewRequest request,
      byte[] key,
      long minimumVersion,
      Function<ReadResult, Response> formatter) {
    long timeoutMillis = getTimeoutMillis(request.http());
    return limiter.runRead(
        request.http(),
        ReadLimiter.estimateHeapBytes(1, key.length),
        eviction ->
            tasks
                .readRows(
                    request.http().loopIndex(),
                    request.createRead(List.of(key), minimumVersion, timeoutMillis, eviction))
                .thenApply(results -> formatter.apply(results.get(0))));
  }

  static long getTimeoutMillis(Request request) {
    return request.route().equals(Routes.BATCH_GET)
        ? BatchGet.getTimeoutMillis(Json.parseObject(request.body()))
        : request.getLongParameter("timeout_ms", DEFAULT_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
  }

  static Request copyWithZeroTimeout(Request request) {
    RequestTarget target = request.target();
    byte[] body = request.body();
    if (request.route().equals(Routes.BATCH_GET)) {
      body = Json.encodeValue(((ObjectNode) Json.parseObject(body)).put("timeout_ms", 0));
    } else {
      Map<String, List<String>> query = new LinkedHashMap<>(target.query());
      query.put("timeout_ms", List.of("0"));
      target = new RequestTarget(target.segments(), query);
    }
    return new Request(request.route(), target, body, request.loopIndex());
  }

  private static Response formatRow(ViewCodec codec, byte[] key, ReadResult result) {
    return switch (result.status()) {
      case ABSENT -> ABSENT;
      case EXPIRED -> EXPIRED;
      case ERASED -> ERASED;
      case UNAVAILABLE, MERGE_FAILED -> UNAVAILABLE;
      case OK -> {
        ByteWriter json = new ByteWriter(EXPECTED_ROW_BYTES);
        codec.writeRow(key, result, json);
        yield Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
      }
    };
  }

  private static Response formatMergedRow(
      ViewCodec codec, WindowRange range, byte[] oldestKey, ReadResult result) {
    return switch (result.status()) {
      case ERASED -> ERASED;
      case EXPIRED ->
          Response.ofError(HttpResponseStatus.GONE, "a window of the range has expired");
      case UNAVAILABLE, MERGE_FAILED ->
          HttpException.ofUnavailable(
                  "a window of the range is recovering, or its owner is overloaded with reads")
              .getResponse();
      case OK, ABSENT -> {
        ByteWriter json = new ByteWriter(EXPECTED_ROW_BYTES);
        ViewCodec.writeRaw("{" + range.formatBounds(), json);
        codec.getMergedCodec(range.getEndMillis()).writeStatusAndRow(oldestKey, result, json);
        json.writeByte('}');
        yield Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
      }
    };
  }

  private static Response formatPath(JobTopology job, int view, byte[] key, ReadResult result) {
    KeyRouter router = new KeyRouter(job);
    TaskId owner = router.getOwner(view, key);
    if (result.status() == ReadResult.Status.UNAVAILABLE) {
      // Only the owner knows the partial tasks, but the owner's id follows from the key.
      return new Response(
          UNAVAILABLE.status(),
          UNAVAILABLE.contentType(),
          Json.encodeValue(
              new UnavailablePath("the key's owner does not answer", job.getTaskName(owner))),
          UNAVAILABLE.extraHeaders());
    }
    List<String> partials =
        IntStream.range(0, job.parallelism().fanOut())
            .filter(candidate -> (result.candidateMask() >>> candidate & 1) != 0)
            .mapToObj(candidate -> job.getTaskName(router.getCandidate(owner, candidate)))
            .toList();
    String sink =
        job.plan().listActiveSinks().stream()
            .filter(index -> job.plan().sinks().get(index).view() == view)
            .map(index -> job.getTaskName(router.getSinkTask(index, key)))
            .findFirst()
            .orElse(null);
    return Response.ofJson(new KeyPath(job.getTaskName(owner), partials, sink));
  }
}
