package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.state.SeededCheckpoint;
import dev.braid.cli.CommandException;
import dev.braid.cli.client.BraidClient;
import dev.braid.cli.client.TaskInfo;
import dev.braid.cli.load.Event;
import dev.braid.cli.load.EventType;
import dev.braid.cli.load.KafkaEventWriter;
import dev.braid.cli.pollenfeed.View;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.state.store.StoreSettings;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale seed}. */
@Command(
    name = "seed",
    description =
        "Cancels the submitted job, and writes rows into the checkpoints of one share of its owners. `submit` then resumes it.",
    showDefaultValues = true,
    sortOptions = false)
final class SeedCommand implements Callable<Integer> {
  /** A task checkpoints only after input, and a seeded checkpoint needs a real one's metadata. */
  static final Event FIRST_EVENT = new Event(0, 0, EventType.CLICK, 0, 0, 0, 0);

  private static final StoreSettings STORE_SETTINGS = StoreSettings.forMemoryBudget(1L << 30);

  /** Larger tasks are seeded one at a time, by all cores, which bounds the heap of the sorts. */
  private static final int MAX_CONCURRENT_TASK_ROWS = 1_000_000;

  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private ScaleJob job;

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URI",
      description = "The cluster's object store.")
  private URI storage;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "EPOCH_SECONDS",
      description = "When the job is cancelled. Every seeder must have listed its tasks by then.")
  private long startEpochSeconds;

  @Option(names = "--state-mb", description = "The state of each owner, in MB.")
  private double megabytes;

  @Option(
      names = "--rack-state-mb",
      paramLabel = "RACK=MB",
      description = "The state of each owner that is now in this rack, if that is more.")
  private Map<String, Double> megabytesByRack = new HashMap<>();

  @Option(names = "--seeder", description = "This seeder's index, from 0.")
  private int seederIndex;

  @Option(names = "--seeders", description = "The number of seeders.")
  private int seederCount = 1;

  private record Target(String prefix, SeededRows rows, int rowCount) {}

  @Override
  public Integer call() throws InterruptedException, IOException {
    if (seederIndex < 0 || seederIndex >= seederCount) {
      throw new CommandException(
          "--seeder (%d) must be from 0 to below --seeders (%d)"
              .formatted(seederIndex, seederCount));
    }
    BraidClient client = job.createClient();
    List<Target> targets = listTargets(client);
    TimeUnit.MILLISECONDS.sleep(
        TimeUnit.SECONDS.toMillis(startEpochSeconds) - System.currentTimeMillis());
    if (seederIndex == 0) {
      cancelAfterFirstEvent(client);
    }
    job.waitForState(client, "cancelled");
    long startMillis = System.currentTimeMillis();
    try (BlockingObjectStore store = BlockingObjectStores.openStore(storage)) {
      Predicate<Target> isLarge = target -> target.rowCount() > MAX_CONCURRENT_TASK_ROWS;
      long writtenBytes =
          targets.parallelStream()
                  .filter(isLarge.negate())
                  .mapToLong(target -> seedTask(store, target))
                  .sum()
              + targets.stream().filter(isLarge).mapToLong(target -> seedTask(store, target)).sum();
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "seeded %d tasks with %d rows and %.1f MB in %d ms%n",
              targets.size(),
              targets.stream().mapToLong(Target::rowCount).sum(),
              writtenBytes / 1e6,
              System.currentTimeMillis() - startMillis);
    }
    return 0;
  }

  private List<Target> listTargets(BraidClient client) {
    Map<String, String> racksByWorker = job.listRacksByWorker();
    if (!racksByWorker.values().containsAll(megabytesByRack.keySet())) {
      throw new CommandException(
          "--rack-state-mb has a rack without workers: " + megabytesByRack.keySet());
    }
    TaskLayout layout = new TaskLayout(client.listTasks(job.name));
    List<Target> targets = new ArrayList<>();
    for (View view : View.values()) {
      for (int owner = 0; owner < layout.getOwnerCount(); owner++) {
        TaskInfo task = layout.getTask(TaskLayout.formatOwner(view, owner));
        if (!task.isRunning()) {
          throw new CommandException(
              task.id() + " is " + task.state() + ", but the job must run until --start-at");
        }
        // Placement is periodic in the owner's index, so that could give one seeder a whole rack.
        if (Math.floorMod(HashCommon.murmurHash3(task.id().hashCode()), seederCount)
            == seederIndex) {
          double rackMegabytes =
              megabytesByRack.getOrDefault(racksByWorker.get(task.worker()), 0.0);
          targets.add(
              new Target(
                  task.storagePrefix(),
                  new SeededRows(view, owner, layout.getOwnerCount()),
                  SeededRows.countRows(Math.max(megabytes, rackMegabytes))));
        }
      }
    }
    return targets;
  }

  private void cancelAfterFirstEvent(BraidClient client) throws IOException {
    try (KafkaEventWriter writer = input.openProbeWriter()) {
      writer.writeEvent(FIRST_EVENT, 0, () -> {});
    }
    job.waitUntil(
        "a source has read the first event",
        () ->
            client.listTasks(job.name).stream()
                .anyMatch(
                    task ->
                        task.partition() != null
                            && task.metrics().getOrDefault("position", 0L) > 0));
    client.cancelJob(job.name, /* deleteState= */ false);
  }

  private static long seedTask(BlockingObjectStore store, Target target) {
    long[] numbers = LongStream.range(0, target.rowCount()).toArray();
    SeededCheckpoint.sortByHash(numbers, target.rows()::encodeKey);
    SeededCheckpoint checkpoint =
        new SeededCheckpoint(
            store,
            target.prefix(),
            STORE_SETTINGS.segmentBytes() / SeededRows.ROW_BYTES,
            STORE_SETTINGS.blockBytes());
    checkpoint.writeRun(numbers, target.rows()::encodeKey, target.rows()::fillWords);
    return checkpoint.writeManifest();
  }
}
