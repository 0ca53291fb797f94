package dev.braid.server.api;

import dev.braid.base.runtime.Callback;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.transfer.BaseUpload;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.imports.ImportException;
import dev.braid.server.imports.ViewImport;
import dev.braid.state.format.ObjectName;
import dev.braid.state.format.SortedRunWriter;
import dev.braid.state.object.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/**
 * Imports all rows of a view from the body of one request, for clients other than the command line.
 */
final class BodyImport {
  private static final int BUFFER_BYTES = 2 << 20;

  private record Reply(String view, long rowCount) {}

  private record Segment(TaskId owner, ObjectName name, byte[] content) {}

  private final ObjectStore store;
  private final Executor executor;

  /** An import takes a core and about twice its body in memory, so only one runs at a time. */
  private final Semaphore permit = new Semaphore(1);

  BodyImport(ObjectStore store, Executor blockingExecutor) {
    this.store = store;
    this.executor = blockingExecutor;
  }

  CompletableFuture<Response> importRows(Request request, JobTopology job) {
    String name = request.getSegment(Routes.VIEW);
    int view = job.plan().views().stream().map(ViewPlan::name).toList().indexOf(name);
    JobOrigin origin = job.origin();
    if (origin == null
        || origin.kind() != JobOrigin.Kind.IMPORT
        || !origin.importedViews().contains(view)) {
      throw HttpException.ofConflict(
          "job %s was not submitted with an import of view '%.200s'".formatted(job.name(), name));
    }
    if (!permit.tryAcquire()) {
      throw HttpException.ofUnavailable("this coordinator is importing another file");
    }
    return CompletableFuture.completedFuture(request.body())
        .thenApplyAsync(
            body -> Response.ofJson(new Reply(name, storeRows(job, view, body))), executor)
        .whenComplete((response, failure) -> permit.release());
  }

  /** Returns the row count. Nothing is stored unless all rows are valid. It blocks. */
  private long storeRows(JobTopology job, int view, byte[] body) {
    ViewImport viewImport = new ViewImport(job, view, "body", 1, progress -> {});
    Queue<Segment> segments = new ConcurrentLinkedQueue<>();
    Map<TaskId, byte[]> bases;
    try {
      bases =
          viewImport.buildBases(
              new ByteArrayInputStream(body),
              (owner, name, content) -> segments.add(new Segment(owner, name, content)),
              BUFFER_BYTES);
    } catch (ImportException invalid) {
      throw HttpException.ofBadRequest(String.valueOf(invalid.getMessage()));
    } catch (UncheckedIOException failure) {
      throw HttpException.ofUnavailable(
          "cannot sort the rows in java.io.tmpdir: " + failure.getMessage());
    }
    claimView(job, view, body);
    if (job.awaitsStart()) {
      for (Segment segment : segments) {
        waitForStore(
            (Callback<String> callback) ->
                new BaseUpload(store, job, segment.owner())
                    .storeObject(segment.name(), segment.content(), callback));
      }
      bases.forEach(
          (owner, base) ->
              waitForStore(
                  (Callback<Optional<String>> callback) ->
                      new BaseUpload(store, job, owner)
                          .storeBase(
                              ObjectName.ofCheckpoint(SortedRunWriter.BASE_ID),
                              base,
                              System.currentTimeMillis(),
                              callback)));
    }
    return viewImport.getRowCount();
  }

  /**
   * A request may have stored only some owners' rows, so every later one must have the same body.
   */
  private void claimView(JobTopology job, int view, byte[] body) {
    String name = "jobs/%s/import-%d".formatted(job.uniqueName(), view);
    byte[] digest = computeDigest(body);
    if (job.awaitsStart()) {
      waitForStore(
          (Callback<Optional<String>> callback) ->
              store.compareAndSwap(name, null, digest, callback));
    }
    Optional<ObjectStore.StoredObject> stored =
        waitForStore(
            (Callback<Optional<ObjectStore.StoredObject>> callback) -> store.get(name, callback));
    if (stored.filter(object -> Arrays.equals(object.content(), digest)).isEmpty()) {
      throw HttpException.ofConflict(
          "the view has got other rows already; delete job %s, and submit it again"
              .formatted(job.name()));
    }
  }

  private static byte[] computeDigest(byte[] body) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(body);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private static <T> T waitForStore(Consumer<Callback<T>> request) {
    return TransferRoutes.callStore(request).join();
  }
}
