package dev.braid.core.source;

import static dev.braid.core.connector.RecordBatch.UNKNOWN_LEADER_EPOCH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.AcceptedGap;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.PartitionGaps;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.job.TaskId;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LeaderEpochHistoryTest {
  private static final int OFFSET_COUNT = 40;
  private static final int OFFSETS_PER_EPOCH = 10;
  private static final long RESUME_OFFSET = JobOffsets.fromKafkaOffset(1, 5);

  @Test
  void knowsExactlyTheInsertedOffsetsInAnyOrder() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      LeaderEpochHistory history = new LeaderEpochHistory("partition 0 of topic 'events'");
      BitSet insertedOffsets = new BitSet();
      for (int round = 0; round < 12; round++) {
        int fromOffset = random.nextInt(OFFSET_COUNT);
        int toOffset =
            fromOffset + 1 + random.nextInt(OFFSETS_PER_EPOCH - fromOffset % OFFSETS_PER_EPOCH);

        history.insertRange(fromOffset, toOffset, fromOffset / OFFSETS_PER_EPOCH);

        insertedOffsets.set(fromOffset, toOffset);
        for (int offset = 0; offset <= OFFSET_COUNT; offset++) {
          assertThat(history.findEpochBefore(offset + 1L))
              .as("seed %d, offset %d", seed, offset)
              .isEqualTo(
                  insertedOffsets.get(offset) ? offset / OFFSETS_PER_EPOCH : UNKNOWN_LEADER_EPOCH);
        }
      }
    }
  }

  @Test
  void truncationOfAnEarlierReleaseRefusesRecordsOfTheLostLeaderEpoch() {
    LeaderEpochHistory history = createHistoryWithReleasedGap(1);

    history.checkBatch(createBatch(RESUME_OFFSET, 2));
    assertThatThrownBy(() -> history.checkBatch(createBatch(RESUME_OFFSET, 1)))
        .hasMessageContaining("has offset 5 of leader epoch 1 again");
  }

  /** The lost records were the first ones of leader epoch 1. */
  @Test
  void truncationOfAnEarlierReleaseRefusesRecordsOfAWhollyLostLeaderEpoch() {
    LeaderEpochHistory history = createHistoryWithReleasedGap(0);

    history.requireEpoch(3, RESUME_OFFSET);

    assertThatThrownBy(() -> history.appendBatch(createBatch(RESUME_OFFSET, 1)))
        .hasMessageContaining("again");
  }

  @Test
  void requiredLeaderEpochDoesNotApplyBeforeTheTruncation() {
    LeaderEpochHistory history = createHistoryWithReleasedGap(0);
    history.requireEpoch(3, RESUME_OFFSET);

    history.appendBatch(createBatch(0, 0));

    assertThat(history.findEpochBefore(1)).isZero();
  }

  @Test
  void refusesABatchWithALowerLeaderEpochThanTheOneBefore() {
    LeaderEpochHistory history = createHistoryWithReleasedGap(0);
    history.appendBatch(createBatch(RESUME_OFFSET, 2));

    assertThatThrownBy(() -> history.appendBatch(createBatch(RESUME_OFFSET + 1, 1)))
        .hasMessageContaining("offset 6 of leader epoch 1 after leader epoch 2");
  }

  /** {@code leaderEpoch} is that of the last record before the truncation. */
  private static LeaderEpochHistory createHistoryWithReleasedGap(int leaderEpoch) {
    AcceptedGap gap =
        new AcceptedGap(
            TaskId.ofSource(0),
            List.of(),
            5,
            RESUME_OFFSET,
            RESUME_OFFSET,
            Diagnosis.Kind.TRUNCATED,
            0,
            leaderEpoch,
            null,
            null,
            /* lastRead= */ null);
    JobTopology job = SampleTopologies.createTopology(new Parallelism(2, 2, 2), 1, 1);
    job =
        job.withRepairs(job.input().topicId(), job.results(), new Repairs(List.of(gap), Map.of()));
    LeaderEpochHistory history = new LeaderEpochHistory("partition 0 of topic 'events'");
    history.setTruncations(new PartitionGaps(job, 0).listTruncations());
    return history;
  }

  private static RecordBatch createBatch(long offset, int leaderEpoch) {
    return new RecordBatch(
        offset,
        offset + 1,
        leaderEpoch,
        0,
        new long[0],
        new long[0],
        new byte[0][],
        new int[0],
        new int[0]);
  }

  @ParameterizedTest
  @CsvSource({"5, 11", "11, 12", "14, 25", "5, 25", "14, 40"})
  void refusesARangeThatOverlapsAnotherLeaderEpoch(long fromOffset, long toOffset) {
    LeaderEpochHistory history = new LeaderEpochHistory("partition 0 of topic 'events'");
    history.insertRange(10, 15, 1);
    history.insertRange(30, 31, 2);

    assertThatThrownBy(() -> history.insertRange(fromOffset, toOffset, 2))
        .isInstanceOf(PermanentFailureException.class)
        .hasMessageContaining("leader epochs 1 and 2");
  }
}
