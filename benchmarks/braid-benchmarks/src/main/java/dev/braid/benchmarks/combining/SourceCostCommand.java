package dev.braid.benchmarks.combining;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.benchmarks.EnumConverter;
import dev.braid.benchmarks.workload.WorkloadKind;
import dev.braid.cli.load.EventEncoder;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.Workload;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.InputTopic;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.Parallelism;
import dev.braid.core.source.ChunkDecoder;
import dev.braid.core.source.DeltaBatch;
import dev.braid.core.task.TaskSettings;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-benchmark source-cost}: one source's decoding and combining, without a cluster. */
@Command(
    name = "source-cost",
    description = "Measures the CPU time in which one thread turns records into batches.",
    sortOptions = false)
public final class SourceCostCommand implements Runnable {
  private static final int RECORDS_PER_RESPONSE = 4096;
  private static final int RESPONSE_COUNT = 64;
  private static final int PARTITION_COUNT = 8;
  private static final int WARM_UP_PASS_COUNT = 12;
  private static final int MEASURED_PASS_COUNT = 15;

  @Spec private CommandSpec spec;

  @Option(
      names = "--job",
      paramLabel = "NAME",
      converter = JobConverter.class,
      description = "main, erasable, distinct, hop-5 or hop-60.")
  private SourceJob job = SourceJob.MAIN;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      converter = WorkloadConverter.class,
      description = "celebrity, cold-uuid or wide.")
  private WorkloadKind workload = WorkloadKind.CELEBRITY;

  @Option(
      names = "--batch-records",
      paramLabel = "N",
      description = "Ends a batch after this many records, as a live fetch does.")
  private int batchRecordCount = Integer.MAX_VALUE;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the events.")
  private long seed = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  static final class JobConverter extends EnumConverter<SourceJob> {
    JobConverter() {
      super(SourceJob.class);
    }
  }

  static final class WorkloadConverter extends EnumConverter<WorkloadKind> {
    WorkloadConverter() {
      super(WorkloadKind.class);
    }
  }

  @Override
  public void run() {
    List<RecordBatch> responses = generateResponses();
    long firstOffset = HotKeyPolicy.DEFAULT.blockSize();
    long endOffset = (long) RESPONSE_COUNT * RECORDS_PER_RESPONSE;
    LongSortedSet cuts = new LongRBTreeSet(new long[] {endOffset});
    long cutInterval = Math.max(1, batchRecordCount);
    for (long cut = firstOffset + cutInterval; cut < endOffset; cut += cutInterval) {
      cuts.add(cut);
    }
    ChunkDecoder decoder =
        new ChunkDecoder(createTopology(), 0, TaskSettings.DEFAULT.maxBatchDeltas());
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long[] nanosPerEvent = new long[MEASURED_PASS_COUNT];
    List<DeltaBatch> batches = List.of();
    for (int pass = -WARM_UP_PASS_COUNT; pass < MEASURED_PASS_COUNT; pass++) {
      long startNanos = threads.getCurrentThreadCpuTime();
      batches = decoder.decodeChunk(responses, firstOffset, cuts).batches();
      nanosPerEvent[Math.max(0, pass)] =
          (threads.getCurrentThreadCpuTime() - startNanos) / (endOffset - firstOffset);
    }
    Arrays.sort(nanosPerEvent);
    CRC32C checksum = new CRC32C();
    batches.forEach(batch -> checksum.update(batch.bytes()));
    spec.commandLine()
        .getOut()
        .printf(
            "source-cost min_ns=%d median_ns=%d bytes_per_event=%.1f checksum=%08x%n",
            nanosPerEvent[0],
            nanosPerEvent[MEASURED_PASS_COUNT / 2],
            batches.stream().mapToDouble(batch -> batch.bytes().length).sum()
                / (double) (endOffset - firstOffset),
            checksum.getValue());
  }

  private JobTopology createTopology() {
    return new JobTopology(
        1,
        "job",
        "job",
        job.compilePlan(),
        Parallelism.ofAggregateCount(PARTITION_COUNT),
        HotKeyPolicy.DEFAULT,
        new InputTopic("", List.of()),
        List.of());
  }

  /** The records of each batch share one array, like those of a fetch response. */
  private List<RecordBatch> generateResponses() {
    EventGenerator generator =
        new EventGenerator(
            new Workload(
                seed,
                Workload.DEFAULT_SELLER_COUNT,
                workload.getDefaultCelebrityShare(),
                Workload.CONSTANT_CELEBRITY,
                /* startMillis= */ 1_800_000_000_000L,
                CombiningCommand.EVENTS_PER_SECOND),
            workload.getSellerDistribution());
    EventEncoder encoder = workload.createEncoder();
    List<RecordBatch> responses = new ArrayList<>();
    for (long response = 0; response < RESPONSE_COUNT; response++) {
      long fromOffset = response * RECORDS_PER_RESPONSE;
      long[] offsets = LongStream.range(fromOffset, fromOffset + RECORDS_PER_RESPONSE).toArray();
      int[] starts = new int[RECORDS_PER_RESPONSE];
      int[] lengths = new int[RECORDS_PER_RESPONSE];
      ByteWriter values = new ByteWriter();
      for (int index = 0; index < RECORDS_PER_RESPONSE; index++) {
        byte[] value =
            encoder.encodeEvent(generator.generateEvent(offsets[index] * PARTITION_COUNT));
        starts[index] = values.size();
        lengths[index] = value.length;
        values.writeBytes(value, 0, value.length);
      }
      byte[][] arrays = new byte[RECORDS_PER_RESPONSE][];
      Arrays.fill(arrays, values.toByteArray());
      responses.add(
          new RecordBatch(
              fromOffset,
              fromOffset + RECORDS_PER_RESPONSE,
              /* leaderEpoch= */ 0,
              RECORDS_PER_RESPONSE,
              offsets,
              /* timestamps= */ new long[RECORDS_PER_RESPONSE],
              arrays,
              starts,
              lengths));
    }
    return responses;
  }
}
