package dev.braid.benchmarks.combining;

import dev.braid.cli.CommandException;
import dev.braid.core.connector.RecordBatch;
import dev.braid.core.job.HotKeyPolicy;
import dev.braid.core.job.Parallelism;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/**
 * {@code braid-benchmark combining}: the sources' real routing and combining, without a cluster.
 */
@Command(
    name = "combining",
    description =
        "Counts the entries a second that tasks get at 3 million events/s, with and without"
            + " combining and splitting, and compares combined and uncombined output buffers.",
    showDefaultValues = true,
    sortOptions = false)
public final class CombiningCommand implements Runnable {
  static final int EVENTS_PER_SECOND = 3_000_000;

  private static final int MEASURED_EVENT_COUNT = 2 * EVENTS_PER_SECOND;
  private static final int BUFFERED_EVENT_COUNT = 1_000_000;
  private static final HotKeyPolicy NO_SPLIT = createPolicy(100);

  @Spec private CommandSpec spec;

  @Option(names = "--sources", paramLabel = "N", description = "The input partitions.")
  private int sourceCount = 8;

  @Option(names = "--parallelism", paramLabel = "N", description = "The owners of each view.")
  private int aggregateCount = 8;

  @Option(
      names = "--flush-ms",
      paramLabel = "N",
      description = "A source's flush interval, which is 80 in a job of 1,024 tasks or more.")
  private int flushMillis = 10;

  @Option(names = "--seed", paramLabel = "N", description = "Determines the events.")
  private long seed = 1;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Override
  public void run() {
    if (sourceCount < 1 || aggregateCount < 1 || flushMillis < 1) {
      throw new CommandException("--sources, --parallelism and --flush-ms must be at least 1");
    }
    Parallelism parallelism = Parallelism.ofAggregateCount(aggregateCount);
    int flushCount = (int) Math.max(1, EVENTS_PER_SECOND / 1000L * flushMillis / sourceCount);
    SourceSetup combining = new SourceSetup("combining", parallelism, NO_SPLIT, flushCount);
    List<TaskLoads> loads = listSetups(combining).stream().map(TaskLoads::new).toList();
    int recordCount = NO_SPLIT.blockSize() + MEASURED_EVENT_COUNT / sourceCount;
    for (int source = 0; source < sourceCount; source++) {
      int partition = source;
      RecordBatch records =
          PartitionInput.generateRecords(seed, partition, sourceCount, recordCount);
      loads.parallelStream().forEach(load -> load.addPartition(partition, records));
    }
    PrintWriter output = spec.commandLine().getOut();
    loads.forEach(load -> output.println(load.describeLoads()));
    RecordBatch buffered =
        PartitionInput.generateRecords(seed, 0, sourceCount, BUFFERED_EVENT_COUNT);
    new BufferComparison(combining, buffered).compareBuffers().forEach(output::println);
  }

  private static List<SourceSetup> listSetups(SourceSetup combining) {
    Parallelism parallelism = combining.parallelism();
    int flushCount = combining.flushRecordCount();
    List<SourceSetup> setups = new ArrayList<>();
    setups.add(new SourceSetup("neither", parallelism, NO_SPLIT, 1));
    setups.add(combining);
    setups.add(new SourceSetup("split", parallelism, HotKeyPolicy.DEFAULT, 1));
    setups.add(new SourceSetup("both", parallelism, HotKeyPolicy.DEFAULT, flushCount));
    for (int percent : new int[] {0, 1, 5}) {
      String name = "both threshold=" + percent;
      setups.add(new SourceSetup(name, parallelism, createPolicy(percent), flushCount));
    }
    for (int fanOut = 2; fanOut <= Math.min(16, parallelism.partialCount()); fanOut *= 2) {
      Parallelism varied =
          new Parallelism(parallelism.aggregateCount(), parallelism.partialCount(), fanOut);
      setups.add(
          new SourceSetup("both fan_out=" + fanOut, varied, HotKeyPolicy.DEFAULT, flushCount));
    }
    return setups;
  }

  private static HotKeyPolicy createPolicy(int thresholdPercent) {
    HotKeyPolicy policy = HotKeyPolicy.DEFAULT;
    return new HotKeyPolicy(
        policy.blockSize(), policy.samplingPeriod(), thresholdPercent, policy.minimumSampleCount());
  }
}
