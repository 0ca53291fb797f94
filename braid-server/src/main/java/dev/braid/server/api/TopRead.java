package dev.braid.server.api;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.rank.TopRequest;
import dev.braid.core.rank.TopResult;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One read of a ranking, on the request's event loop. */
final class TopRead {
  private final Request request;
  private final JobTopology job;
  private final ViewCodec codec;
  private final RankingPlan ranking;
  private final int rowCount;
  private final @Nullable Long windowStartMillis;

  /** {@code codec} is that of the ranked view. */
  TopRead(Request request, JobTopology job, ViewCodec codec) {
    this.request = request;
    this.job = job;
    this.codec = codec;
    RankingPlan found = findRanking(job.plan(), request);
    if (found == null) {
      throw HttpException.ofBadRequest(
          "view %s is no ranking; the rankings of job '%s' are %s"
              .formatted(
                  codec.getView().name(),
                  job.name(),
                  job.plan().rankings().stream().map(RankingPlan::name).toList()));
    }
    ranking = found;
    String limit = request.findParameter("limit");
    rowCount =
        limit == null
            ? ranking.limit()
            : (int) Request.parseLong("limit", limit, 1, ranking.limit());
    windowStartMillis =
        WindowRange.parseWindowStart(
            codec.getView(), request, SystemClock.INSTANCE.getWallMillis());
  }

  /** Returns the name of the view whose rows the request reads. A ranking has only one route. */
  static String resolveViewName(JobPlan plan, Request request) {
    RankingPlan ranking = findRanking(plan, request);
    if (ranking == null) {
      return request.getSegment(Routes.VIEW);
    }
    if (!request.route().equals(Routes.GET_TOP)) {
      throw HttpException.ofBadRequest(
          "view %s is a ranking; read it with /top, and single keys from view %s"
              .formatted(ranking.name(), ranking.view()));
    }
    return ranking.view();
  }

  CompletableFuture<Response> readRows(LocalTasks tasks, ReadLimiter limiter, long timeoutMillis) {
    return limiter.runRead(
        request,
        ReadLimiter.estimateHeapBytes(rowCount, 0),
        eviction ->
            tasks
                .readTop(
                    request.loopIndex(),
                    new TopRequest(
                        job,
                        ranking,
                        Objects.requireNonNullElse(windowStartMillis, TopRequest.NO_WINDOW),
                        windowStartMillis != null && request.findParameter("window_start") == null,
                        rowCount,
                        TimeUnit.MILLISECONDS.toNanos(timeoutMillis),
                        eviction))
                .thenApply(result -> formatReply(result, eviction)));
  }

  private static @Nullable RankingPlan findRanking(JobPlan plan, Request request) {
    for (RankingPlan ranking : plan.rankings()) {
      if (ranking.name().equals(request.getSegment(Routes.VIEW))) {
        return ranking;
      }
    }
    return null;
  }

  private Response formatReply(TopResult result, ReadLimiter.Eviction eviction) {
    return switch (result.status()) {
      case EXPIRED -> RowRoutes.EXPIRED;
      case OVERSIZED ->
          HttpException.ofConflict(
                  "the first %d keys of ranking %s exceed %d bytes together; lower its LIMIT"
                      .formatted(ranking.limit(), ranking.name(), TopResult.MAX_KEY_BYTES))
              .getResponse();
      case UNAVAILABLE ->
          eviction.formatFailure(
              "a ranked key is recovering, a task has not reported its candidates yet, or too many reads are waiting on this node");
      case OK -> {
        ByteWriter json = new ByteWriter();
        json.writeByte('{');
        codec.writeWindowBounds(windowStartMillis, json);
        codec.writeRows(result.keys(), result.rows(), json);
        long millis = result.rankedThroughMillis();
        ViewCodec.writeRaw(
            ",\"ranked_through\":"
                + (millis > 0 ? '"' + Labels.formatTime(millis) + '"' : "null")
                + "}",
            json);
        yield Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
      }
    };
  }
}
