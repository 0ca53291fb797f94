package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.connectors.storage.BlockingObjectStore;
import dev.braid.connectors.storage.BlockingObjectStores;
import java.io.PrintWriter;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale submit}. */
@Command(
    name = "submit",
    description = "Submits the main job, and times its start.",
    showDefaultValues = true,
    sortOptions = false)
final class SubmitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private ScaleJob job;

  @Option(
      names = "--state-mb",
      description = "The state of each owner, in MB, which the processes of `seed` write.")
  private @Nullable Double megabytes;

  @Option(
      names = "--rack-state-mb",
      paramLabel = "RACK=MB",
      description = "The state of each owner that starts in this rack, if that is more.")
  private Map<String, Double> megabytesByRack = new HashMap<>();

  @Option(names = "--storage", paramLabel = "URI", description = "The cluster's object store.")
  private @Nullable URI storage;

  @Option(names = "--seeders", description = "The number of processes of `seed`.")
  private int seederCount = 1;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    PrintWriter output = spec.commandLine().getOut();
    if (megabytes == null) {
      job.submitJob(input, output);
      return 0;
    }
    if (storage == null) {
      throw new CommandException("--state-mb needs --storage");
    }
    try (BlockingObjectStore store = BlockingObjectStores.openStore(storage)) {
      new SeededStart(job, new SeedExchange(store, job.name, job.timeout), seederCount, output)
          .startJob(input, megabytes, megabytesByRack);
    }
    return 0;
  }
}
