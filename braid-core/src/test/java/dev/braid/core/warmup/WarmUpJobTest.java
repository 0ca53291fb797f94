package dev.braid.core.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.runtime.Callback;
import dev.braid.base.runtime.Clock;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.core.connector.InputPartition;
import dev.braid.core.connector.PartitionOffsets;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.RecordReader;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpJobTest {
  private static final long START_OFFSET = 1000;
  private static final int BATCH_SIZE = 100;
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);

  private long nowNanos;
  private long highestReadOffset;
  private int openReaderCount;
  private boolean isDeleted;
  private JobTopology topology = TOPOLOGY;

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 5000})
  void everyRoundRecoversAllTasksAndOnlyExistingRecordsAreRead(int recordCount) {
    WarmUpJob job = runJob(recordCount, 64 << 20);

    assertThat(job.getCompletedRoundCount()).isEqualTo(WarmUpJob.ROUND_COUNT);
    assertThat(highestReadOffset).isEqualTo(recordCount == 0 ? 0 : START_OFFSET + recordCount);
    assertThat(openReaderCount).isZero();
  }

  /** Each restart of such an owner writes its backup manifest (R15). */
  @Test
  void recoversTheOwnersOfExpiringWindows() {
    ViewPlan sellers = TOPOLOGY.plan().views().get(0);
    KeyColumn windowStart =
        new KeyColumn("window_start", ColumnType.TIMESTAMP, new Expression.WindowStart(), 0);
    ViewPlan view =
        new ViewPlan(
            sellers.name(),
            sellers.layout(),
            sellers.filter(),
            List.of(sellers.keyColumns().get(0), windowStart),
            sellers.aggregates(),
            sellers.outputColumns(),
            new WindowPlan(new Expression.ColumnReference(0), 60_000, 60_000, 0, 60_000),
            sellers.languageVersion());
    topology =
        new JobTopology(
            1,
            "windows",
            "windows-0",
            new JobPlan(TOPOLOGY.plan().source(), List.of(view), List.of()),
            TOPOLOGY.parallelism(),
            TOPOLOGY.hotKeyPolicy(),
            TOPOLOGY.input(),
            List.of());

    assertThat(runJob(300, 64 << 20).getCompletedRoundCount()).isEqualTo(WarmUpJob.ROUND_COUNT);
  }

  @Test
  void endsWhenItsCheckpointsExceedItsMemory() {
    assertThat(runJob(200_000, 4 << 20).getCompletedRoundCount())
        .isBetween(1, WarmUpJob.ROUND_COUNT - 1);
  }

  @Test
  void endsWhenItsRecordsAreDeleted() {
    isDeleted = true;

    WarmUpJob job = runJob(5000, 64 << 20);

    assertThat(job.getCompletedRoundCount()).isZero();
    assertThat(job.hasFailedTask()).as("a failed task logs the advice to repair").isFalse();
  }

  private WarmUpJob runJob(int recordCount, long memoryBytes) {
    long endOffset = START_OFFSET + recordCount;
    WarmUpJob job =
        new WarmUpJob(
            new WarmUpEnvironment(new ManualClock(), new SplittableRandom(1), memoryBytes),
            topology,
            new GeneratedPartition(),
            new PartitionOffsets(START_OFFSET, endOffset, endOffset, 2));
    while (!job.isFinished()) {
      long deadlineNanos = job.step(nowNanos);
      nowNanos = !job.isFinished() ? Math.max(nowNanos + 1000, deadlineNanos) : nowNanos + 1000;
      assertThat(nowNanos)
          .as("time until the warm-up ends")
          .isLessThan(TimeUnit.SECONDS.toNanos(10));
    }
    job.close();
    return job;
  }

  private RecordBatch readBatch(long fromOffset) {
    if (isDeleted) {
      throw new PermanentFailureException("the records were deleted");
    }
    long toOffset = (fromOffset / BATCH_SIZE + 1) * BATCH_SIZE;
    highestReadOffset = Math.max(highestReadOffset, toOffset);
    return SampleRecords.createBatch(
        LongStream.range(fromOffset, toOffset).toArray(),
        fromOffset,
        toOffset,
        offset ->
            SampleRecords.formatClick(offset % 3 == 0 ? "hot" : "s-" + offset, "i-" + offset));
  }

  private final class GeneratedPartition implements InputPartition {
    @Override
    public RecordReader openReader(long offset, int lastLeaderEpoch, Runnable onAvailable) {
      openReaderCount++;
      return new RecordReader() {
        private long nextOffset = offset;

        @Override
        public RecordBatch pollBatch() {
          RecordBatch batch = readBatch(nextOffset);
          nextOffset = batch.toOffset();
          return batch;
        }

        @Override
        public void close() {
          openReaderCount--;
        }
      };
    }

    @Override
    public void requestOffsetsAndEpochEnd(int leaderEpoch, Callback<PartitionOffsets> callback) {
      throw new AssertionError("the warm-up uses the offsets that it was given");
    }

    @Override
    public void close() {}
  }

  private final class ManualClock implements Clock {
    @Override
    public long getNanos() {
      return nowNanos;
    }

    @Override
    public long getWallMillis() {
      return 1 + TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }
  }
}
