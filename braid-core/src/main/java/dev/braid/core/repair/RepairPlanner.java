package dev.braid.core.repair;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.InputLoss;
import dev.braid.core.job.JobOrigin;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.routing.KeyRouter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives a {@link RepairPlan} from the diagnoses of failed tasks. See journal/repair.md. */
public final class RepairPlanner {
  private final JobTopology job;
  private final TopicSnapshot topics;
  private final long wallMillis;
  private final List<AcceptedGap> gaps;
  private final Map<Integer, Integer> rebuildCounts;
  private final List<TaskId> rebuiltTasks = new ArrayList<>();

  private RepairPlanner(JobTopology job, TopicSnapshot topics, long wallMillis) {
    this.job = job;
    this.topics = topics;
    this.wallMillis = wallMillis;
    this.gaps = new ArrayList<>(job.repairs().gaps());
    this.rebuildCounts = new TreeMap<>(job.repairs().rebuildCounts());
  }

  /** Returns the indexes of the sinks that need a new topic. */
  public static List<Integer> listSinksWithoutTopic(List<TaskReport> failures) {
    return failures.stream()
        .filter(
            failure ->
                failure.task().kind() == TaskKind.SINK
                    && failure.diagnosis().kind() == Kind.TOPIC_CHANGED)
        .map(failure -> failure.task().stage())
        .distinct()
        .toList();
  }

  /**
   * Plans the repair of the failures and the result losses in {@code reports}.
   *
   * @throws IllegalArgumentException if the job cannot continue with a recreated input topic yet
   * @throws RepairRefusedException if a failed task could continue only with lower rows
   */
  public static RepairPlan planRepair(
      JobTopology job,
      List<TaskReport> reports,
      TopicSnapshot topics,
      ResumeOffsets resumeOffsets,
      long wallMillis) {
    List<TaskReport> failures =
        reports.stream().filter(report -> report.state() == TaskState.FAILED).toList();
    RepairPlanner planner = new RepairPlanner(job, topics.arrangeFor(job), wallMillis);
    listResultLosses(job, reports).forEach(planner::acceptResultLoss);
    return new RepairPlan(
        job,
        RuleSwitches.reopenSkippedSwitches(planner.repairJob(failures, resumeOffsets), wallMillis),
        failures);
  }

  /** Returns whether a source in {@code reports} has lost input, and cannot be skipped yet. */
  public static boolean hasUnsavedHead(List<TaskReport> reports) {
    return reports.stream()
        .anyMatch(
            report ->
                isHaltedSource(report)
                    && report.diagnosis().headStatus() != Diagnosis.HeadStatus.SAVED);
  }

  /** Returns the losses in {@code reports} that the operator has yet to accept. */
  public static List<ResultLoss> listResultLosses(JobTopology job, List<TaskReport> reports) {
    return job.repairs()
        .listUnacceptedLosses(
            reports.stream()
                .flatMap(report -> report.resultLosses().stream())
                .filter(loss -> job.plan().listActiveSinks().contains(loss.sink())));
  }

  private void acceptResultLoss(ResultLoss loss) {
    int group = job.findGroup(job.plan().sinks().get(loss.sink()).view());
    int taskIndex = loss.partition() % job.results().get(loss.sink()).taskCount();
    gaps.add(
        new AcceptedGap(
            TaskId.ofSource(group, 0),
            List.of(new TaskId(TaskKind.SINK, loss.sink(), taskIndex)),
            0,
            0,
            0,
            Kind.EXPIRED_ROWS_LOST,
            wallMillis,
            null,
            null,
            loss,
            null));
  }

  private JobTopology repairJob(List<TaskReport> failures, ResumeOffsets resumeOffsets) {
    checkInputTopic(failures, resumeOffsets);
    List<Long> newTopicOffsets =
        isInputRecreated()
            ? resumeOffsets.resolveOffsets(job, topics, this::isTopicRecreated)
            : List.of();
    for (TaskReport failure : failures) {
      TaskId task = failure.task();
      if (readsRecreatedTopic(task)) {
        gaps.add(
            new SkipPlanner(job, failure, topics, wallMillis)
                .planNewTopic(newTopicOffsets.get(task.index())));
      } else if (isHaltedSource(failure) && failure.diagnosis().kind() != Kind.TOPIC_CHANGED) {
        gaps.add(new SkipPlanner(job, failure, topics, wallMillis).planSkip());
      }
    }
    failures.stream().filter(failure -> !isHaltedSource(failure)).forEach(this::repairTask);

    List<ResultTopic> results = replaceResultTopics();
    return job.withoutBases(rebuiltTasks)
        .withRepairs(
            topics.inputTopicId(),
            results,
            new Repairs(List.copyOf(gaps), Collections.unmodifiableMap(rebuildCounts)));
  }

  private static boolean isHaltedSource(TaskReport failure) {
    return failure.task().kind() == TaskKind.SOURCE
        && InputLoss.isInputLoss(failure.task(), failure.diagnosis());
  }

  private void repairTask(TaskReport failure) {
    TaskId task = failure.task();
    switch (failure.diagnosis().kind()) {
      case STATE_LOST, STATE_OUTDATED -> {
        checkRebuildIsExact(task, failure.diagnosis());
        rebuildCounts.merge(task.pack(), 1, Integer::sum);
        rebuiltTasks.add(task);
      }
      case DELETED, UNREADABLE, TRUNCATED, DIVERGED, STATE_PRECEDES_GAP, SPLIT_EVENTS_LOST ->
          throw new RepairRefusedException(
              job,
              task,
              task.kind() == TaskKind.SINK
                  ? "its result topic has events that Kafka has lost"
                  : "Kafka cannot supply all records after its saved state");
      case EXPIRY_LOST -> throw createExpiryRefusal(task);
      case EXTERNAL,
          TOPIC_CHANGED,
          TOPIC_IN_USE,
          FUNCTION_FAILED,
          EXPIRED_ROWS_LOST,
          EXPIRY_UNKNOWN -> {}
    }
  }

  /** A source holds no rows. If its rebuild lacks records, it stops again and needs a skip. */
  private void checkRebuildIsExact(TaskId task, Diagnosis diagnosis) {
    if (task.kind() != TaskKind.AGGREGATE && task.kind() != TaskKind.PARTIAL) {
      return;
    }
    // With an earlier release's acceptance, the rebuilt owner would not stop at an inexact count.
    if ((task.kind() == TaskKind.AGGREGATE && job.repairs().permitsExpiryLoss(task))
        || new KeyRouter(job).mayHaveSplitExpiry(task)) {
      throw createExpiryRefusal(task);
    }
    JobOrigin origin = job.origin();
    if (origin != null
        && task.kind() == TaskKind.AGGREGATE
        && origin.importedViews().contains(task.stage())) {
      throw new RepairRefusedException(
          job, task, "its state is lost, and Kafka cannot supply its imported rows");
    }
    // A loss without a gap, such as a divergence, may have left events in the base that Kafka
    // lacks.
    boolean hasLossAtStart = origin != null && job.hasBase(task) && !origin.losses().isEmpty();
    int group = job.findGroup(task.stage());
    List<TaskId> contributors = new ArrayList<>(List.of(task));
    if (task.kind() == TaskKind.AGGREGATE) {
      contributors.addAll(new KeyRouter(job).listCandidates(task));
    }
    List<Long> startOffsets = job.getGroup(group).startOffsets();
    if (hasLossAtStart
        || diagnosis.toOffset() > diagnosis.fromOffset()
        || gaps.stream().anyMatch(gap -> gap.affectsAnyTask(group, contributors))
        || IntStream.range(0, startOffsets.size())
            .anyMatch(
                partition -> topics.startOffsets().get(partition) > startOffsets.get(partition))) {
      throw new RepairRefusedException(
          job, task, "its state is lost, and Kafka no longer has all records of the job");
    }
  }

  private RepairRefusedException createExpiryRefusal(TaskId task) {
    return new RepairRefusedException(
        job,
        task,
        "its state is lost, and a replay cannot tell which windows and events had expired");
  }

  private boolean isInputRecreated() {
    return !topics.inputTopicId().equals(job.input().topicId());
  }

  private boolean isTopicRecreated(int topicIndex) {
    return job.input().isReplaced(topicIndex, topics.inputTopicId());
  }

  private boolean readsRecreatedTopic(TaskId task) {
    return task.kind() == TaskKind.SOURCE
        && isTopicRecreated(job.locateSource(task.index()).topicIndex());
  }

  private void checkInputTopic(List<TaskReport> failures, ResumeOffsets resumeOffsets) {
    if (resumeOffsets.isStated() && !isInputRecreated()) {
      throw new IllegalArgumentException(
          "--resume-from applies only to a recreated input topic, but the job still has the %s that it has read"
              .formatted(job.plan().source().describeTopics()));
    }
    Set<TaskId> failedTasks = failures.stream().map(TaskReport::task).collect(Collectors.toSet());
    for (TaskId task : job.listTasks()) {
      if (readsRecreatedTopic(task) && !failedTasks.contains(task)) {
        throw new IllegalArgumentException(
            "input topic '%s' was recreated, but %s has not stopped yet; try again in a few seconds"
                .formatted(job.getInputTopicName(task.index()), job.getTaskName(task)));
      }
    }
  }

  private List<ResultTopic> replaceResultTopics() {
    List<ResultTopic> results = new ArrayList<>(job.results());
    topics
        .newResultTopicIds()
        .forEach(
            (sink, topicId) -> {
              ResultTopic deleted = results.get(sink);
              if (topicId.equals(deleted.topicId())) {
                return;
              }
              results.set(
                  sink,
                  new ResultTopic(topicId, deleted.startOffsets(), deleted.taskCount())
                      .withClusterId(deleted.clusterId())
                      .withTransactionalIdSuffix(deleted.transactionalIdSuffix()));
              for (int index = 0; index < deleted.taskCount(); index++) {
                rebuildCounts.merge(new TaskId(TaskKind.SINK, sink, index).pack(), 1, Integer::sum);
              }
            });
    return List.copyOf(results);
  }
}
