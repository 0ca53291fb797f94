package dev.braid.benchmarks.combining;

import dev.braid.cli.load.EventEncoder;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.Workload;
import dev.braid.core.connector.RecordBatch;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The standard events, dealt to the partitions in turn. */
final class PartitionInput {
  private PartitionInput() {}

  static RecordBatch generateRecords(long seed, int partition, int partitionCount, int count) {
    EventGenerator generator =
        new EventGenerator(
            new Workload(
                seed,
                Workload.DEFAULT_SELLER_COUNT,
                Workload.DEFAULT_CELEBRITY_SHARE,
                Workload.CONSTANT_CELEBRITY,
                /* startMillis= */ 1_800_000_000_000L,
                CombiningCommand.EVENTS_PER_SECOND));
    byte[][] values = new byte[count][];
    Arrays.setAll(
        values,
        offset ->
            EventEncoder.DEFAULT.encodeEvent(
                generator.generateEvent((long) offset * partitionCount + partition)));
    return new RecordBatch(
        0,
        count,
        /* leaderEpoch= */ 0,
        count,
        LongStream.range(0, count).toArray(),
        /* timestamps= */ new long[count],
        values,
        new int[count],
        Arrays.stream(values).mapToInt(value -> value.length).toArray());
  }
}
