package dev.braid.server.api;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.plan.RankingPlan;
import dev.braid.core.plan.RowOrder;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.PrefixRanking;
import dev.braid.core.read.RowSelection;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.runtime.SystemClock;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One read of the rows that share a prefix, listed or ranked, on the request's event loop. */
final class PrefixRead {
  private static final int DEFAULT_RANKED_ROW_COUNT = 100;

  private final Request request;
  private final JobTopology job;
  private final int view;
  private final ViewCodec codec;
  private final RowSelection selection;

  PrefixRead(Request request, JobTopology job, int view, ViewCodec codec) {
    this.request = request;
    this.job = job;
    this.view = view;
    this.codec = codec;
    selection =
        new RowSelection(
            codec.encodePrefix(request.getKeySegments()),
            WindowRange.parseWindowStart(
                codec.getView(), request, SystemClock.INSTANCE.getWallMillis()),
            parseOrder(request, codec.getView()));
  }

  CompletableFuture<Response> readRows(LocalTasks tasks, ReadLimiter limiter, long timeoutMillis) {
    if (selection.order() == null) {
      return new ExportPage(tasks, request, job, view, codec, selection)
          .readRows(limiter, timeoutMillis);
    }
    String limit = request.findParameter("limit");
    int rowCount =
        limit == null
            ? DEFAULT_RANKED_ROW_COUNT
            : (int) Request.parseLong("limit", limit, 1, RankingPlan.MAX_LIMIT);
    return limiter.runRead(
        request,
        ReadLimiter.estimateHeapBytes(rowCount, rowCount * selection.prefix().length),
        eviction -> {
          CompletableFuture<Optional<PageResult>> result = new CompletableFuture<>();
          new PrefixRanking(
                  SystemClock.INSTANCE,
                  (page, onPage) -> readPage(tasks, page, onPage, result),
                  job,
                  view,
                  selection,
                  rowCount)
              .startRead(TimeUnit.MILLISECONDS.toNanos(timeoutMillis), eviction, result::complete);
          return result.thenApply(rows -> formatReply(rows, eviction));
        });
  }

  /** An exception of {@code onPage} fails {@code result}. */
  private void readPage(
      LocalTasks tasks,
      PageRequest page,
      Consumer<Optional<PageResult>> onPage,
      CompletableFuture<?> result) {
    var unused =
        tasks
            .readPage(request.loopIndex(), page)
            .thenAccept(onPage)
            .whenComplete(
                (ignored, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  }
                });
  }

  private Response formatReply(Optional<PageResult> rows, ReadLimiter.Eviction eviction) {
    if (rows.isEmpty()) {
      return eviction.formatFailure(
          "an owner of the prefix is recovering or has not ranked its rows within timeout_ms, or too many reads are waiting on this node");
    }
    if (rows.get().isExpired()) {
      return RowRoutes.EXPIRED;
    }
    ByteWriter json = new ByteWriter();
    json.writeByte('{');
    codec.writeWindowBounds(selection.windowStartMillis(), json);
    codec.writeRows(rows.get().keys(), rows.get().rows(), json);
    json.writeByte('}');
    return Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray());
  }

  private static @Nullable RowOrder parseOrder(Request request, ViewPlan view) {
    String column = request.findParameter("order_by");
    boolean isAscending = request.getBooleanParameter("ascending");
    if (column == null) {
      if (isAscending) {
        throw HttpException.ofBadRequest("ascending needs order_by");
      }
      return null;
    }
    if (request.findParameter("cursor") != null) {
      throw HttpException.ofBadRequest("a read with order_by has one page, and takes no cursor");
    }
    List<String> columns = RowOrder.listColumns(view);
    if (!columns.contains(column)) {
      throw HttpException.ofBadRequest(
          "order_by must be one of %s, but is '%.64s'"
              .formatted(String.join(", ", columns), column));
    }
    return new RowOrder(column, !isAscending);
  }
}
