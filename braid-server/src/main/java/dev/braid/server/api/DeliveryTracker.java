package dev.braid.server.api;

import dev.braid.core.coordinator.ClusterStatus;
import dev.braid.core.coordinator.JobStatus;
import dev.braid.core.coordinator.TaskStatus;
import dev.braid.core.job.DeliveryProblem;
import dev.braid.core.job.DeliveryProblem.Cause;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.placement.JobDefinition;
import dev.braid.server.api.Delivery.Problem;
import dev.braid.server.metrics.SampleSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Derives each job's {@link Delivery} from its tasks' statistics. It keeps the newest for the job
 * list and the metrics, which ask no worker. The overview's sampler refreshes it. It is
 * thread-safe.
 */
public final class DeliveryTracker {
  private record Entry(Delivery delivery, Map<TaskId, TaskStatistics> affectedTasks) {}

  /** What is derived from a job's successive statistics. Its own lock guards it. */
  private record Trends(InputRateMeter inputRate, StalenessMonitor staleness) {}

  private static final int MAX_LOSSES_IN_MESSAGE = 8;
  private static final Entry NO_ENTRY = new Entry(Delivery.UNKNOWN, Map.of());

  private final Function<ResultTopic, Optional<String>> rowLosses;
  private final Map<Integer, Entry> entriesByJobId = new ConcurrentHashMap<>();
  private final Map<Integer, Trends> trendsByJobId = new ConcurrentHashMap<>();
  private final InputJobMonitor inputJobs = new InputJobMonitor();

  /** {@code rowLosses} explains why Kafka deletes a topic's current rows, if it does. */
  public DeliveryTracker(Function<ResultTopic, Optional<String>> rowLosses) {
    this.rowLosses = rowLosses;
  }

  /** Adds the metrics of {@code jobs}, which are all jobs of the cluster. */
  public void addSamples(List<JobStatus> jobs, SampleSet samples) {
    for (JobStatus job : jobs) {
      if (Delivery.isExpectedIn(job.state())) {
        addJobSamples(job.topology().name(), getDelivery(job), samples);
      }
    }
  }

  Delivery getDelivery(JobStatus job) {
    return entriesByJobId.getOrDefault(job.topology().id(), NO_ENTRY).delivery();
  }

  /** {@code jobs} are all jobs of the cluster. */
  void recordJobs(List<JobDefinition> jobs) {
    inputJobs.recordJobs(jobs);
  }

  void retainJobs(Set<Integer> jobIds) {
    entriesByJobId.keySet().retainAll(jobIds);
    trendsByJobId.keySet().retainAll(jobIds);
  }

  Delivery updateDelivery(
      JobSnapshot job, JobStatistics statistics, ClusterStatus cluster, long wallMillis) {
    Map<TaskId, TaskStatistics> affectedTasks = findAffectedTasks(job, statistics);
    Map<Cause, Problem> problems =
        groupProblems(
            job.getTopology(), affectedTasks.values(), problem -> !problem.isBackupProblem());
    // It explains no delay of results, so it must hide no other problem.
    Problem expiryStall = problems.remove(Cause.EXPIRY_STALLED);
    if (!cluster.isStoreReachable() && job.status().state() != JobStatus.State.CANCELLED) {
      addOwnProblem(
          problems,
          Cause.STORE_STALLED,
          "The coordinator gets no answer from the object store, so no task can recover");
    }
    // A failure of the whole store explains those of the backups, even if they began earlier.
    groupProblems(job.getTopology(), affectedTasks.values(), DeliveryProblem::isBackupProblem)
        .forEach(problems::putIfAbsent);
    if (job.status().state() != JobStatus.State.RUNNING
        && job.status().state() != JobStatus.State.CANCELLED) {
      job.takeoverWait()
          .ifPresent(message -> addOwnProblem(problems, Cause.TAKEOVER_BLOCKED, message));
    }
    if (!problems.keySet().stream().allMatch(Cause::isSymptom)) {
      problems.keySet().removeIf(Cause::isSymptom);
    } else if (job.status().state() != JobStatus.State.RUNNING) {
      // A large job nearly always recovers some task, which does not explain a stalled sink.
      problems.keySet().retainAll(areSinksPublishing(job) ? Set.of(Cause.SINK_STALLED) : Set.of());
    }
    for (ResultTopic topic : job.getTopology().listActiveResults()) {
      rowLosses
          .apply(topic)
          .ifPresent(loss -> addOwnProblem(problems, Cause.RESULT_TOPIC_DELETES_ROWS, loss));
    }
    if (!job.resultLosses().isEmpty()) {
      addOwnProblem(problems, Cause.EXPIRED_ROWS_LOST, describeResultLosses(job));
    }
    List<SinkLag> sinks = SinkLag.describeSinks(job, statistics, wallMillis);
    Trends trends =
        trendsByJobId.computeIfAbsent(
            job.getTopology().id(), id -> new Trends(new InputRateMeter(), new StalenessMonitor()));
    Long recordsPerSecond;
    synchronized (trends) {
      recordsPerSecond = trends.inputRate().measureRate(wallMillis, statistics);
      if (job.status().state() == JobStatus.State.RUNNING && problems.isEmpty()) {
        trends
            .staleness()
            .checkStaleness(job, statistics, sinks, wallMillis)
            .ifPresent(
                staleness ->
                    addOwnProblem(problems, Cause.FALLING_BEHIND, appendLoad(staleness, cluster)));
      } else {
        trends.staleness().resetStaleness();
      }
    }
    inputJobs.recordSinkLags(job.getTopology(), sinks, wallMillis);
    if (Delivery.isExpectedIn(job.status().state())) {
      inputJobs
          .findDelayedInput(job.getTopology())
          .ifPresent(delay -> addOwnProblem(problems, Cause.INPUT_JOB_BEHIND, delay));
    }
    if (expiryStall != null) {
      problems.put(Cause.EXPIRY_STALLED, expiryStall);
    }
    Delivery delivery = new Delivery(List.copyOf(problems.values()), sinks, recordsPerSecond);
    entriesByJobId.put(job.getTopology().id(), new Entry(delivery, affectedTasks));
    return delivery;
  }

  private static boolean areSinksPublishing(JobSnapshot job) {
    return job.tasks().stream()
        .filter(task -> task.task().kind() == TaskKind.SINK)
        .map(TaskStatus::state)
        .allMatch(state -> state != null && state.isPublishing());
  }

  /** A task without statistics keeps the problems of its last ones. */
  private Map<TaskId, TaskStatistics> findAffectedTasks(JobSnapshot job, JobStatistics statistics) {
    Map<TaskId, TaskStatistics> previous =
        entriesByJobId.getOrDefault(job.getTopology().id(), NO_ENTRY).affectedTasks();
    Map<TaskId, TaskStatistics> affectedTasks = new HashMap<>();
    for (TaskStatus task : job.tasks()) {
      statistics
          .findTask(task.task())
          .or(
              () ->
                  Optional.ofNullable(previous.get(task.task()))
                      .filter(
                          last ->
                              last.epoch() == task.epoch()
                                  && Delivery.isExpectedIn(job.status().state())))
          .filter(reported -> !reported.problems().isEmpty())
          .ifPresent(reported -> affectedTasks.put(task.task(), reported));
    }
    return affectedTasks;
  }

  private static Map<Cause, Problem> groupProblems(
      JobTopology job, Iterable<TaskStatistics> tasks, Predicate<DeliveryProblem> isIncluded) {
    Map<Cause, Problem> problems = new EnumMap<>(Cause.class);
    for (TaskStatistics task : tasks) {
      for (DeliveryProblem problem : task.problems().stream().filter(isIncluded).toList()) {
        problems.merge(
            problem.cause(),
            new Problem(
                Labels.formatEnum(problem.cause()),
                job.getTaskName(task.task()),
                1,
                problem.durationMillis(),
                problem.message()),
            DeliveryTracker::mergeProblems);
      }
    }
    return problems;
  }

  private static String appendLoad(String message, ClusterStatus cluster) {
    LoadSummary load = LoadSummary.summarizeWorkers(cluster.workers());
    return load == null ? message : message + " " + load.message();
  }

  private static String describeResultLosses(JobSnapshot job) {
    return "Kafka has lost committed records, which may include %s%s. Such rows cannot be written again. To accept that, run `braid repair %s --accept-loss`"
        .formatted(
            job.resultLosses().stream()
                .limit(MAX_LOSSES_IN_MESSAGE)
                .map(loss -> loss.describeRows(job.getTopology()))
                .collect(Collectors.joining("; ")),
            job.resultLosses().size() > MAX_LOSSES_IN_MESSAGE ? "; and more" : "",
            job.getTopology().name());
  }

  private static Problem mergeProblems(Problem first, Problem second) {
    Problem longest =
        Objects.requireNonNull(first.durationMs()) >= Objects.requireNonNull(second.durationMs())
            ? first
            : second;
    return new Problem(
        longest.cause(),
        longest.task(),
        first.taskCount() + second.taskCount(),
        longest.durationMs(),
        longest.message());
  }

  private static void addOwnProblem(Map<Cause, Problem> problems, Cause cause, String message) {
    problems.putIfAbsent(cause, new Problem(Labels.formatEnum(cause), null, 0, null, message));
  }

  private static void addJobSamples(String jobName, Delivery delivery, SampleSet samples) {
    for (Cause cause : Cause.values()) {
      String label = Labels.formatEnum(cause);
      samples.addGauge(
          "job_problem",
          "Whether the job has a problem of this cause.",
          delivery.problems().stream().filter(problem -> problem.cause().equals(label)).count(),
          "job_name",
          jobName,
          "cause",
          label);
    }
    for (SinkLag sink : delivery.sinks()) {
      Long lagMillis = sink.minimumLagMs();
      if (lagMillis != null) {
        samples.addGauge(
            "sink_lag_millis",
            "How far the sink's result topic is behind.",
            lagMillis,
            "job_name",
            jobName,
            "sink",
            sink.sink(),
            "topic",
            sink.topic());
      }
    }
  }
}
