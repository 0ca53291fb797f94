package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.RuleSwitches;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.ViewGroup;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EarlierGroupsTest {
  private static final String OVERSIZED_KEY = "x".repeat(20_000);

  @Test
  void recordIsSharedIfTheViewWasAddedAfterTheTopicWasRecreated() {
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    long newTopicOffset = JobOffsets.fromKafkaOffset(1, 0);
    AcceptedGap gap =
        new AcceptedGap(
            TaskId.ofSource(0),
            List.of(),
            0,
            newTopicOffset,
            newTopicOffset,
            Diagnosis.Kind.TOPIC_CHANGED,
            0,
            null,
            null,
            null,
            null);
    JobTopology updatedJob =
        job.withRepairs(job.input().topicId(), job.results(), new Repairs(List.of(gap), Map.of()))
            .withStages(
                job.plan(),
                List.of(0L, 0L),
                job.results(),
                List.of(new ViewGroup(1, job.plan().source(), List.of(0L, 0L), false)));
    EarlierGroups groups = new EarlierGroups();
    groups.setJob(updatedJob, TaskId.ofSource(1, 0));

    RecordBatch records = SampleRecords.createBatch(new long[] {0}, 0, 1, offset -> "invalid");

    assertThat(groups.evaluateRecord(records, 0).certain().isRejected()).isTrue();
  }

  /** Only the current rules accept the amount 4.0, and both reject text that is no JSON. */
  @Test
  void recordThatAPendingSwitchDecidesIsUncertain() {
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    JobTopology updatedJob =
        job.withStages(
                job.plan(),
                List.of(0L, 0L),
                job.results(),
                List.of(new ViewGroup(1, job.plan().source(), List.of(0L, 0L), false)))
            .withRuleSwitches(RuleSwitches.createPending(1, 2));
    List<String> values =
        List.of(
            "invalid", SampleRecords.formatClick("s", "i").replace("}", ",\"amount_cents\":4.0}"));
    RecordBatch records =
        SampleRecords.createBatch(new long[] {0, 1}, 0, 2, offset -> values.get((int) offset));
    EarlierGroups groups = new EarlierGroups();

    groups.setJob(updatedJob, TaskId.ofSource(1, 0));

    EarlierGroups.Outcome rejected = new EarlierGroups.Outcome(true, false);
    assertThat(groups.evaluateRecord(records, 0))
        .isEqualTo(new EarlierGroups.Overlap(rejected, rejected));
    assertThat(groups.evaluateRecord(records, 1))
        .isEqualTo(new EarlierGroups.Overlap(EarlierGroups.Outcome.UNCOUNTED, rejected));
  }

  @Test
  void recordIsSharedOnlyIfAnEarlierViewCoversAndRejectsIt() {
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    // The view of sellers starts at offset 1. That of items was added later, from offset 0.
    JobTopology updatedJob =
        job.withStages(
            job.plan(),
            List.of(1L, 0L),
            job.results(),
            List.of(new ViewGroup(1, job.plan().source(), List.of(0L, 0L), false)));
    List<String> values =
        List.of(
            "invalid",
            "invalid",
            SampleRecords.formatClick("s", OVERSIZED_KEY),
            SampleRecords.formatClick(OVERSIZED_KEY, OVERSIZED_KEY));
    RecordBatch records =
        SampleRecords.createBatch(
            new long[] {0, 1, 2, 3}, 0, values.size(), offset -> values.get((int) offset));
    EarlierGroups groups = new EarlierGroups();

    groups.setJob(updatedJob, TaskId.ofSource(1, 0));

    assertThat(
            IntStream.range(0, values.size())
                .mapToObj(index -> groups.evaluateRecord(records, index).certain().isRejected()))
        .containsExactly(false, true, false, true);
  }
}
