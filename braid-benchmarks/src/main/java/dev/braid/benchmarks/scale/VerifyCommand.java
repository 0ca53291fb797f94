package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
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
    TrackedEvents events = load.createTrackedEvents(probes, input.partitionCount);
    PromiseViolations violations = new PromiseViolations();
    Function<View, RowChecker> checkers =
        RowChecker.createCheckers(events, events::countEvents, violations);
    PrintWriter output = spec.commandLine().getOut();
    ResultCheck check = new ResultCheck(input.kafka, jobName, events.getSellerLimit());
    boolean isExact =
        check.verifyTopics(
            expectedRows -> {
              expectedRows.countEvents(load.createGenerator()::generateEvent, load.countEvents());
              expectedRows.countEvents(probes::createEvent, probes.size());
              expectedRows.countEvents(hotKeyProbes::createEvent, hotKeyProbes.countEvents());
              expectedRows.countEvents(events::createEvent, events.countEvents());
              expectedRows.countEvents(
                  index -> SeedCommand.FIRST_EVENT, load.seededMegabytes == null ? 0 : 1);
              load.sleepUntil(Duration.ofSeconds(load.getDurationSeconds()));
            },
            (view, key, row, arrivalNanos) -> checkers.apply(view).checkTopicRow(key, row),
            output);
    if (!isExact) {
      violations.addViolation(Promise.P1, "the comparison with the input, above, has violations");
    }
    violations.printOutcomes(output, Promise.P1, Promise.P2, Promise.P5);
    return violations.getExitCode();
  }
}
