package dev.braid.core.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskMetric;
import dev.braid.core.job.TaskStatistics;
import dev.braid.core.job.TaskStatistics.RejectedRecord;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.SourceMetadata;
import dev.braid.core.metadata.StoredRejections;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SamplePlans;
import dev.braid.core.record.RecordEvaluator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejectionHistoryTest {
  private static final int FIRST_VIEW = 5;

  @Test
  void countsOfEachViewSurviveAppendingAndACheckpoint() {
    RecordEvaluator evaluator = new RecordEvaluator(SamplePlans.createMainJob(), InputRules.V2);
    RejectionHistory history = new RejectionHistory(0, 2);
    List<String> records = List.of("invalid", SampleRecords.formatClick("s", "x".repeat(20_000)));
    for (int offset = 0; offset < records.size(); offset++) {
      byte[] value = records.get(offset).getBytes(UTF_8);
      String reason =
          evaluator.evaluateRecord(
              value, 0, value.length, (view, key, start, length, delta, blobs) -> {});
      RejectionHistory chunk = history.createEmptyCopy();
      EarlierGroups.Outcome outcome = new EarlierGroups.Outcome(offset == 0, false);
      chunk.addOutcome(offset, reason, evaluator, new EarlierGroups.Overlap(outcome, outcome));
      history.appendHistory(chunk);
    }

    TaskStatistics statistics = collectStatistics(history.captureState());

    assertThat(statistics.values()).containsEntry(TaskMetric.REJECTED_RECORDS, 2L);
    assertThat(statistics.values()).containsEntry(TaskMetric.SHARED_REJECTED_RECORDS, 1L);
    assertThat(statistics.values()).containsEntry(TaskMetric.UNCERTAIN_REJECTED_RECORDS, 0L);
    assertThat(statistics.rejectedCountsByView())
        .isEqualTo(Map.of(FIRST_VIEW, 1L, FIRST_VIEW + 1, 2L));
    assertThat(statistics.recentRejections())
        .extracting(RejectedRecord::offset)
        .containsExactly(0L, 1L);
  }

  @Test
  void countInMetadataOfVersion2AppliesToEveryView() {
    TaskStatistics statistics = restoreVersion2Statistics("0701090178");

    assertThat(statistics.rejectedCountsByView())
        .isEqualTo(Map.of(FIRST_VIEW, 7L, FIRST_VIEW + 1, 7L));
    assertThat(statistics.recentRejections()).containsExactly(new RejectedRecord(0, 9, "x"));
  }

  @Test
  void recordThatWasRejectedUnderVersion2IsUncertain() {
    assertThat(restoreVersion2Statistics("0100").values())
        .containsEntry(TaskMetric.SHARED_REJECTED_RECORDS, 1L)
        .containsEntry(TaskMetric.UNCERTAIN_REJECTED_RECORDS, 1L);
  }

  @Test
  void recordThatTheEarlierViewsMayRejectStaysUncertainInACheckpoint() {
    RecordEvaluator evaluator = new RecordEvaluator(SamplePlans.createMainJob(), InputRules.V2);
    RejectionHistory history = new RejectionHistory(0, 2);
    EarlierGroups.Outcome rejected = new EarlierGroups.Outcome(true, false);

    history.addOutcome(
        0, "x", evaluator, new EarlierGroups.Overlap(EarlierGroups.Outcome.UNCOUNTED, rejected));

    assertThat(collectStatistics(history.captureState()).values())
        .containsEntry(TaskMetric.SHARED_REJECTED_RECORDS, 1L)
        .containsEntry(TaskMetric.UNCERTAIN_REJECTED_RECORDS, 1L);
  }

  private static TaskStatistics restoreVersion2Statistics(String rejectionsHex) {
    // The version, four offsets, no hot sets and two empty samples precede the rejections.
    byte[] bytes = HexFormat.of().parseHex("0200000000000000" + rejectionsHex + "000000");
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    return collectStatistics(
        ((SourceMetadata) MetadataCodec.decodeMetadata(bytes, job, TaskId.ofSource(0)))
            .rejections());
  }

  private static TaskStatistics collectStatistics(StoredRejections stored) {
    TaskStatistics statistics =
        new TaskStatistics(1, TaskId.ofSource(0), 1, new HashMap<>(), List.of(), new ArrayList<>());
    new RejectionHistory(0, stored).collectStatistics(statistics, FIRST_VIEW);
    return statistics;
  }
}
