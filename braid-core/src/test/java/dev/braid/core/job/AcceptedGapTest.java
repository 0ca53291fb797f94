package dev.braid.core.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Diagnosis;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptedGapTest {
  @Test
  void rangeIsDescribedByItsFirstAndLastOffset() {
    assertThat(describeRange(2, 5)).startsWith("offsets 2 to 4,");
  }

  @Test
  void emptyRangeNamesNoOffsets() {
    assertThat(describeRange(0, 0)).isEqualTo("no records");
    assertThat(describeRange(7, 7)).isEqualTo("no records");
  }

  @Test
  void rangeThatEndsAtTheStartOfANewLogNamesTheLostRecords() {
    assertThat(describeRange(0, JobOffsets.fromKafkaOffset(1, 0)))
        .startsWith("the records that Kafka lost,");
  }

  private static String describeRange(long fromOffset, long toOffset) {
    List<TaskId> receivers = List.of(new TaskId(TaskKind.PARTIAL, 0, 0));
    return AcceptedGap.ofReceivers(
            TaskId.ofSource(0), receivers, fromOffset, toOffset, Diagnosis.Kind.STATE_LOST, 0)
        .describeLoss(SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1));
  }
}
