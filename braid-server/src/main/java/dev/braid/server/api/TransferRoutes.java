package dev.braid.server.api;

import com.fasterxml.jackson.databind.JsonNode;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.connectors.kafka.InputRetention;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.job.JobFile;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.core.transfer.BaseUpload;
import dev.braid.core.transfer.JobDescription;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.state.format.BackupManifest;
import dev.braid.state.format.ObjectName;
import dev.braid.state.object.ObjectStore;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A coordinator's routes that move a job's definition and state into and out of the cluster. */
public final class TransferRoutes {
  /** Bounds the memory of the objects that are in transit. */
  private static final int MAX_CONCURRENT_TRANSFERS = 8;

  private record Definition(
      String name,
      String instance,
      @Nullable String sql,
      Map<String, String> parameters,
      String description) {}

  private record RetentionReply(
      @Nullable String retainedUntil, boolean isDeleted, boolean hasSizeLimit) {}

  private record StoredObjectReply(String task, String object) {}

  private final CoordinatorAccess access;
  private final ObjectStore store;
  private final TopicAdministrator topics;
  private final Executor blockingExecutor;
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_TRANSFERS);

  /** {@code blockingExecutor} runs the calls to Kafka, and imports. */
  public TransferRoutes(
      CoordinatorAccess access,
      ObjectStore store,
      TopicAdministrator topics,
      Executor blockingExecutor) {
    this.topics = topics;
    this.blockingExecutor = blockingExecutor;
    this.access = access;
    this.store = store;
  }

  public void addRoutes(Router router) {
    router.addRoute(
        Routes.GET_DEFINITION, request -> findJob(request).thenApply(TransferRoutes::describeJob));
    router.addRoute(
        Routes.GET_BACKUP_OBJECT, request -> runTransfer(request, this::getBackupObject));
    router.addRoute(Routes.PUT_BASE_OBJECT, request -> runTransfer(request, this::putBaseObject));
    JobSchemas schemas = new JobSchemas(store);
    router.addRoute(Routes.LIST_SCHEMAS, request -> runTransfer(request, schemas::listSchemas));
    router.addRoute(Routes.PUT_SCHEMA, request -> runTransfer(request, schemas::putSchema));
    BodyImport bodyImport = new BodyImport(store, blockingExecutor);
    router.addRoute(Routes.IMPORT_ROWS, request -> runTransfer(request, bodyImport::importRows));
    router.addRoute(
        Routes.FIND_INPUT_RETENTION, request -> runTransfer(request, this::findInputRetention));
  }

  private static Response describeJob(JobState job) {
    JobTopology topology = job.getTopology();
    JobFile file = topology.file();
    return Response.ofJson(
        new Definition(
            topology.name(),
            topology.uniqueName(),
            file == null ? null : file.sql(),
            file == null ? Map.of() : file.parameters(),
            JobDescription.describeJob(job).encodeDescription()));
  }

  private CompletableFuture<Response> runTransfer(
      Request request, BiFunction<Request, JobTopology, CompletableFuture<Response>> transfer) {
    if (!permits.tryAcquire()) {
      throw HttpException.ofUnavailable(MAX_CONCURRENT_TRANSFERS + " objects are in transit");
    }
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::findJob)
        .thenCompose(job -> transfer.apply(request, job.getTopology()))
        .whenComplete((response, failure) -> permits.release());
  }

  private CompletableFuture<Response> getBackupObject(Request request, JobTopology job) {
    String object = request.getSegment(Routes.OBJECT);
    String name =
        job.getBackupPrefix(findTask(request, job))
            + (object.equals(BackupManifest.OBJECT_NAME) ? object : parseObjectName(object));
    return TransferRoutes.<Optional<ObjectStore.StoredObject>>callStore(
            callback -> store.get(name, callback))
        .thenApply(
            stored ->
                new Response(
                    HttpResponseStatus.OK,
                    HttpHeaderValues.APPLICATION_OCTET_STREAM,
                    stored
                        .orElseThrow(
                            () -> HttpException.ofNotFound("the store has no object " + name))
                        .content()));
  }

  private CompletableFuture<Response> putBaseObject(Request request, JobTopology job) {
    TaskId task = findTask(request, job);
    ObjectName name = parseObjectName(request.getSegment(Routes.OBJECT));
    boolean isBase = request.getBooleanParameter("base");
    JobOrigin origin = job.origin();
    if (origin == null || !origin.hasUploadedBase(task) || !(isBase || job.awaitsStart())) {
      throw HttpException.ofConflict(
          "task %s of job %s waits for no upload".formatted(job.getTaskName(task), job.name()));
    }
    Response reply = Response.ofJson(new StoredObjectReply(job.getTaskName(task), name.toString()));
    if (!job.awaitsStart()) {
      // The start is planned only once all bases are stored, so this request is a repetition.
      return CompletableFuture.completedFuture(reply);
    }
    BaseUpload upload = new BaseUpload(store, job, task);
    try {
      return isBase
          ? TransferRoutes.<Optional<String>>callStore(
                  callback ->
                      upload.storeBase(name, request.body(), System.currentTimeMillis(), callback))
              .thenApply(tag -> reply)
          : TransferRoutes.<String>callStore(
                  callback -> upload.storeObject(name, request.body(), callback))
              .thenApply(tag -> reply);
    } catch (FormatException | PermanentFailureException invalid) {
      throw HttpException.ofBadRequest("the body is no base checkpoint: " + invalid.getMessage());
    }
  }

  private CompletableFuture<Response> findInputRetention(Request request, JobTopology job) {
    JsonNode field = Routes.FIND_INPUT_RETENTION.parseBody(request.body()).path("offsets");
    if (!field.isArray()) {
      throw HttpException.ofBadRequest(
          "offsets must be an array with one offset for each input partition");
    }
    List<Long> offsets = new ArrayList<>();
    field.forEach(
        offset ->
            offsets.add(Request.parseLong("an offset", offset.toString(), 0, Long.MAX_VALUE)));
    return CompletableFuture.supplyAsync(
        () -> Response.ofJson(describeRetention(job, offsets)), blockingExecutor);
  }

  private RetentionReply describeRetention(JobTopology job, List<Long> offsets) {
    try {
      InputRetention retention = topics.bindToJob(job).findInputRetention(job, offsets);
      long untilMillis = retention.retainedUntilMillis();
      return new RetentionReply(
          untilMillis == 0 || untilMillis == Long.MAX_VALUE
              ? null
              : Instant.ofEpochSecond(untilMillis / 1000).toString(),
          untilMillis == 0,
          retention.hasSizeLimit());
    } catch (TopicException failure) {
      String message = String.valueOf(failure.getMessage());
      throw failure.isTransient()
          ? HttpException.ofUnavailable(message)
          : HttpException.ofConflict(message);
    }
  }

  /** Reads the store first if this coordinator may lag behind the one that has stored the job. */
  private CompletableFuture<JobState> findJob(Request request) {
    String name = request.getSegment(Routes.JOB);
    String instance = request.findParameter(Routes.INSTANCE);
    Supplier<CompletableFuture<Optional<JobState>>> lookup =
        () ->
            access.submitQuery(
                coordinator ->
                    Optional.ofNullable(coordinator.getClusterState().findJob(name))
                        .filter(job -> job.getDefinition().phase() != JobDefinition.Phase.DELETING)
                        .filter(
                            job ->
                                instance == null
                                    || instance.equals(job.getTopology().uniqueName())));
    boolean needsCurrentState = request.route().equals(Routes.GET_DEFINITION);
    return lookup
        .get()
        .thenCompose(
            known ->
                known.isPresent() && !needsCurrentState
                    ? CompletableFuture.completedFuture(known)
                    : access
                        .<Boolean>runOperation(
                            (coordinator, callback) ->
                                coordinator.getCommands().refreshState(callback))
                        .thenCompose(hasReadStore -> lookup.get()))
        .thenApplyAsync(
            job ->
                job.orElseThrow(
                    () ->
                        HttpException.ofNotFound(
                            "job '%s' does not exist"
                                .formatted(instance == null ? name : instance))),
            access.executor());
  }

  private static TaskId findTask(Request request, JobTopology job) {
    String taskName = request.getSegment(Routes.TASK);
    return job.findTask(taskName)
        .orElseThrow(
            () ->
                HttpException.ofNotFound(
                    "job %s has no task '%.200s'".formatted(job.name(), taskName)));
  }

  private static ObjectName parseObjectName(String text) {
    return ObjectName.parseName(text)
        .orElseThrow(
            () ->
                HttpException.ofBadRequest(
                    "'%.200s' is not the name of a checkpoint or a segment".formatted(text)));
  }

  static <T> CompletableFuture<T> callStore(Consumer<Callback<T>> request) {
    CompletableFuture<T> result = new CompletableFuture<>();
    request.accept(
        Callback.of(
            result::complete,
            failure ->
                result.completeExceptionally(
                    HttpException.ofUnavailable("the object store has failed: " + failure))));
    return result;
  }
}
