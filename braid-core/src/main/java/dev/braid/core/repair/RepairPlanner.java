package dev.braid.core.repair;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.Diagnosis.Kind;
import dev.braid.base.runtime.LogPosition;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.ResultLoss;
import dev.braid.core.job.ResultTopic;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Derives a {@link RepairPlan} from the diagnoses of failed tasks. See journal/repair.md. */
public final class RepairPlanner {
  /** Receivers with the same sources and the same kind of loss share their gaps. */
  private record ReceiverGroup(TaskKind taskKind, int view, Kind cause, int partition) {}

  private static final int ALL_PARTITIONS = -1;

  private final JobTopology job;
  private final TopicSnapshot topics;
  private final long wallMillis;
  private final List<AcceptedGap> gaps;
  private final Map<Integer, Integer> rebuildCounts;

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
   */
  public static RepairPlan planRepair(
      JobTopology job, List<TaskReport> reports, TopicSnapshot topics, long wallMillis) {
    List<TaskReport> failures =
        reports.stream().filter(report -> report.state() == TaskState.FAILED).toList();
    RepairPlanner planner = new RepairPlanner(job, topics, wallMillis);
    listResultLosses(job, reports).forEach(planner::acceptResultLoss);
    return new RepairPlan(job, planner.repairJob(failures), failures);
  }

  /** Returns the losses in {@code reports} that the operator has yet to accept. */
  public static List<ResultLoss> listResultLosses(JobTopology job, List<TaskReport> reports) {
    return job.repairs()
        .listUnacceptedLosses(
            reports.stream()
                .flatMap(report -> report.resultLosses().stream())
                .filter(loss -> loss.sink() < job.results().size()));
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

  private JobTopology repairJob(List<TaskReport> failures) {
    checkInputTopic(failures);
    Map<ReceiverGroup, List<TaskReport>> receivers = new LinkedHashMap<>();
    for (TaskReport failure : failures) {
      TaskId task = failure.task();
      Diagnosis diagnosis = failure.diagnosis();
      if (diagnosis.kind() == Kind.STATE_LOST) {
        rebuildCounts.merge(task.pack(), 1, Integer::sum);
      } else if (diagnosis.kind() == Kind.STATE_OUTDATED
          || diagnosis.kind() == Kind.STATE_PRECEDES_GAP
          || diagnosis.kind() == Kind.SPLIT_EVENTS_LOST) {
        rebuildCounts.putIfAbsent(task.pack(), 0);
      }
      if (task.kind() == TaskKind.SOURCE) {
        repairSource(task, diagnosis);
      } else if (task.kind() != TaskKind.SINK) {
        int partition =
            diagnosis.kind() == Kind.UNREADABLE ? diagnosis.partition() : ALL_PARTITIONS;
        receivers
            .computeIfAbsent(
                new ReceiverGroup(task.kind(), task.stage(), diagnosis.kind(), partition),
                group -> new ArrayList<>())
            .add(failure);
      } else if (diagnosis.kind() == Kind.DIVERGED) {
        int group = job.findGroup(job.plan().sinks().get(task.stage()).view());
        gaps.add(
            AcceptedGap.ofReceivers(
                TaskId.ofSource(group, 0), List.of(task), 0, 0, Kind.DIVERGED, wallMillis));
      }
    }
    receivers.forEach(this::repairReceivers);
    gaps.addAll(ReplayLosses.listLosses(job, failures, gaps, wallMillis));
    gaps.addAll(ExpiryLosses.listLosses(job, failures, gaps, wallMillis));
    if (gaps.size() > job.repairs().gaps().size()) {
      int lastIndex = gaps.size() - 1;
      gaps.set(lastIndex, gaps.get(lastIndex).withInputLeaderEpochs(topics.leaderEpochs()));
    }
    List<ResultTopic> results = replaceResultTopics();
    return job.withRepairs(
        topics.inputTopicId(),
        results,
        new Repairs(List.copyOf(gaps), Collections.unmodifiableMap(rebuildCounts)));
  }

  private boolean isInputRecreated() {
    return !topics.inputTopicId().equals(job.input().topicId());
  }

  private void checkInputTopic(List<TaskReport> failures) {
    String topic = job.plan().source().topic();
    if (topics.endOffsets().size() < job.countSources()) {
      throw new IllegalArgumentException(
          "input topic '%s' has %d partitions, but the job needs at least %d"
              .formatted(topic, topics.endOffsets().size(), job.countSources()));
    }
    Set<TaskId> failedTasks = failures.stream().map(TaskReport::task).collect(Collectors.toSet());
    for (TaskId task : job.listTasks()) {
      if (isInputRecreated() && task.kind() == TaskKind.SOURCE && !failedTasks.contains(task)) {
        throw new IllegalArgumentException(
            "input topic '%s' was recreated, but %s has not stopped yet; try again in a few seconds"
                .formatted(topic, job.getTaskName(task)));
      }
    }
  }

  private void repairSource(TaskId source, Diagnosis diagnosis) {
    long jobStartOffset = getJobStartOffset(source);
    if (isInputRecreated()) {
      beginGeneration(source, Diagnosis.ofKind(Kind.TOPIC_CHANGED), 0, 0);
      return;
    }
    long sentOffset = Math.min(diagnosis.sentOffset(), getEndOffset(source));
    switch (diagnosis.kind()) {
      case STATE_LOST -> {
        if (getRetainedOffset(source) > jobStartOffset) {
          omitRange(source, diagnosis, jobStartOffset, getRetainedOffset(source), sentOffset);
        }
      }
      case DELETED ->
          omitRange(
              source,
              diagnosis,
              diagnosis.fromOffset(),
              Math.max(diagnosis.toOffset(), getRetainedOffset(source)),
              sentOffset);
      case UNREADABLE ->
          omitRange(
              source,
              diagnosis,
              diagnosis.fromOffset(),
              Math.max(
                  diagnosis.fromOffset(), Math.min(diagnosis.toOffset(), getEndOffset(source))),
              sentOffset);
      case TRUNCATED -> {
        long kafkaOffset = JobOffsets.toKafkaOffset(diagnosis.toOffset());
        beginGeneration(source, diagnosis, getGaps(source).findJobOffset(kafkaOffset), kafkaOffset);
      }
      case DIVERGED ->
          beginGeneration(
              source, diagnosis, 0, findFirstUnreadOffset(source, diagnosis, sentOffset));
      case EXTERNAL,
          TOPIC_CHANGED,
          TOPIC_IN_USE,
          FUNCTION_FAILED,
          STATE_OUTDATED,
          EXPIRY_LOST,
          SPLIT_EVENTS_LOST,
          STATE_PRECEDES_GAP,
          EXPIRED_ROWS_LOST -> {}
    }
  }

  /** Returns a Kafka offset after all that any generation has read, since its log may be back. */
  private long findFirstUnreadOffset(TaskId source, Diagnosis diagnosis, long sentOffset) {
    if (diagnosis.toOffset() == AcceptedGap.UNKNOWN_READ_OFFSET) {
      // A lost log is back, and the job may have counted any of its records.
      return topics.endOffsets().get(source.index());
    }
    long readOffset =
        getGaps(source).listTruncations().stream()
            .mapToLong(gap -> gap.findLastRead().orElseThrow().offset())
            .filter(offset -> offset != AcceptedGap.UNKNOWN_READ_OFFSET)
            .reduce(JobOffsets.toKafkaOffset(sentOffset), Math::max);
    return Math.min(readOffset, topics.endOffsets().get(source.index()));
  }

  /** Records after the range are uncounted too, if they may have been sent with a lost hot set. */
  private void omitRange(
      TaskId source, Diagnosis cause, long fromOffset, long readOffset, long sentOffset) {
    long derivableOffset = job.hotKeyPolicy().findFirstDerivableOffset(readOffset);
    long toOffset = Math.max(readOffset, Math.min(derivableOffset, sentOffset));
    addSourceGap(source, cause, fromOffset, readOffset, toOffset);
  }

  /** Omits all offsets from {@code fromOffset} on, and continues at Kafka's {@code kafkaOffset}. */
  private void beginGeneration(TaskId source, Diagnosis cause, long fromOffset, long kafkaOffset) {
    long toOffset = JobOffsets.fromKafkaOffset(getGaps(source).getGeneration() + 1, kafkaOffset);
    addSourceGap(source, cause, fromOffset, toOffset, toOffset);
  }

  private void addSourceGap(
      TaskId source, Diagnosis cause, long fromOffset, long readOffset, long toOffset) {

    int endLeaderEpoch = topics.leaderEpochs().get(source.index());
    // Records of the current leader epoch are not among the lost ones.
    LogPosition lastRead =
        cause.kind() == Kind.TRUNCATED || cause.kind() == Kind.DIVERGED
            ? new LogPosition(
                cause.isLastReadExact()
                    ? cause.lastRead().offset()
                    : AcceptedGap.UNKNOWN_READ_OFFSET,
                Math.min(cause.lastRead().leaderEpoch(), endLeaderEpoch - 1))
            : null;
    Integer leaderEpoch =
        cause.leaderEpoch() < 0 || cause.kind() == Kind.DIVERGED ? null : cause.leaderEpoch();
    // A new generation that starts at a known truncation is checked through leaderEpoch.
    boolean needsEndCheck =
        JobOffsets.getGeneration(toOffset) == getGaps(source).getGeneration()
            || (leaderEpoch == null && JobOffsets.toKafkaOffset(toOffset) > 0);
    gaps.add(
        new AcceptedGap(
            source,
            List.of(),
            fromOffset,
            readOffset,
            toOffset,
            cause.kind(),
            wallMillis,
            leaderEpoch,
            needsEndCheck && endLeaderEpoch >= 0 ? endLeaderEpoch : null,
            null,
            lastRead));
  }

  /** A receiver reports only its first loss, so this covers all partitions that may have one. */
  private void repairReceivers(ReceiverGroup group, List<TaskReport> failures) {
    List<TaskId> tasks = failures.stream().map(TaskReport::task).toList();
    List<TaskId> sources =
        IntStream.range(0, job.countSources())
            .mapToObj(partition -> TaskId.ofSource(job.findGroup(group.view()), partition))
            .toList();
    boolean hasFailedReplay =
        failures.stream()
            .map(TaskReport::diagnosis)
            .anyMatch(loss -> loss.toOffset() > loss.fromOffset());
    boolean isReset =
        group.cause() == Kind.STATE_LOST
            && group.taskKind() == TaskKind.PARTIAL
            && (hasFailedReplay
                || sources.stream()
                    .anyMatch(source -> findLossEnd(source) > getJobStartOffset(source)));
    for (TaskId source : sources) {
      long fromOffset = getJobStartOffset(source);
      long toOffset =
          switch (group.cause()) {
            case STATE_LOST -> isReset ? getEndOffset(source) : findLossEnd(source);
            case DELETED -> findDeletionEnd(source);
            default -> 0;
          };
      List<Diagnosis> reported =
          failures.stream()
              .map(TaskReport::diagnosis)
              .filter(loss -> loss.partition() == source.index())
              .toList();
      if (group.cause() == Kind.DELETED || group.cause() == Kind.UNREADABLE) {
        toOffset = reported.stream().map(Diagnosis::toOffset).reduce(toOffset, Math::max);
        if (reported.size() == failures.size()) {
          fromOffset = reported.stream().mapToLong(Diagnosis::fromOffset).min().orElseThrow();
        }
      }
      if (toOffset > fromOffset || isReset) {
        gaps.add(
            AcceptedGap.ofReceivers(
                source, tasks, fromOffset, toOffset, group.cause(), wallMillis));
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

  /** Returns the end of all that a replay from the job's start would lack. */
  private long findLossEnd(TaskId source) {
    return gaps.stream()
        .filter(gap -> gap.source().equals(source) && gap.tasks().isEmpty())
        .map(AcceptedGap::toOffset)
        .reduce(findDeletionEnd(source), Math::max);
  }

  /** Returns the end of the deleted records and of those whose hot sets derive from them, or 0. */
  private long findDeletionEnd(TaskId source) {
    long retainedOffset = getRetainedOffset(source);
    return retainedOffset <= getJobStartOffset(source)
        ? 0
        : Math.min(
            job.hotKeyPolicy().findFirstDerivableOffset(retainedOffset), getEndOffset(source));
  }

  private long getJobStartOffset(TaskId source) {
    return job.getGroup(source.stage()).startOffsets().get(source.index());
  }

  private long getRetainedOffset(TaskId source) {
    return isInputRecreated()
        ? 0
        : getGaps(source).findJobOffset(topics.startOffsets().get(source.index()));
  }

  private long getEndOffset(TaskId source) {
    long generation = getGaps(source).getGeneration();
    return isInputRecreated()
        ? JobOffsets.fromKafkaOffset(generation + 1, 0)
        : JobOffsets.fromKafkaOffset(generation, topics.endOffsets().get(source.index()));
  }

  /** Returns the source's gaps from before this repair. */
  private PartitionGaps getGaps(TaskId source) {
    return new PartitionGaps(job.selectGroup(source.stage()), source.index());
  }
}
