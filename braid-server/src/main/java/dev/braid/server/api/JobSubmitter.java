package dev.braid.server.api;

import dev.braid.base.runtime.Callback;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.connectors.kafka.TopicException;
import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.Coordinator;
import dev.braid.core.coordinator.DerivedSubmission;
import dev.braid.core.coordinator.JobDefaults;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.coordinator.JobUpdate;
import dev.braid.core.coordinator.KafkaAddresses;
import dev.braid.core.coordinator.OperationException;
import dev.braid.core.coordinator.OutputChanges;
import dev.braid.core.coordinator.PlanChange;
import dev.braid.core.function.FunctionLibrary;
import dev.braid.core.health.ExternalService;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SinkPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.ProgramSizeCheck;
import dev.braid.server.http.HttpException;
import dev.braid.server.imports.ParallelActions;
import dev.braid.state.object.ObjectStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles a submitted or updated job, prepares its topics and hands it to the coordinator. */
final class JobSubmitter {
  private static final int MAX_PENDING_SUBMISSIONS = 16;
  private static final int TOPIC_THREAD_COUNT = 12;

  private record ClusterSnapshot(ClusterStatus status, List<JobStatus> jobs) {}

  /** The blocking part of a request, which yields the call of the coordinator. */
  private interface Preparation {
    BiConsumer<Coordinator, Callback<JobTopology>> prepareOperation(ClusterSnapshot cluster)
        throws TopicException;
  }

  private final CoordinatorAccess access;
  private final NodeClient client;
  private final TopicAdministrator topics;
  private final RegistryChange registryChange;
  private final FunctionLibrary functions;
  private final Executor executor;
  private final Semaphore permits = new Semaphore(MAX_PENDING_SUBMISSIONS);

  JobSubmitter(
      CoordinatorAccess access,
      NodeClient client,
      TopicAdministrator topics,
      ObjectStore store,
      FunctionLibrary functions,
      Executor blockingExecutor) {
    this.registryChange = new RegistryChange(store, topics.createRegistryClient());
    this.functions = functions;
    this.topics = topics;
    this.access = access;
    this.client = client;
    executor = blockingExecutor;
  }

  CompletableFuture<JobTopology> submitJob(byte[] body) {
    return runOperation(cluster -> prepareSubmission(parseRequest(body, null, cluster), cluster));
  }

  CompletableFuture<JobTopology> updateJob(JobTopology job, byte[] body) {
    return runOperation(
        cluster -> {
          JobUpdate update = prepareUpdate(job, parseRequest(body, job.name(), cluster), cluster);
          return (coordinator, callback) -> coordinator.getCommands().updateJob(update, callback);
        });
  }

  /** A stored job keeps the Kafka addresses that an earlier release has accepted. */
  private SubmitRequest parseRequest(byte[] body, @Nullable String jobName, ClusterSnapshot cluster)
      throws TopicException {
    SubmitRequest request = SubmitRequest.parseBody(body, jobName, functions, cluster.jobs());
    List<ExternalService> storedServices =
        cluster.jobs().stream()
            .map(JobStatus::topology)
            .filter(job -> job.name().equals(request.name()))
            .flatMap(job -> ExternalService.listKafkaClusters(job.plan()).stream())
            .toList();
    for (ExternalService kafka : ExternalService.listKafkaClusters(request.plan())) {
      if (!storedServices.contains(kafka)) {
        topics.checkSettingsCover(kafka.address());
      }
    }
    return request;
  }

  private CompletableFuture<JobTopology> runOperation(Preparation preparation) {
    if (!permits.tryAcquire()) {
      throw HttpException.ofUnavailable(MAX_PENDING_SUBMISSIONS + " submissions are pending");
    }
    return access
        .submitQuery(
            coordinator ->
                new ClusterSnapshot(
                    coordinator.getQueries().getClusterStatus(),
                    coordinator.getQueries().listJobs()))
        .thenApplyAsync(cluster -> prepareOperation(preparation, cluster), executor)
        .thenCompose(access::runOperation)
        .whenComplete((job, failure) -> permits.release());
  }

  private static BiConsumer<Coordinator, Callback<JobTopology>> prepareOperation(
      Preparation preparation, ClusterSnapshot cluster) {
    try {
      return preparation.prepareOperation(cluster);
    } catch (TopicException failure) {
      throw describeFailure(failure);
    } catch (OperationException conflict) {
      throw HttpException.ofConflict(String.valueOf(conflict.getMessage()));
    } catch (IllegalArgumentException invalid) {
      throw HttpException.ofBadRequest(String.valueOf(invalid.getMessage()));
    }
  }

  private static HttpException describeFailure(TopicException failure) {
    String message = String.valueOf(failure.getMessage());
    return failure.isTransient()
        ? HttpException.ofUnavailable(message)
        : HttpException.ofBadRequest(message);
  }

  private BiConsumer<Coordinator, Callback<JobTopology>> prepareSubmission(
      SubmitRequest request, ClusterSnapshot cluster) throws TopicException {
    if (request.origin() != null) {
      DerivedSubmission derived = prepareDerivedJob(request, request.origin(), cluster);
      return (coordinator, callback) ->
          coordinator.getCommands().submitDerivedJob(derived, callback);
    }
    if (request.imports() != null) {
      OriginRequest.checkNameIsUnused(request.name(), cluster.jobs());
    }
    for (JobStatus existing : cluster.jobs()) {
      JobTopology job = existing.topology();
      if (!job.name().equals(request.name()) || existing.state() == JobStatus.State.DELETING) {
        continue;
      }
      if (existing.state() != JobStatus.State.CANCELLED
          && existing.state() != JobStatus.State.CANCELLING) {
        throw HttpException.ofConflict(
            "job '%s' already exists in state %s; 'braid submit --update' adds views and sinks to it"
                .formatted(job.name(), Labels.formatEnum(existing.state())));
      }
      if (!request.startsJob()) {
        throw HttpException.ofConflict(
            "job '%s' already exists, but start=false needs an unused name".formatted(job.name()));
      }
      checkParallelism(request, job);
      PlanChange.checkResumption(job, request.plan());
      JobTopology moved = KafkaAddresses.adoptAddresses(job, request.plan());
      StoredJobChecks.checkAddresses(job, moved, topics);
      registryChange.checkStoredIds(job, request.plan().source());
      return (coordinator, callback) ->
          coordinator
              .getCommands()
              .resumeJob(moved.withRankingsOf(request.plan()).withFile(request.file()), callback);
    }
    JobSubmission submission = prepareNewJob(request, cluster);
    return request.startsJob()
        ? (coordinator, callback) -> coordinator.getCommands().submitJob(submission, callback)
        : (coordinator, callback) -> coordinator.getCommands().createJob(submission, callback);
  }

  private static void checkParallelism(SubmitRequest request, JobTopology job) {
    int storedCount = job.parallelism().aggregateCount();
    Integer requestedCount = request.aggregateCount();
    if (requestedCount != null && requestedCount != storedCount) {
      throw HttpException.ofConflict(
          "job '%s' has parallelism %d, which only `braid rescale` can change"
              .formatted(job.name(), storedCount));
    }
  }

  private static int requireWorkers(ClusterSnapshot cluster) {
    int workerCount = cluster.status().countActiveWorkers();
    if (workerCount == 0) {
      throw HttpException.ofUnavailable("no worker has joined the cluster");
    }
    return workerCount;
  }

  private DerivedSubmission prepareDerivedJob(
      SubmitRequest request, OriginRequest origin, ClusterSnapshot cluster) throws TopicException {
    JobTopology original = origin.findOriginal(request.name(), cluster.jobs());
    checkParallelism(request, original.deriveContinuedJob());
    JobPlan plan = DerivedSubmission.matchPlan(original, request.plan());
    requireWorkers(cluster);
    InputTopic input =
        DerivedSubmission.arrangeInput(
            original,
            topics.describeInputTopic(plan.source().withStartMillis(SourcePlan.EARLIEST)));
    List<Long> resumeOffsets = origin.resolveOffsets(original, plan.source(), input, topics);
    origin.checkOffsets(resumeOffsets, plan.source(), input, cluster.jobs(), topics);
    // Only a replaced input has offsets. A job that continues on the same topics gets warnings.
    if (!resumeOffsets.isEmpty()) {
      topics
          .bindToCluster(plan.source().bootstrapServers(), input.clusterId())
          .checkInputDurability(plan.source());
    }
    Map<String, ResultTopic> topicsBySink =
        prepareResultTopics(
            plan,
            plan.listActiveSinks().stream().map(plan.sinks()::get).toList(),
            input,
            original.deriveContinuedJob().parallelism().aggregateCount(),
            cluster);
    // A dropped sink keeps the entry of the original, which nothing uses.
    List<ResultTopic> results =
        IntStream.range(0, plan.sinks().size())
            .mapToObj(
                sink ->
                    topicsBySink.getOrDefault(
                        plan.sinks().get(sink).name(), original.results().get(sink)))
            .toList();
    return new DerivedSubmission(
        request.name(),
        original,
        plan,
        input,
        results,
        origin.acceptsLoss(),
        resumeOffsets,
        origin.copy() == null ? null : origin.copy().findings(),
        request.file());
  }

  private JobSubmission prepareNewJob(SubmitRequest request, ClusterSnapshot cluster)
      throws TopicException {
    int workerCount = requireWorkers(cluster);
    ImportRequest imports = request.imports();
    JobOrigin origin = imports == null ? null : imports.createOrigin(request);
    InputTopic input =
        imports == null
            ? topics.describeInputTopic(request.plan().source())
            : imports.resolveInput(request.plan().source(), topics);
    topics
        .bindToCluster(request.plan().source().bootstrapServers(), input.clusterId())
        .checkInputDurability(request.plan().source());
    ProgramSizeCheck.checkViews(request.plan().views(), input.startOffsets().size(), workerCount);
    TimeUnitCheck.checkNewViews(request.plan().source(), request.plan().views(), input, topics);
    List<ResultTopic> results =
        List.copyOf(
            prepareResultTopics(
                    request.plan(),
                    request.plan().sinks(),
                    input,
                    request.aggregateCount(),
                    cluster)
                .values());
    Integer aggregateCount = request.aggregateCount();
    if (aggregateCount == null) {
      int partitionCount =
          results.isEmpty()
              ? JobDefaults.chooseResultPartitionCount(workerCount)
              : results.get(0).startOffsets().size();
      aggregateCount =
          JobDefaults.chooseAggregateCount(cluster.status().countActiveLoops(), partitionCount);
    }
    return new JobSubmission(
        request.name(),
        request.plan(),
        Parallelism.ofAggregateCount(aggregateCount),
        HotKeyPolicy.DEFAULT,
        input,
        results,
        origin,
        request.file());
  }

  /** Without workers, views that fit on a single worker pass, and others cannot be checked yet. */
  static void checkAddedViewSize(List<ViewPlan> views, int partitionCount, int workerCount) {
    try {
      ProgramSizeCheck.checkViews(views, partitionCount, workerCount);
    } catch (IllegalArgumentException tooLarge) {
      if (workerCount > 0) {
        throw tooLarge;
      }
      throw HttpException.ofUnavailable(
          "no worker is active, and the added views' expressions exceed the limit for a single worker");
    }
  }

  private JobUpdate prepareUpdate(JobTopology job, SubmitRequest request, ClusterSnapshot cluster)
      throws TopicException {
    checkParallelism(request, job);
    JobTopology extended = OutputChanges.adoptOutputs(job, request.plan());
    PlanChange change = PlanChange.comparePlans(extended, request.plan(), request.allowsDrop());
    for (int group : extended.listActiveGroups()) {
      if (!extended
          .selectGroup(group)
          .ruleSwitches()
          .equals(job.selectGroup(group).ruleSwitches())) {
        checkAddedViewSize(
            extended.listViews(group), job.countSources(), cluster.status().countActiveWorkers());
      }
    }
    StoredJobChecks.checkAddresses(job, KafkaAddresses.adoptAddresses(job, request.plan()), topics);
    registryChange.checkStoredIds(job, request.plan().source());
    List<Long> startOffsets = List.of();
    JobTopology grown = job;
    if (!change.addedViews().isEmpty()) {
      InputTopic input =
          topics
              .bindToJob(KafkaAddresses.adoptAddresses(job, request.plan()))
              .describeInputTopic(change.source());
      List<String> names = change.source().listTopics();
      for (int index = 0; index < names.size(); index++) {
        if (job.input().isReplaced(index, input.topicId())) {
          throw HttpException.ofConflict(
              "input topic '%s' was recreated after job '%s' had started"
                  .formatted(names.get(index), job.name()));
        }
      }
      grown = job.withPartitionsOf(input.createLayout());
      startOffsets = input.withLayout(grown.input().createLayout()).startOffsets();
      TimeUnitCheck.checkNewViews(change.source(), change.addedViews(), input, topics);
      checkAddedViewSize(
          change.addedViews(), startOffsets.size(), cluster.status().countActiveWorkers());
      for (JobStatus status : cluster.jobs()) {
        if (status.topology().id() == job.id()) {
          StoredJobChecks.checkAddedViewStart(status, request);
          if (!StoredJobChecks.statesOwnStart(job, request)) {
            StoredJobChecks.checkStartOffsets(grown, startOffsets);
            JobStatus checked = new TruncationCheckWait(access, client, job).waitForChecks().join();
            StoredJobChecks.checkAddedViewStart(checked, request);
          }
        }
      }
    }
    return new JobUpdate(
        grown,
        request.plan(),
        startOffsets,
        prepareResultTopics(
            request.plan(),
            listAddedSinks(request.plan(), change),
            job.input(),
            job.parallelism().aggregateCount(),
            cluster),
        request.recompiledViews(),
        request.file(),
        request.allowsDrop());
  }

  /** Returns the added sinks as {@code plan} has them, where they refer to its own views. */
  private static List<SinkPlan> listAddedSinks(JobPlan plan, PlanChange change) {
    List<String> names = change.addedSinks().stream().map(SinkPlan::name).toList();
    return plan.sinks().stream().filter(sink -> names.contains(sink.name())).toList();
  }

  /** Returns the topics by the names of {@code sinks}, in their order. */
  private Map<String, ResultTopic> prepareResultTopics(
      JobPlan plan,
      List<SinkPlan> sinks,
      InputTopic input,
      @Nullable Integer aggregateCount,
      ClusterSnapshot cluster) {
    int workerCount = cluster.status().countActiveWorkers();
    Map<String, String> usersByTopicId = describeResultTopicUsers(cluster.jobs());
    input.listTopicIds().forEach(id -> usersByTopicId.put(id, "this job's source"));
    int defaultCount =
        JobDefaults.chooseResultPartitionCount(
            workerCount, input.startOffsets().size(), aggregateCount);
    TopicAdministrator inputCluster =
        topics.bindToCluster(plan.source().bootstrapServers(), input.clusterId());
    Map<String, ResultTopic> preparedTopics = new ConcurrentHashMap<>();
    runForEachSink(
        sinks,
        sink -> {
          try {
            ViewPlan view = plan.views().get(sink.view());
            ResultTopic topic =
                plan.deduplicates()
                    ? inputCluster.prepareEventTopic(plan.source(), sink, defaultCount)
                    : inputCluster.prepareViewTopic(
                        plan.source(), view, sink, defaultCount, defaultCount);
            reserveTopic(sink, topic, usersByTopicId, cluster.status().clusterId());
            if (!plan.deduplicates()) {
              topics
                  .bindToCluster(sink.bootstrapServers(), topic.clusterId())
                  .adjustCleanupSettings(
                      sink, view.window(), ResultTopicMonitor.isJobInput(topic, cluster.jobs()));
            }
            preparedTopics.put(sink.name(), topic);
          } catch (TopicException failure) {
            throw describeFailure(failure);
          }
        });
    Map<String, ResultTopic> results = new LinkedHashMap<>();
    sinks.forEach(
        sink -> results.put(sink.name(), Objects.requireNonNull(preparedTopics.get(sink.name()))));
    return results;
  }

  /**
   * A topic takes dozens of round trips to Kafka, so several are prepared at once. The first goes
   * alone, so that one of two clusters that submit the same job gets all its topics.
   */
  static <T> void runForEachSink(List<T> sinks, Consumer<T> action) {
    if (!sinks.isEmpty()) {
      action.accept(sinks.get(0));
      ParallelActions.runActions(sinks.subList(1, sinks.size()), TOPIC_THREAD_COUNT, action);
    }
  }

  private static Map<String, String> describeResultTopicUsers(List<JobStatus> jobs) {
    Map<String, String> usersByTopicId = new ConcurrentHashMap<>();
    for (JobStatus job : jobs) {
      for (ResultTopic topic : job.topology().results()) {
        usersByTopicId.put(topic.topicId(), "job '" + job.topology().name() + "'");
      }
    }
    return usersByTopicId;
  }

  /**
   * A new sink starts at version 1, which would break P2 for the consumers of a used topic. They
   * remember versions whose records Kafka has deleted, too.
   */
  private void reserveTopic(
      SinkPlan sink, ResultTopic topic, Map<String, String> usersByTopicId, long clusterId)
      throws TopicException {
    String user = usersByTopicId.put(topic.topicId(), "sink '" + sink.name() + "'");
    String conflict;
    if (user != null) {
      conflict = "belongs to " + user;
    } else if (topic.startOffsets().stream().anyMatch(offset -> offset > 0)) {
      conflict = "already holds records or has held some";
    } else if (!topics.tryReserveResultTopic(sink, topic, clusterId)) {
      conflict = "is reserved by another Braid cluster";
    } else {
      return;
    }
    throw HttpException.ofConflict(
        "result topic '%s' of sink '%s' %s, and a new sink would lower its rows' versions; use a new topic"
            .formatted(sink.topic(), sink.name(), conflict));
  }
}
