package dev.braid.benchmarks.scale;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code braid-scale verify}. */
@Command(
    name = "verify",
    description =
        "Checks every key's row in the result topics against the load and the probes of `measure`. It needs many cores, so give it another machine.",
    showDefaultValues = true,
    sortOptions = false)
final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private InputOptions input;
  @Mixin private LoadOptions load;

  @Option(names = "--job", required = true, description = "The job's name.")
  private String jobName;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {

    UniqueProbes probes = load.createProbes(input.partitionCount);
    HotKeyProbes hotKeyProbes = new HotKeyProbes(load);
    ResultCheck check = new ResultCheck(input.kafka, jobName, probes.getSellerLimit());
    boolean isExact =
        check.verifyTopics(
            expectedRows -> {
              expectedRows.countEvents(load.createGenerator()::generateEvent, load.countEvents());
              expectedRows.countEvents(probes::createEvent, probes.size());
              expectedRows.countEvents(hotKeyProbes::createEvent, hotKeyProbes.countEvents());
              load.sleepUntil(Duration.ofSeconds(load.getDurationSeconds()));
            },
            spec.commandLine().getOut());
    return isExact ? 0 : 1;
  }
}
