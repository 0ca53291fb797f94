package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.SeedExchange.Outcome;
import dev.braid.benchmarks.scale.SeedExchange.Round;
import dev.braid.benchmarks.scale.SeedExchange.Target;
import dev.braid.benchmarks.state.SeededCheckpoint;
import dev.braid.benchmarks.state.StateSeeder;
import dev.braid.cli.CommandException;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import dev.braid.core.host.BaseStores;
import dev.braid.core.job.JobTopology;
import dev.braid.core.job.TaskId;
import dev.braid.core.job.TaskKind;
import dev.braid.core.metadata.MetadataCodec;
import dev.braid.core.metadata.TaskMetadata;
import dev.braid.core.plan.ViewPlan;
import dev.braid.core.transfer.JobDescription;
import dev.braid.state.CheckpointId;
import dev.braid.state.StoreSpecification;
import dev.braid.state.format.Manifest;
import dev.braid.state.store.StoreSettings;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale seed}. */
@Command(
    name = "seed",
    description =
        "Writes one share of the checkpoints that `submit --state-mb` asks for, and ends with that command.",
    showDefaultValues = true,
    sortOptions = false)
final class SeedCommand implements Callable<Integer> {
  private static final StoreSettings STORE_SETTINGS = StoreSettings.forMemoryBudget(1L << 30);

  /** Larger tasks are seeded one at a time, by all cores, which bounds the heap of the sorts. */
  private static final int MAX_CONCURRENT_TASK_ROWS = 1_000_000;

  /** The uploads of all seeders together. More would delay the coordinators' requests. */
  private static final int MAX_RUNNING_UPLOADS = 256;

  @Spec private CommandSpec spec;

  @Option(names = "--job", required = true, description = "The job's name.")
  private String jobName = "";

  @Option(
      names = "--storage",
      required = true,
      paramLabel = "URI",
      description = "The cluster's object store.")
  private URI storage;

  @Option(names = "--seeder", description = "This seeder's index, from 0.")
  private int seederIndex;

  @Option(names = "--seeders", description = "The number of seeders.")
  private int seederCount = 1;

  @Option(names = "--timeout", description = "For each request of `submit`, and each upload.")
  private Duration timeout = Duration.ofMinutes(30);

  private final Semaphore uploadPermits = new Semaphore(0);

  @Override
  public Integer call() {
    if (seederIndex < 0 || seederIndex >= seederCount) {
      throw new CommandException(
          "--seeder (%d) must be from 0 to below --seeders (%d)"
              .formatted(seederIndex, seederCount));
    }
    uploadPermits.release((MAX_RUNNING_UPLOADS + seederCount - 1) / seederCount);
    try (BlockingObjectStore store = BlockingObjectStores.openStore(storage)) {
      SeedExchange exchange = new SeedExchange(store, jobName, timeout);
      for (int roundIndex = 0; ; roundIndex++) {
        Round round = exchange.waitForRound(roundIndex);
        if (round.targets().isEmpty()) {
          return 0;
        }
        try {
          exchange.publishOutcome(
              roundIndex, seederIndex, new Outcome(seedShare(exchange, round), ""));
        } catch (RuntimeException | OutOfMemoryError failure) {
          exchange.publishOutcome(roundIndex, seederIndex, new Outcome(0, failure.toString()));
          throw failure;
        }
      }
    }
  }

  /** Returns the written bytes. */
  private long seedShare(SeedExchange exchange, Round round) {
    long startMillis = System.currentTimeMillis();
    JobTopology job = JobDescription.decodeDescription(round.jobDescription()).topology();
    List<Target> targets =
        IntStream.range(0, round.targets().size())
            .filter(index -> index % seederCount == seederIndex)
            .mapToObj(round.targets()::get)
            .toList();
    boolean hasLargeTask =
        targets.stream().anyMatch(target -> target.toRow() > MAX_CONCURRENT_TASK_ROWS);
    long writtenBytes =
        (hasLargeTask ? targets.stream() : targets.parallelStream())
            .mapToLong(target -> seedTask(exchange, job, target))
            .sum();
    spec.commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "seeded %d tasks with %d rows and %.1f MB in %d ms%n",
            targets.size(),
            targets.stream().mapToLong(target -> target.toRow() - target.fromRow()).sum(),
            writtenBytes / 1e6,
            System.currentTimeMillis() - startMillis);
    return writtenBytes;
  }

  private long seedTask(SeedExchange exchange, JobTopology job, Target target) {
    int viewIndex =
        job.plan().views().stream()
            .map(ViewPlan::name)
            .toList()
            .indexOf(target.view().getViewName());
    TaskId task = new TaskId(TaskKind.AGGREGATE, viewIndex, target.owner());
    String prefix = job.getStoragePrefix(task);
    SeededRows rows =
        new SeededRows(target.view(), target.owner(), job.parallelism().aggregateCount());
    long[] numbers = LongStream.range(target.fromRow(), target.toRow()).toArray();
    SeededCheckpoint.sortByHash(numbers, rows::encodeKey);
    SeededCheckpoint checkpoint =
        new SeededCheckpoint(
            target.fromRow() == 0
                ? describeEmptyState(job, task)
                : StateSeeder.readManifest(exchange.store(), prefix),
            (name, content) -> uploadObject(exchange, prefix + name, content),
            STORE_SETTINGS.segmentBytes() / SeededRows.ROW_BYTES,
            STORE_SETTINGS.blockBytes());
    checkpoint.writeRun(numbers, rows::encodeKey, rows::fillWords);
    return checkpoint.writeManifest();
  }

  /** The checkpoint after this one precedes those of all epochs. No row in it is unconfirmed. */
  private static Manifest describeEmptyState(JobTopology job, TaskId task) {
    StoreSpecification store = BaseStores.specifyStore(job, task);
    return new Manifest(
        new CheckpointId(0, 0),
        store.merger().getWidth(),
        store.residentWidth(),
        List.of(),
        List.of(),
        MetadataCodec.encodeMetadata(TaskMetadata.createInitial(job, task)),
        store.stateName());
  }

  private void uploadObject(SeedExchange exchange, String name, byte[] content) {
    uploadPermits.acquireUninterruptibly();
    try {
      exchange.putObject(name, content);
    } finally {
      uploadPermits.release();
    }
  }
}
