package dev.braid.simulation;

import static dev.braid.simulation.runtime.Scheduler.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.braid.base.runtime.Callback;
import dev.braid.core.coordinator.JobSubmission;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.SourceLayout;
import dev.braid.core.job.TaskId;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourcePlan;
import dev.braid.simulation.checker.MemoryChecker;
import dev.braid.simulation.checker.Observation;
import dev.braid.simulation.checker.PromiseCheckers;
import dev.braid.simulation.cluster.CoordinatorProcess;
import dev.braid.simulation.cluster.Infrastructure;
import dev.braid.simulation.cluster.SimulatedCluster;
import dev.braid.simulation.cluster.TaskRegistry;
import dev.braid.simulation.cluster.WorkerProcess;
import dev.braid.simulation.fault.FaultInjector;
import dev.braid.simulation.kafka.SimulatedKafka;
import dev.braid.simulation.runtime.SimulatedNetwork;
import dev.braid.simulation.runtime.SimulationContext;
import dev.braid.simulation.runtime.Violation;
import dev.braid.simulation.storage.SimulatedBucket;
import dev.braid.simulation.workload.AppendedOutputs;
import dev.braid.simulation.workload.DecodedRow;
import dev.braid.simulation.workload.EventProducer;
import dev.braid.simulation.workload.IdentityJob;
import dev.braid.simulation.workload.KeyHistory;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One job on a simulated cluster, and the API that scripts and random runs drive it with. The
 * checkers are always on: any method that advances time may throw a {@link Violation}.
 */
public final class Simulation {
  static final long TIMEOUT_NANOS = 60 * SECOND;

  /** How long a seed continues after a timeout has failed it, to tell a delay from a loss. */
  static final long EXTENDED_TIMEOUT_NANOS = 10 * TIMEOUT_NANOS;

  private final Scenario scenario;
  private final SimulationContext context;
  private final IdentityJob job;
  private final Infrastructure infrastructure;
  private final EventProducer producer;
  private final TaskMonitor monitor;
  private final SimulatedCluster cluster;
  private final PromiseCheckers checkers;
  private final ReadClient client;
  private final FaultInjector faults;
  private final String jobName;

  public Simulation(Scenario scenario, SimulationContext context) {
    this(scenario, context, "job", null, /* sharesInput= */ false);
  }

  private Simulation(
      Scenario scenario,
      SimulationContext context,
      String jobName,
      @Nullable Simulation first,
      boolean sharesInput) {
    this.jobName = jobName;
    JobShape shape = scenario.job();
    this.scenario = scenario;
    this.context = context;
    job =
        new IdentityJob(
            shape.viewCount(),
            shape.sinkCount(),
            shape.sumCount(),
            shape.hasAllAggregates(),
            shape.window());
    SimulatedKafka kafka =
        sharesInput
            ? requireNonNull(first).getKafka()
            : new SimulatedKafka(context, scenario.maxFetchOffsetCount(), this::handleResult);
    kafka.setResultListener(this::handleResult);
    for (int partition = kafka.getInputLogs().size();
        partition < shape.partitionCount();
        partition++) {
      kafka.addInputPartition(shape.startOffset());
    }
    infrastructure =
        new Infrastructure(
            context,
            first != null ? first.getNetwork() : new SimulatedNetwork(context),
            first != null
                ? first.getBucket()
                : new SimulatedBucket(context, scenario.storeLatencyNanos()),
            kafka);
    producer =
        sharesInput ? requireNonNull(first).producer : new EventProducer(context, kafka, job);
    monitor = new TaskMonitor(this, context);
    if (first == null) {
      cluster =
          new SimulatedCluster(infrastructure, scenario.cluster(), scenario.limits(), monitor);
    } else {
      cluster = first.cluster;
      cluster.getJobs().addJob(jobName, monitor, kafka);
    }
    if (sharesInput && requireNonNull(first).getPlan().source().readsAvro()) {
      job.useAvro(cluster.getRegistry());
    }
    if (first != null && first.getPlan().views().get(0).layout().canErase()) {
      job.permitErasures();
    }
    checkers =
        new PromiseCheckers(
            context, producer, job.getPlan().sinks(), cluster::updateMaxWallErrorMillis);
    client = new ReadClient(this, job);
    faults = new FaultInjector(cluster, monitor.getRegistry(), checkers, this::getTopology);
  }

  /** Returns a job of the same shape on this cluster, with its own Kafka, events and checkers. */
  Simulation createSecondJob() {
    return new Simulation(scenario, context, "second", this, /* sharesInput= */ false);
  }

  /**
   * Returns a job with this one's cluster, input and events, and with its own results and checkers.
   */
  Simulation createSuccessor(String name) {
    return new Simulation(scenario, context, name, this, /* sharesInput= */ true);
  }

  /** Makes the job read Avro. It must be called before the first event and the submission. */
  void useAvro() {
    cluster.getRegistry().registerSchemas(getPlan().source().columns(), getBucket());
    job.useAvro(cluster.getRegistry());
  }

  /** Gives the views a {@code delete_when}. It must be called before the submission. */
  void permitErasures() {
    job.permitErasures();
  }

  /** Starts all nodes, submits the job, and returns once the first worker knows of it. */
  public void submitJob() {
    submitJob(job.getPlan());
  }

  /** Submits {@code plan}, which may lack the job's last views and sinks. */
  void submitJob(JobPlan plan) {
    context.trace().recordEvent("simulation", scenario.toString());
    cluster.startMissingNodes();
    runUntil(
        "all nodes are ready",
        () ->
            cluster.listWorkers().stream().allMatch(WorkerProcess::isReady)
                && cluster.listCoordinators().stream().allMatch(CoordinatorProcess::isReady));
    Callback<JobTopology> callback =
        Callback.of(
            topology -> {},
            failure -> {
              throw new Violation(Simulation.class, "cannot submit the job: " + failure);
            });
    JobSubmission submission = createSubmission(plan);
    cluster
        .listCoordinators()
        .get(0)
        .callCoordinator(node -> node.getCommands().submitJob(submission, callback));
    startObserving();
  }

  /** Starts the monitor and the reads, once the first worker knows of the submitted job. */
  void startObserving() {
    runUntil("a worker knows the job", () -> monitor.findTopology() != null);
    monitor.startPolling();
    client.startReading();
  }

  public JobSubmission createSubmission(JobPlan plan) {
    JobSubmission submission = scenario.job().createSubmission(jobName, plan);
    List<SourceLayout.Range> ranges = getKafka().getInputLayout().listStoredRanges();
    if (ranges.isEmpty()) {
      return submission;
    }
    String names =
        ranges.stream()
            .map(range -> "events-" + range.topicIndex())
            .distinct()
            .collect(Collectors.joining(SourcePlan.TOPIC_SEPARATOR));
    return new JobSubmission(
        jobName,
        new JobPlan(
                plan.source().withTopic(plan.source().bootstrapServers(), names),
                plan.views(),
                plan.sinks())
            .withRankings(plan.rankings()),
        submission.parallelism(),
        submission.hotKeyPolicy(),
        new InputTopic(names, submission.input().startOffsets(), null, null, List.of(), ranges),
        submission.results());
  }

  IdentityJob getJob() {
    return job;
  }

  /** Returns all views and sinks, including those that have not been added yet. */
  public JobPlan getPlan() {
    return job.getPlan();
  }

  public void runFor(long durationNanos) {
    context.scheduler().runFor(durationNanos);
  }

  /** Runs until {@code condition} holds. It is a violation if that takes over a minute. */
  public void runUntil(String description, BooleanSupplier condition) {
    if (context.scheduler().runUntil(condition, TIMEOUT_NANOS)) {
      return;
    }
    Violation timeout =
        new Violation(Simulation.class, "timeout while waiting until " + description);
    context.violations().reportViolation(timeout);
    if (!context.scheduler().runUntil(condition, EXTENDED_TIMEOUT_NANOS)) {
      throw timeout;
    }
  }

  public void runUntilAllTasksRun() {
    for (TaskId task : getTopology().listTasks()) {
      runUntil(
          getTopology().getTaskName(task) + " runs",
          () -> getTasks().isRunning(task) || getTopology().isDropped(task));
    }
  }

  /**
   * Runs until all tasks run, every acknowledged event is in reads and result topics, the rejected
   * counts are exact and {@code complete_through} is current. Nothing may be produced meanwhile.
   *
   * @return false if a task has instead stopped for a cause that a fault permits
   */
  public boolean runUntilConverged() {
    context.violations().runCheck(() -> MemoryChecker.checkWorkers(cluster));
    return new Convergence(this).runUntilConverged();
  }

  private void handleResult(int sink, int partition, byte[] key, byte[] value) {
    KeyHistory history =
        producer.getKey(job.getPlan().sinks().get(sink).view(), new String(key, UTF_8));
    DecodedRow row = value.length == 0 ? DecodedRow.ERASED : job.decodeJson(value);
    checkers.checkObservation(new Observation.Result(history, sink, partition, row));
    if (value.length > 0) {
      AppendedOutputs.checkJson(getTopology(), history, row, value);
    }
  }

  public JobTopology getTopology() {
    return requireNonNull(monitor.findTopology(), "the job was not submitted");
  }

  public SimulationContext getContext() {
    return context;
  }

  public SimulatedCluster getCluster() {
    return cluster;
  }

  public SimulatedNetwork getNetwork() {
    return infrastructure.network();
  }

  public SimulatedBucket getBucket() {
    return infrastructure.bucket();
  }

  public SimulatedKafka getKafka() {
    return infrastructure.kafka();
  }

  public EventProducer getProducer() {
    return producer;
  }

  public ReadClient getClient() {
    return client;
  }

  public FaultInjector getFaults() {
    return faults;
  }

  public TaskMonitor getMonitor() {
    return monitor;
  }

  public TaskRegistry getTasks() {
    return monitor.getRegistry();
  }

  public PromiseCheckers getCheckers() {
    return checkers;
  }
}
