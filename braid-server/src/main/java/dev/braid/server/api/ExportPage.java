package dev.braid.server.api;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.read.PageRequest;
import dev.braid.core.read.PageResult;
import dev.braid.core.read.ReadEviction;
import dev.braid.core.read.RowSelection;
import dev.braid.core.routing.KeyRouter;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.runtime.SystemClock;
import dev.braid.state.RowPage;
import dev.braid.state.table.KeyHash;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Builds one reply of an export, or of a prefix's list, from the pages of consecutive owners, on
 * the request's event loop.
 */
final class ExportPage {
  private static final int DEFAULT_ROW_LIMIT = 1_000;
  private static final int MAX_ROW_LIMIT = 10_000;

  /** A reply takes no further row from this size on. */
  private static final int TARGET_REPLY_BYTES = 2 << 20;

  private final LocalTasks tasks;
  private final Request request;
  private final JobTopology job;
  private final int view;
  private final ViewCodec codec;
  private final @Nullable RowSelection selection;
  private final int[] owners;
  private final int rowLimit;
  private final ExportCursor start;
  private final ByteWriter json = new ByteWriter();
  private final CompletableFuture<Response> reply = new CompletableFuture<>();
  private ExportCursor cursor;
  private int rowCount;
  private ReadEviction readEviction = () -> false;
  private long reservedJsonBytes;

  ExportPage(LocalTasks tasks, Request request, JobTopology job, int view, ViewCodec codec) {
    this(tasks, request, job, view, codec, null);
  }

  /** {@code selection} is null for all rows, and has no order. */
  ExportPage(
      LocalTasks tasks,
      Request request,
      JobTopology job,
      int view,
      ViewCodec codec,
      @Nullable RowSelection selection) {
    this.selection = selection;
    this.owners =
        selection == null
            ? IntStream.range(0, job.parallelism().aggregateCount()).toArray()
            : new KeyRouter(job).listPrefixOwners(selection.prefix());
    this.tasks = tasks;
    this.request = request;
    this.job = job;
    this.view = view;
    this.codec = codec;
    String limit = request.findParameter("limit");
    rowLimit =
        limit == null
            ? DEFAULT_ROW_LIMIT
            : (int) Request.parseLong("limit", limit, 1, MAX_ROW_LIMIT);
    start =
        ExportCursor.parseCursor(
            request.findParameter("cursor"), job, view, selection, owners.length);
    cursor = start;
  }

  CompletableFuture<Response> readRows(ReadLimiter limiter, long timeoutMillis) {
    // The limiter counts four copies of these bytes. The reply's buffer, which doubles, makes as
    // many.
    return limiter.runRead(
        request,
        selection == null
            ? ReadLimiter.estimateHeapBytes(0, TARGET_REPLY_BYTES)
            : ReadLimiter.estimateHeapBytes(rowLimit, rowLimit * selection.prefix().length),
        eviction -> {
          readEviction = eviction;
          json.writeByte('{');
          codec.writeWindowBounds(selection == null ? null : selection.windowStartMillis(), json);
          ViewCodec.writeRaw("\"rows\":[", json);
          requestPage(
              SystemClock.INSTANCE.getNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
          return reply;
        });
  }

  private void requestPage(long deadlineNanos) {
    PageRequest request =
        new PageRequest(
            job.id(),
            job.parallelism(),
            new TaskId(TaskKind.AGGREGATE, view, owners[cursor.owner()]),
            cursor.hash(),
            rowLimit - rowCount,
            deadlineNanos - SystemClock.INSTANCE.getNanos(),
            readEviction::isRequested,
            selection);
    var unused =
        tasks
            .readPage(this.request.loopIndex(), request)
            .thenAccept(page -> handlePage(page, deadlineNanos))
            .whenComplete(
                (ignored, failure) -> {
                  if (failure != null) {
                    reply.completeExceptionally(failure);
                  }
                });
  }

  private void handlePage(Optional<PageResult> page, long deadlineNanos) {
    if (page.isEmpty() && cursor.equals(start)) {
      throw HttpException.ofUnavailable("the rows at this cursor are recovering");
    }
    if (page.isPresent() && page.get().isExpired()) {
      reply.complete(RowRoutes.EXPIRED);
      return;
    }
    page.ifPresent(this::writeRows);
    boolean isAtEnd = cursor.owner() == owners.length;
    if (page.isPresent()
        && !isAtEnd
        && rowCount < rowLimit
        && json.size() < TARGET_REPLY_BYTES
        && tryReserveJson()) {
      requestPage(deadlineNanos);
      return;
    }
    ViewCodec.writeRaw(
        "],\"next_cursor\":" + (isAtEnd ? "null" : '"' + cursor.formatCursor() + '"') + "}", json);
    reply.complete(Response.ofEncodedJson(HttpResponseStatus.OK, json.toByteArray()));
  }

  /** An export has reserved its largest reply. A prefix's list reserves its buffer as it grows. */
  private boolean tryReserveJson() {
    long addedBytes = json.getArray().length - reservedJsonBytes;
    reservedJsonBytes += addedBytes;
    return selection == null || readEviction.tryReserveBytes(addedBytes);
  }

  private static long hashKey(byte[] key) {
    return KeyHash.hashKey(key, 0, key.length);
  }

  private void writeRows(PageResult page) {
    for (int index = 0; index < page.keys().size(); index++) {
      if (index > 0 && json.size() >= TARGET_REPLY_BYTES) {
        // A row's JSON can be far larger than its state. Keys with one hash share a page.
        long hash = hashKey(page.keys().get(index));
        if (hash > hashKey(page.keys().get(index - 1)) && hash != RowPage.END) {
          cursor = cursor.advanceTo(hash);
          return;
        }
      }
      if (rowCount++ > 0) {
        json.writeByte(',');
      }
      codec.writeRow(page.keys().get(index), page.rows().get(index), json);
    }
    cursor = cursor.advanceTo(page.endHash());
  }
}
