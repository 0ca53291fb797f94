package dev.braid.benchmarks.rocksdb;

import dev.braid.benchmarks.state.Accounts;
import dev.braid.benchmarks.storage.BenchmarkStore;
import dev.braid.benchmarks.storage.StoreProxy;
import dev.braid.cli.CommandException;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.localminio.LocalMinio;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-benchmark store-comparison}. It reads {@code /proc}, so it needs Linux. */
@Command(
    name = "store-comparison",
    description =
        "Measures the update rate, idle cost and restore of the task store or of RocksDB.",
    showDefaultValues = true,
    sortOptions = false)
public final class StoreComparisonCommand implements Callable<Integer> {
  private static final int BATCH_KEY_COUNT = 5_000;
  private static final int KEYS_PER_CHECKPOINT = 500_000;
  private static final int UPDATE_COUNT = 5_000_000;
  private static final int IDLE_TASK_COUNT = 200;
  private static final int IDLE_KEY_COUNT = 10;
  private static final Duration STORE_LATENCY = Duration.ofMillis(30);
  private static final long STORE_BYTES_PER_SECOND = 400_000_000;
  private static final long[] DELTA = {1, 1, 1, 5_000};
  private static final String PREFIX = "task/";

  @Spec private CommandSpec spec;

  @Option(names = "--rocksdb", description = "Measures RocksDB in place of the task store.")
  private boolean isRocksDb;

  @Option(names = "--keys", paramLabel = "N", description = "The task's keys.")
  private int keyCount = 18_000_000;

  @Option(names = "--memory-mib", paramLabel = "N", description = "The store's memory budget.")
  private int memoryMebibytes = 512;

  @Option(names = "--directory", paramLabel = "PATH", description = "Holds the temporary data.")
  private Path directory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean isHelpRequested;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (keyCount < BATCH_KEY_COUNT) {
      throw new CommandException(
          "--keys is " + keyCount + ", but must be at least " + BATCH_KEY_COUNT);
    }
    Accounts accounts = new Accounts(1, keyCount, 1);
    int[] counts = new int[keyCount];
    try (BenchmarkStore store =
        BenchmarkStore.startStore(directory, Duration.ZERO, StoreProxy.UNLIMITED)) {
      store
          .getServer()
          .getSdkProperties(store.getProxy().getEndpoint())
          .forEach(System::setProperty);
      List<String> fields = new ArrayList<>();
      fields.add(
          (isRocksDb ? "rocksdb" : "braid")
              + " keys="
              + keyCount
              + " memory_mib="
              + memoryMebibytes);
      try (TaskState.Opener worker = openWorker(store, "idle")) {
        fields.add(measureIdleCost(worker, accounts));
      }
      try (TaskState.Opener worker = openWorker(store, "first");
          TaskState task = worker.openTask(PREFIX)) {
        updateRows(task, accounts, IntStream.range(0, keyCount).toArray(), counts);
        int[] ranks =
            new SplittableRandom(1).doubles(UPDATE_COUNT).mapToInt(accounts::selectRank).toArray();
        long cpuNanos = readCpuNanos();
        long startNanos = System.nanoTime();
        updateRows(task, accounts, ranks, counts);
        fields.add(
            "updates_per_s=%.0f updates_per_cpu_s=%.0f"
                .formatted(
                    UPDATE_COUNT * 1e9 / (double) (System.nanoTime() - startNanos),
                    UPDATE_COUNT * 1e9 / (double) (readCpuNanos() - cpuNanos)));
      }
      store.getProxy().setLatency(STORE_LATENCY);
      store.getProxy().setBandwidth(STORE_BYTES_PER_SECOND);
      try (TaskState.Opener worker = openWorker(store, "second")) {
        fields.add(measureRestore(worker, accounts, counts));
      }
      spec.commandLine().getOut().println(String.join(" ", fields));
    }
    return ExitCode.OK;
  }

  /** The worker's disk is inside the store's directory, and is deleted with it. */
  private TaskState.Opener openWorker(BenchmarkStore store, String name) throws IOException {
    BlockingObjectStore objects =
        BlockingObjectStores.openStore(URI.create("s3://" + LocalMinio.BUCKET));
    objects.warmUp();
    Path disk = store.getServer().getDirectory().resolve(name);
    long memoryBytes = (long) memoryMebibytes << 20;
    return isRocksDb
        ? new RocksDbWorker(objects, disk, memoryBytes)
        : new BraidWorker(objects, disk, memoryBytes);
  }

  /** A store may read each row after its own update, or after all updates of the batch. */
  static void updateRows(TaskState task, Accounts accounts, int[] ranks, int[] counts)
      throws IOException {
    for (int start = 0; start < ranks.length; start += BATCH_KEY_COUNT) {
      int end = Math.min(ranks.length, start + BATCH_KEY_COUNT);
      int[] batch = Arrays.copyOfRange(ranks, start, end);
      long minimumSum = IntStream.of(batch).mapToLong(rank -> ++counts[rank]).sum();
      long maximumSum = IntStream.of(batch).mapToLong(rank -> counts[rank]).sum();
      long sum = task.updateRows(IntStream.of(batch).mapToObj(accounts::encodeKey).toList(), DELTA);
      if (sum != minimumSum && sum != maximumSum) {
        throw new CommandException(
            "a batch's counts sum to %d, expected %d or %d".formatted(sum, minimumSum, maximumSum));
      }
      if (end % KEYS_PER_CHECKPOINT == 0 || end == ranks.length) {
        task.writeCheckpoint();
      }
    }
  }

  private static String measureIdleCost(TaskState.Opener worker, Accounts accounts)
      throws IOException {
    List<TaskState> tasks = new ArrayList<>();
    long[] before = {};
    // The first half loads classes and fills pools.
    for (int index = 0; index < 2 * IDLE_TASK_COUNT; index++) {
      if (index == IDLE_TASK_COUNT) {
        before = readUsage();
      }
      TaskState task = worker.openTask("idle-" + index + "/");
      tasks.add(task);
      updateRows(
          task, accounts, IntStream.range(0, IDLE_KEY_COUNT).toArray(), new int[IDLE_KEY_COUNT]);
    }
    long[] after = readUsage();
    for (TaskState task : tasks) {
      task.close();
    }
    return "idle_heap_kb=%.1f idle_resident_kb=%.1f idle_files=%.1f"
        .formatted(
            (double) (after[0] - before[0]) / IDLE_TASK_COUNT / 1e3,
            (double) (after[1] - before[1]) / IDLE_TASK_COUNT / 1e3,
            (double) (after[2] - before[2]) / IDLE_TASK_COUNT);
  }

  /** Reads a key from the tail of the distribution. */
  private String measureRestore(TaskState.Opener worker, Accounts accounts, int[] counts)
      throws IOException {
    long startNanos = System.nanoTime();
    try (TaskState task = worker.openTask(PREFIX)) {
      int rank = keyCount / 2;
      long count = task.readRow(accounts.encodeKey(rank));
      if (count != counts[rank]) {
        throw new CommandException("the restored count is " + count + ", expected " + counts[rank]);
      }
      return "first_read_ms=" + (System.nanoTime() - startNanos) / 1_000_000;
    }
  }

  /** Returns the live heap's bytes, the resident bytes and the number of open files. */
  private static long[] readUsage() throws IOException {
    ManagementFactory.getMemoryMXBean().gc();
    String resident =
        Files.readString(Path.of("/proc/self/status"))
            .replaceAll("(?s).*VmRSS:\\s*([0-9]+).*", "$1");
    try (Stream<Path> files = Files.list(Path.of("/proc/self/fd"))) {
      return new long[] {
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed(),
        Long.parseLong(resident) << 10,
        files.count()
      };
    }
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
