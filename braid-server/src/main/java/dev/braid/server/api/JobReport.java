package dev.braid.server.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.braid.connectors.kafka.TopicAdministrator;
import dev.braid.core.coordinator.Recovery;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskKind;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.record.KeyCodec;
import dev.braid.server.api.RejectionLedger.DistinctCount;
import dev.braid.server.api.RejectionLedger.PartitionRejections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reply of {@code GET /v1/jobs/{job}}. docs/http.md defines the fields. */
record JobReport(
    String name,
    String instance,
    int resumeCount,
    String state,
    List<Delivery.Problem> problems,
    List<String> views,
    List<ViewStart> viewStarts,
    String consumerGroup,
    List<FinalOffsetReport> finalOffsets,
    int parallelism,
    @Nullable RescaleReport rescale,
    List<DropReport> drops,
    List<AppendReport> appendedAggregates,
    int taskCount,
    int runningTaskCount,
    long statisticsAgeMs,
    @Nullable Long lagOffsets,
    @Nullable String completeThrough,
    List<SinkLag> sinks,
    @Nullable Long recordsRead,
    @Nullable Long recordsPerSecond,
    @Nullable Long rejectedCount,
    long rejectedCountLowerBound,
    boolean rejectedCountIsCurrent,
    List<Rejection> rejectedRecords,
    List<ViewRejections> viewRejections,
    @Nullable Long unmatchedCount,
    long unmatchedCountLowerBound,
    @Nullable Long expiredCount,
    List<ViewExpiry> expiry,
    List<AddedViews> addedViews,
    List<HotKey> hotKeys,
    List<RuleSwitchReport> ruleSwitches,
    List<RecoveryReport> recoveries,
    List<Failure> failures,
    List<GapReport> acceptedGaps,
    @Nullable OriginReport origin) {
  private static final int MAX_LIST_LENGTH = 1_000;

  /** {@code key} is the text of the one grouping column, or a list of the texts of several. */
  record Rejection(
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String topic,
      int partition,
      long offset,
      String reason) {}

  record HotKey(String view, @Nullable Object key) {}

  /** Views that one update has added, and the counts of their own source tasks. */
  record AddedViews(
      List<String> views,
      @Nullable Long lagOffsets,
      long rejectedCount,
      List<Rejection> rejectedRecords,
      long unmatchedCount) {}

  record Failure(String task, @Nullable String cause) {}

  record RecoveryReport(
      String cause,
      String worker,
      List<String> tasks,
      String startedAt,
      @Nullable Long placedAfterMs,
      @Nullable Long fencedAfterMs,
      @Nullable Long restoredAfterMs,
      @Nullable Long runningAfterMs,
      @Nullable Long committedAfterMs,
      boolean hasExactTimes) {}

  static JobReport describeJob(
      JobSnapshot snapshot,
      JobStatistics statistics,
      List<PartitionRejections> allRejections,
      Delivery delivery) {
    JobTopology job = snapshot.getTopology();
    List<PartitionRejections> rejections = RejectionLedger.selectActiveEntries(job, allRejections);
    List<ViewExpiry> expiry = ViewExpiry.describeViews(job, statistics);
    DistinctCount rejected = RejectionLedger.countRejectedRecords(rejections);
    DistinctCount unmatched = RejectionLedger.countUnmatchedRecords(rejections);
    return new JobReport(
        job.name(),
        job.uniqueName(),
        snapshot.status().resumeCount(),
        delivery.formatState(snapshot.status().state()),
        delivery.problems(),
        Labels.listViewNames(job),
        ViewStart.describeViews(job),
        TopicAdministrator.formatGroupId(job),
        FinalOffsetReport.describeOffsets(job, snapshot.status().finalOffsets()),
        job.parallelism().aggregateCount(),
        RescaleReport.describeRescale(snapshot, statistics),
        DropReport.describeDrops(job),
        AppendReport.describeAppends(job),
        snapshot.status().taskCount(),
        snapshot.status().runningTaskCount(),
        statistics.computeMaxAgeMillis(),
        statistics.sumOverSources(TaskMetric.LAG_OFFSETS),
        statistics
            .summarizeMetric(TaskKind.AGGREGATE, TaskMetric.COMPLETE_THROUGH_MILLIS)
            .filter(times -> times.getMin() > 0)
            .map(times -> Labels.formatTime(times.getMin()))
            .orElse(null),
        delivery.sinks(),
        statistics.sumOverSources(job.findPrimaryGroup(), TaskMetric.RECORDS_READ),
        delivery.recordsPerSecond(),
        rejected.findExactCount(),
        rejected.lowerBound(),
        statistics.sumOverSources(TaskMetric.REJECTED_RECORDS) != null,
        listRejections(job, rejections.stream()),
        ViewRejections.describeViews(job, rejections),
        unmatched.findExactCount(),
        unmatched.lowerBound(),
        ViewExpiry.sumCounts(expiry),
        expiry,
        job.listActiveGroups().stream()
            .filter(group -> group > 0)
            .map(
                group ->
                    new AddedViews(
                        Labels.listViewNames(job.selectGroup(group)),
                        statistics.sumOverSources(group, TaskMetric.LAG_OFFSETS),
                        countRejections(rejections, group),
                        listRejections(
                            job, rejections.stream().filter(entry -> entry.group() == group)),
                        countUnmatchedRecords(rejections, group)))
            .toList(),
        statistics.listSources().stream()
            .flatMap(source -> source.hotKeys().stream())
            .filter(hotKey -> !job.plan().views().get(hotKey.view()).isDropped())
            .map(hotKey -> describeHotKey(job, hotKey))
            .distinct()
            .limit(MAX_LIST_LENGTH)
            .toList(),
        RuleSwitchReport.describeSwitches(job, statistics),
        snapshot.recoveries().stream().map(recovery -> describeRecovery(job, recovery)).toList(),
        snapshot.tasks().stream()
            .filter(task -> task.state() == TaskState.FAILED)
            .map(task -> new Failure(job.getTaskName(task.task()), task.cause()))
            .limit(MAX_LIST_LENGTH)
            .toList(),
        GapReport.describeGaps(job, job.repairs().gaps()),
        OriginReport.describeOrigin(job));
  }

  private static long countRejections(List<PartitionRejections> rejections, int group) {
    return rejections.stream()
        .filter(entry -> entry.group() == group)
        .mapToLong(PartitionRejections::count)
        .sum();
  }

  private static long countUnmatchedRecords(List<PartitionRejections> rejections, int group) {
    return rejections.stream()
        .filter(entry -> entry.group() == group)
        .mapToLong(PartitionRejections::unmatchedCount)
        .sum();
  }

  /** Lists a record that several groups have rejected once, with the reason of the first group. */
  private static List<Rejection> listRejections(
      JobTopology job, Stream<PartitionRejections> rejections) {
    Map<List<Number>, RejectedRecord> recordsByPosition = new LinkedHashMap<>();
    rejections
        .flatMap(entry -> entry.recentRecords().stream())
        .forEachOrdered(
            record ->
                recordsByPosition.putIfAbsent(
                    List.of(record.partition(), record.offset()), record));
    return recordsByPosition.values().stream()
        .limit(MAX_LIST_LENGTH)
        .map(
            record ->
                new Rejection(
                    job.findTopicLabel(record.partition()),
                    job.locateSource(record.partition()).partition(),
                    record.offset(),
                    record.reason()))
        .toList();
  }

  private static HotKey describeHotKey(JobTopology job, TaskStatistics.HotKey hotKey) {
    ViewPlan view = job.plan().views().get(hotKey.view());
    List<@Nullable String> columns = new KeyCodec(view).decodeKey(hotKey.key());
    return new HotKey(view.name(), columns.size() == 1 ? columns.get(0) : columns);
  }

  private static RecoveryReport describeRecovery(JobTopology job, Recovery recovery) {
    return new RecoveryReport(
        Labels.formatEnum(recovery.cause()),
        recovery.workerId(),
        recovery.tasks().stream().map(job::getTaskName).toList(),
        Labels.formatTime(recovery.startWallMillis()),
        describePhaseEnd(recovery.placedAfterMillis()),
        describePhaseEnd(recovery.fencedAfterMillis()),
        describePhaseEnd(recovery.restoredAfterMillis()),
        describePhaseEnd(recovery.runningAfterMillis()),
        describePhaseEnd(recovery.committedAfterMillis()),
        recovery.hasExactTimes());
  }

  private static @Nullable Long describePhaseEnd(long elapsedMillis) {
    return elapsedMillis < 0 ? null : elapsedMillis;
  }
}
