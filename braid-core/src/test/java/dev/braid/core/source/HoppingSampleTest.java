package dev.braid.core.source;

import static dev.braid.testsupport.ExpectedFailure.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.SamplePlans;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HoppingSampleTest {
  private static final int BLOCK_SIZE = HotKeyPolicy.DEFAULT.blockSize();

  @ParameterizedTest
  @CsvSource({"8, 6", "8, 24", "8, 48", "128, 48"})
  void sampleOmitsKeysThatCannotBecomeHot(int aggregateCount, int windowCount) {
    assertThat(measureSampleBytes(aggregateCount, windowCount)).isLessThan(16 << 10);
  }

  @Test
  void sampleDoesNotGrowWithTheParallelism() {
    int sampleBytes = measureSampleBytes(128, 25);

    expectFailure(
        "Hot-key samples of many hopping views can fill a heap",
        "sample size",
        () -> assertThat(sampleBytes).as("sample size").isLessThan(16 << 10));
  }

  private static int measureSampleBytes(int aggregateCount, int windowCount) {
    PartitionObserver observer =
        observeRecords(
            createTopology(aggregateCount, windowCount), BLOCK_SIZE - 1, offset -> "s" + offset);

    ByteWriter metadata = new ByteWriter();
    observer.captureHotKeys().writeTo(metadata);
    observer.getRejections().captureState().writeTo(metadata);

    return metadata.size();
  }

  @Test
  void everyWindowOfADominantKeyIsHot() {
    PartitionObserver observer =
        observeRecords(createTopology(128, 48), BLOCK_SIZE, offset -> "hot");

    assertThat(observer.getHistory().getHotSet(1).countKeys()).isEqualTo(48);
  }

  private static PartitionObserver observeRecords(
      JobTopology topology, int recordCount, LongFunction<String> sellers) {
    RecordBatch records =
        SampleRecords.createBatch(
            LongStream.range(0, recordCount).toArray(),
            0,
            recordCount,
            offset ->
                SampleRecords.formatClick(sellers.apply(offset), "i")
                    .replace("}", ",\"ts\":1790000000000}"));
    PartitionObserver observer = new PartitionObserver(topology, 0, 0);
    BatchBuilder builder = new BatchBuilder(topology, 0, observer, 0);
    while (builder.getPosition() < recordCount) {
      builder.addRecords(records, recordCount);
      builder.finishBatch();
    }
    return observer;
  }

  private static JobTopology createTopology(int aggregateCount, int windowCount) {
    JobPlan job = SamplePlans.createMainJob();
    ViewPlan sellers = job.views().get(0);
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
            new WindowPlan(new Expression.ColumnReference(0), windowCount * 60_000L, 60_000, 0, 0),
            sellers.languageVersion());
    return new JobTopology(
        1,
        "hopping",
        "hopping-0",
        new JobPlan(job.source(), List.of(view), List.of()),
        Parallelism.ofAggregateCount(aggregateCount),
        HotKeyPolicy.DEFAULT,
        new InputTopic("input", List.of(0L)),
        List.of());
  }
}
