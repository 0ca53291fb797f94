package dev.braid.server.api;

import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.coordinator.CancelMode;
import dev.braid.core.coordinator.CancelTarget;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.job.JobTopology;
import dev.braid.core.placement.ClusterState;
import dev.braid.core.placement.JobDefinition;
import dev.braid.core.placement.JobState;
import dev.braid.server.api.OverviewCache.Observation;
import dev.braid.server.api.RejectionLedger.PartitionRejections;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
import dev.braid.server.http.Response;
import dev.braid.server.http.Router;
import dev.braid.state.object.ObjectStore;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A coordinator's routes: it manages jobs and reports on them, and forwards reads. */
public final class CoordinatorRoutes {
  private static final long REFRESH_TIMEOUT_MILLIS = 500;

  /** The usual time in which a coordinator learns of a job that another one has stored. */
  private static final long PROPAGATION_DELAY_MILLIS = 300;

  private record Cancellation(
      String name,
      String state,
      boolean hasFinalCheckpoint,
      boolean hasDeliveredRows,
      List<FinalOffsetReport> finalOffsets) {}

  record Fence(List<String> admittedCoordinators) {}

  record Drain(String worker, int taskCount) {}

  private final CoordinatorAccess access;
  private final Supplier<ClusterState> clusterState;
  private final NodeClient client;
  private final CompletedBackups completedBackups = new CompletedBackups();
  private final JobDirectory directory;
  private final TopicAdministrator topics;
  private final Executor submissionExecutor;
  private final DeliveryTracker deliveries;
  private final JobSubmitter submitter;
  private final JobRepairer repairer;
  private final RejectionLedger rejections = new RejectionLedger();

  /** {@code submissionExecutor} runs the blocking calls to Kafka. */
  public CoordinatorRoutes(
      CoordinatorAccess access,
      Supplier<ClusterState> clusterState,
      NodeClient client,
      TopicAdministrator topics,
      ObjectStore store,
      DeliveryTracker deliveries,
      FunctionLibrary functions,
      Executor submissionExecutor) {
    this.access = access;
    this.clusterState = clusterState;
    this.client = client;
    this.deliveries = deliveries;
    this.topics = topics;
    this.submissionExecutor = submissionExecutor;
    directory = new JobDirectory(client, clusterState);
    repairer = new JobRepairer(access, topics, submissionExecutor);
    submitter = new JobSubmitter(access, client, topics, store, functions, submissionExecutor);
  }

  public void addRoutes(Router router) {
    Forwarder.addWorkerRoutes(router, client, () -> clusterState.get().listWorkerNodes());
    OverviewRoute overviews = new OverviewRoute(clusterState, this::observeJob, access.executor());
    overviews.scheduleSampling();
    router.addRoute(Routes.GET_OVERVIEW, overviews);
    router.addRoute(Routes.SUBMIT_JOB, this::submitJob);
    router.addRoute(Routes.UPDATE_JOB, this::updateJob);
    router.addRoute(Routes.LIST_JOBS, request -> listJobs());
    router.addRoute(Routes.GET_JOB, this::getJob);
    router.addRoute(Routes.CANCEL_JOB, this::cancelJob);
    router.addRoute(Routes.LIST_TASKS, this::listTasks);
    router.addRoute(Routes.RESTART_TASK, this::restartTask);
    router.addRoute(Routes.BACK_UP_JOB, this::backUpJob);
    router.addRoute(Routes.RESCALE_JOB, this::rescaleJob);
    router.addRoute(Routes.REPAIR_JOB, this::repairJob);
    router.addRoute(Routes.GET_CLUSTER, request -> describeCluster().thenApply(Response::ofJson));
    router.addRoute(Routes.FENCE_CLUSTER, request -> fenceCluster());
    router.addRoute(Routes.DRAIN_WORKER, this::drainWorker);
    router.addRoute(Routes.GET_WRITE_READINESS, request -> getWriteReadiness());
    router.addRoute(Routes.GET_KNOWN_REJECTIONS, this::getKnownRejections);
  }

  private CompletableFuture<Response> submitJob(Request request) {
    return reportOutcome(submitter.submitJob(request.body()), HttpResponseStatus.CREATED);
  }

  private CompletableFuture<Response> updateJob(Request request) {
    return reportOutcome(
        captureInstance(request)
            .thenCompose(job -> submitter.updateJob(job.getTopology(), request.body())),
        HttpResponseStatus.OK);
  }

  private CompletableFuture<Response> reportOutcome(
      CompletableFuture<JobTopology> operation, HttpResponseStatus status) {
    return operation
        .thenCompose(job -> captureJob(job.name()))
        .thenApplyAsync(
            job ->
                new SubmitReply(
                    JobReport.describeJob(
                        job,
                        new JobStatistics(job.tasks(), List.of()),
                        List.of(),
                        deliveries.getDelivery(job.status())),
                    SubmitReply.checkInputSample(job.getTopology(), topics)),
            submissionExecutor)
        .thenApply(report -> Response.ofJson(status, report));
  }

  private CompletableFuture<Response> listJobs() {
    return access
        .submitQuery(coordinator -> coordinator.getQueries().listJobs())
        .thenApply(
            jobs ->
                new JobListing(
                    jobs.stream()
                        .map(job -> JobListing.Entry.ofStatus(job, deliveries.getDelivery(job)))
                        .toList()))
        .thenApply(Response::ofJson);
  }

  private CompletableFuture<Response> getJob(Request request) {
    String name = request.getSegment(Routes.JOB);
    // If the store does not answer, the status comes from memory.
    return access
        .<Boolean>runOperation(
            (coordinator, callback) -> coordinator.getCommands().refreshJob(name, callback))
        .completeOnTimeout(false, REFRESH_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        .exceptionally(failure -> false)
        .thenComposeAsync(hasReadStore -> captureJob(name), access.executor())
        .thenCompose(this::describeJob)
        .thenApply(Response::ofJson);
  }

  private CompletableFuture<Response> cancelJob(Request request) {
    String name = request.getSegment(Routes.JOB);
    CancelMode modeWithState =
        request.getBooleanParameter("force") ? CancelMode.FORCE : CancelMode.CHECKPOINT;
    CancelMode mode =
        request.getBooleanParameter("delete_state") ? CancelMode.DELETE_STATE : modeWithState;
    long resumeCount = request.getLongParameter(Routes.RESUME_COUNT, -1, Integer.MAX_VALUE);
    CancelTarget target =
        new CancelTarget(
            name,
            request.findParameter(Routes.INSTANCE),
            resumeCount < 0 ? null : (int) resumeCount);
    return access
        .<Boolean>runOperation(
            (coordinator, callback) -> coordinator.getCommands().cancelJob(target, mode, callback))
        .thenCompose(
            hasFinalCheckpoint ->
                access.submitQuery(
                    coordinator -> describeCancellation(coordinator, name, hasFinalCheckpoint)))
        .thenApply(Response::ofJson);
  }

  private static Cancellation describeCancellation(
      Coordinator coordinator, String name, boolean hasFinalCheckpoint) {
    JobState job = coordinator.getClusterState().findJob(name);
    return new Cancellation(
        name,
        Labels.formatEnum(JobStatus.State.CANCELLED),
        hasFinalCheckpoint,
        job != null && job.getDefinition().phase() == JobDefinition.Phase.CANCELLED_AFTER_DELIVERY,
        job == null
            ? List.of()
            : FinalOffsetReport.describeOffsets(
                job.getTopology(), job.getDefinition().finalOffsets()));
  }

  private CompletableFuture<Response> listTasks(Request request) {
    TaskListing.Page page = TaskListing.Page.ofRequest(request);
    return captureJob(request.getSegment(Routes.JOB))
        .thenCompose(
            job ->
                JobStatistics.collectStatistics(client, job)
                    .thenApply(statistics -> TaskListing.describeTasks(job, statistics, page)))
        .thenApply(Response::ofJson);
  }

  private CompletableFuture<Response> restartTask(Request request) {
    long holdMillis = TaskRestarter.getHoldMillis(request);
    String taskName = request.getSegment(Routes.TASK);
    return captureJob(request.getSegment(Routes.JOB))
        .thenCompose(
            job -> new TaskRestarter(access, client).restartTask(job, taskName, holdMillis));
  }

  private CompletableFuture<Response> backUpJob(Request request) {
    long requestId = JobBackup.getRequestId(request);
    return captureJob(request.getSegment(Routes.JOB))
        .thenCompose(job -> new JobBackup(client, completedBackups).pollBackup(job, requestId));
  }

  private CompletableFuture<Response> rescaleJob(Request request) {
    String text = request.findParameter("parallelism");
    if (text == null) {
      throw HttpException.ofBadRequest("the query parameter parallelism is required");
    }
    int aggregateCount =
        (int) Request.parseLong("parallelism", text, 1, SubmitRequest.MAX_AGGREGATE_COUNT);
    return captureInstance(request)
        .thenCompose(
            job ->
                access.<JobTopology>runOperation(
                    (coordinator, callback) ->
                        coordinator
                            .getCommands()
                            .rescaleJob(job.getTopology(), aggregateCount, callback)))
        .thenCompose(job -> captureJob(job.name()))
        .thenCompose(this::describeJob)
        .thenApply(report -> Response.ofJson(HttpResponseStatus.ACCEPTED, report));
  }

  private CompletableFuture<Response> repairJob(Request request) {
    return captureInstance(request)
        .thenCompose(job -> repairer.repairJob(job.getTopology(), request));
  }

  private CompletableFuture<ClusterReport> describeCluster() {
    return access
        .submitQuery(coordinator -> coordinator.getQueries().getClusterStatus())
        .thenApply(ClusterReport::describeCluster);
  }

  private CompletableFuture<Response> getWriteReadiness() {
    return access
        .submitQuery(coordinator -> coordinator.getQueries().getClusterStatus())
        .thenApply(
            status ->
                status.isStoreReachable()
                    ? Response.ofJson(Map.of())
                    : HttpException.ofUnavailable("the object store is unreachable").getResponse());
  }

  private CompletableFuture<Response> fenceCluster() {
    return access
        .<List<String>>runOperation(
            (coordinator, callback) ->
                coordinator.getCommands().fenceReplacedCoordinators(callback))
        .thenApply(ids -> Response.ofJson(new Fence(ids)));
  }

  private CompletableFuture<Response> drainWorker(Request request) {
    String workerId = request.getSegment(Routes.WORKER);
    boolean mayBegin = !request.getBooleanParameter("poll");
    return access
        .<Integer>runOperation(
            (coordinator, callback) ->
                coordinator.getCommands().drainWorker(workerId, mayBegin, callback))
        .thenApply(
            taskCount ->
                Response.ofJson(HttpResponseStatus.ACCEPTED, new Drain(workerId, taskCount)));
  }

  private CompletableFuture<Response> getKnownRejections(Request request) {
    return CompletableFuture.completedFuture(
        Response.ofJson(rejections.listEntries(request.getIntSegment(Routes.JOB))));
  }

  private CompletableFuture<JobReport> describeJob(JobSnapshot job) {
    return JobStatistics.collectStatistics(client, job)
        .thenCompose(statistics -> describeJob(job, statistics));
  }

  private CompletableFuture<JobReport> describeJob(JobSnapshot job, JobStatistics statistics) {
    return updateRejections(job.getTopology(), statistics)
        .thenCombine(
            access.submitQuery(coordinator -> coordinator.getQueries().getClusterStatus()),
            (entries, cluster) ->
                JobReport.describeJob(
                    job,
                    statistics,
                    entries,
                    deliveries.updateDelivery(
                        job, statistics, cluster, System.currentTimeMillis())));
  }

  private CompletableFuture<Observation> observeJob(String name) {
    return captureJob(name)
        .thenCompose(
            job ->
                JobStatistics.collectStatistics(client, job)
                    .thenCompose(statistics -> completeObservation(job, statistics)));
  }

  private CompletableFuture<Observation> completeObservation(
      JobSnapshot job, JobStatistics statistics) {
    return describeJob(job, statistics)
        .thenCombine(
            describeCluster(),
            (report, cluster) -> new Observation(job, statistics, report, cluster));
  }

  /** For a source without a count, takes the highest that any coordinator has reported. */
  private CompletableFuture<List<PartitionRejections>> updateRejections(
      JobTopology job, JobStatistics statistics) {
    List<PartitionRejections> current = RejectionLedger.extractEntries(statistics.listSources());
    rejections.mergeEntries(job.id(), current);
    return client
        .pollNodes(
            current.size() == job.countSources() * job.listActiveGroups().size()
                ? List.of()
                : clusterState.get().listCoordinatorNodes(),
            Routes.GET_KNOWN_REJECTIONS.createTarget(job.id()),
            PartitionRejections[].class)
        .thenCombine(
            access.submitQuery(Coordinator::getClusterState),
            (replies, state) -> {
              replies.forEach(entries -> rejections.mergeEntries(job.id(), List.of(entries)));
              Set<Integer> jobIds =
                  state.getJobs().stream().map(JobState::getId).collect(Collectors.toSet());
              rejections.retainJobs(jobIds);
              deliveries.retainJobs(jobIds);
              deliveries.recordJobs(state.getJobs().stream().map(JobState::getDefinition).toList());
              return rejections.listEntries(job.id());
            });
  }

  private CompletableFuture<JobSnapshot> captureInstance(Request request) {
    String name = request.getSegment(Routes.JOB);
    String instance = request.findParameter(Routes.INSTANCE);
    return captureJob(name)
        .thenApply(
            job -> {
              if (instance != null && !instance.equals(job.getTopology().uniqueName())) {
                throw HttpException.ofConflict("job " + name + " is not the instance " + instance);
              }
              return job;
            });
  }

  /** Returns the job, after a short wait if another coordinator may have just stored it. */
  private CompletableFuture<JobSnapshot> captureJob(String name) {
    return findJob(name)
        .thenCompose(
            job ->
                job.map(CompletableFuture::completedFuture)
                    .orElseGet(
                        () ->
                            directory
                                .explainMissing(name, null)
                                .thenCompose(refusal -> retryCapture(name, refusal))));
  }

  private CompletableFuture<JobSnapshot> retryCapture(String name, HttpException refusal) {
    if (refusal.getResponse().hasStatus(HttpResponseStatus.NOT_FOUND)) {
      throw refusal;
    }
    Executor delay =
        CompletableFuture.delayedExecutor(
            PROPAGATION_DELAY_MILLIS, TimeUnit.MILLISECONDS, access.executor());
    return CompletableFuture.completedFuture(name)
        .thenComposeAsync(this::findJob, delay)
        .thenApply(job -> job.orElseThrow(() -> refusal));
  }

  private CompletableFuture<Optional<JobSnapshot>> findJob(String name) {
    return access.submitQuery(coordinator -> JobSnapshot.captureJob(coordinator, name));
  }
}
