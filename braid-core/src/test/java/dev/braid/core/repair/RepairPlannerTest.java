package dev.braid.core.repair;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.core.host.StopProgress;
import dev.braid.core.host.TaskReport;
import dev.braid.core.host.TaskState;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.CheckpointRecord;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.placement.JobDefinition;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RepairPlannerTest {
  private final JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"earliest|3", "' LATEST '|9", "0=3,1=3|3", "' 1 = 4, 0 = 9 '|9"})
  void recreatedTopicResumesAtTheStatedOffset(String text, long expectedOffset) {
    AcceptedGap skip = planNewTopic(ResumeOffsets.parseOffsets(text), 0).listNewGaps().get(0);

    assertThat(skip.toOffset()).isEqualTo(JobOffsets.fromKafkaOffset(1, expectedOffset));
    assertThat(skip.headOffset()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "''|must be earliest",
        "0=-1|must be earliest",
        "0=4,|must be earliest",
        "0=99999999999999999999|must be earliest",
        "0=4,0=5|partition 0 twice",
        "0=4|for partition 1, but has none",
        "0=2,1=4|from 3 to 9",
        "0=10,1=4|from 3 to 9",
        "0=4,1=4,7=4|names partition 7"
      })
  void invalidOffsetsAreRefusedWithTheirCause(String text, String expectedMessage) {
    assertThatThrownBy(() -> planNewTopic(ResumeOffsets.parseOffsets(text), 0))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void recreatedTopicNeedsStatedOffsets() {
    assertThatThrownBy(() -> planNewTopic(ResumeOffsets.UNSTATED, 0))
        .hasMessageContaining("would count twice");
  }

  @Test
  void addedPartitionWithRecordsNeedsEarliest() {
    assertThat(planNewTopic(ResumeOffsets.EARLIEST, 1).listNewGaps()).hasSize(job.countSources());
    assertThatThrownBy(() -> planNewTopic(ResumeOffsets.LATEST, 1))
        .hasMessageContaining("added partition");
  }

  @ParameterizedTest
  @CsvSource({
    "SOURCE, DELETED, UNKNOWN",
    "SOURCE, TRUNCATED, KNOWN",
    "AGGREGATE, DELETED, SAVED",
    "PARTIAL, UNREADABLE, SAVED",
    "AGGREGATE, STATE_LOST, SAVED",
    "PARTIAL, STATE_LOST, SAVED",
    "SINK, DIVERGED, SAVED"
  })
  void repairThatCouldLowerARowNamesANewJob(
      TaskKind taskKind, Diagnosis.Kind cause, Diagnosis.HeadStatus status) {
    List<TaskReport> failures = List.of(createFailure(new TaskId(taskKind, 0, 0), cause, status));
    TopicSnapshot topics = createTopics(job.input().topicId(), job.countSources());

    assertThatThrownBy(
            () -> RepairPlanner.planRepair(job, failures, topics, ResumeOffsets.UNSTATED, 0))
        .isInstanceOf(RepairRefusedException.class)
        .hasMessageContaining("--from " + job.name() + " --accept-loss");
  }

  @Test
  void gapWithTheLeaderEpochsOfFormat6IsReadable() throws Exception {
    JobTopology repaired =
        job.withRepairs(
            job.input().topicId(),
            job.results(),
            new Repairs(
                List.of(
                    AcceptedGap.ofReceivers(
                        TaskId.ofSource(0), List.of(), 0, 5, Diagnosis.Kind.DELETED, 1)),
                Map.of()));
    String json = JobDefinition.of(repaired, JobDefinition.Phase.RUNNING).topologyJson();
    String storedJson =
        json.replace(
            "\"acceptedWallMillis\"", "\"inputLeaderEpochs\":[1,1],\"acceptedWallMillis\"");

    assertThat(storedJson).isNotEqualTo(json);
    assertThat(new ObjectMapper().readValue(storedJson, JobTopology.class).repairs())
        .isEqualTo(repaired.repairs());
  }

  private RepairPlan planNewTopic(ResumeOffsets offsets, int addedPartitionCount) {
    List<TaskReport> failures =
        IntStream.range(0, job.countSources())
            .mapToObj(
                partition ->
                    createFailure(
                        TaskId.ofSource(partition),
                        Diagnosis.Kind.TOPIC_CHANGED,
                        Diagnosis.HeadStatus.SAVED))
            .toList();
    return RepairPlanner.planRepair(
        job,
        failures,
        createTopics("new-topic", job.countSources() + addedPartitionCount),
        offsets,
        0);
  }

  private TaskReport createFailure(TaskId task, Diagnosis.Kind cause, Diagnosis.HeadStatus status) {
    return new TaskReport(
        job.id(),
        task,
        1,
        TaskState.FAILED,
        0,
        "lost",
        Diagnosis.ofKind(cause).withHead(5, status),
        StopProgress.NONE,
        0,
        false,
        /* preparedOwnerCount= */ 0,
        CheckpointRecord.NONE,
        List.of());
  }

  private static TopicSnapshot createTopics(String topicId, int partitionCount) {
    return new TopicSnapshot(
        topicId,
        Collections.nCopies(partitionCount, 3L),
        Collections.nCopies(partitionCount, 9L),
        Collections.nCopies(partitionCount, 0),
        Map.of());
  }
}
