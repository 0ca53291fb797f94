package dev.braid.core.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.core.channel.EntryCodec;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.connector.SampleRecords;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.job.SampleTopologies;
import dev.braid.core.plan.RowLayout;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BatchBuilderTest {
  private static final int RECORD_COUNT = 20_000;
  private static final JobTopology TOPOLOGY =
      SampleTopologies.createTopology(Parallelism.ofAggregateCount(8), 4, 4);
  private static final RecordBatch RECORDS = createRecords();

  @Test
  void routingDoesNotDependOnWhereBatchesEnd() {
    Map<String, Long> whole = countEventsByReceiverAndKey(() -> RECORD_COUNT);
    Random random = new Random(2);

    assertThat(countEventsByReceiverAndKey(() -> 1 + random.nextInt(300))).isEqualTo(whole);
    assertThat(whole.values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(2L * RECORD_COUNT);
  }

  @Test
  void hotKeyOfOnePartitionReachesEveryCandidate() {
    assertThat(countEventsByReceiverAndKey(() -> RECORD_COUNT).keySet())
        .filteredOn(name -> name.startsWith("partial-sellers") && name.endsWith("/hot"))
        .hasSize(4);
  }

  private static Map<String, Long> countEventsByReceiverAndKey(LongSupplier batchSizes) {
    PartitionObserver observer =
        new PartitionObserver(TOPOLOGY, 0, TOPOLOGY.input().startOffsets().get(0));
    BatchBuilder builder = new BatchBuilder(TOPOLOGY, 0, observer, 0);
    Map<String, Long> counts = new TreeMap<>();
    while (builder.getPosition() < RECORD_COUNT) {
      long endOffset = Math.min(RECORD_COUNT, builder.getPosition() + batchSizes.getAsLong());
      while (builder.getPosition() < endOffset) {
        builder.addRecords(RECORDS, endOffset);
      }
      DeltaBatch batch = builder.finishBatch();
      for (int receiver : batch.receivers()) {
        String taskName = TOPOLOGY.getTaskName(ReceiverIndex.of(TOPOLOGY).getTask(receiver));
        EntryCodec.readEntries(
            batch.openSection(batch.findSection(receiver)),
            TOPOLOGY.plan().views().get(0).layout(),
            (key, offset, length, delta, blobs) ->
                counts.merge(
                    taskName + "/" + new String(key, offset, length, StandardCharsets.UTF_8),
                    delta[RowLayout.VERSION],
                    Long::sum));
      }
    }
    return counts;
  }

  private static RecordBatch createRecords() {
    Random random = new Random(1);
    return SampleRecords.createBatch(
        LongStream.range(0, RECORD_COUNT).toArray(),
        0,
        RECORD_COUNT,
        offset ->
            SampleRecords.formatClick(
                random.nextInt(4) == 0 ? "hot" : "s-" + random.nextInt(500),
                "i-" + random.nextInt(60)));
  }
}
