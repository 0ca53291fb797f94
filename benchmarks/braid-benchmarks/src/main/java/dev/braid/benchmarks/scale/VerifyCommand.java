package dev.braid.benchmarks.scale;

import dev.braid.benchmarks.scale.PromiseViolations.Promise;
import dev.braid.cli.CommandException;
import dev.braid.cli.pollenfeed.JobInstance;
import dev.braid.cli.pollenfeed.PartitionShare;
import dev.braid.cli.pollenfeed.Row;
import dev.braid.cli.pollenfeed.RowListener;
import dev.braid.cli.pollenfeed.View;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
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

  @Option(names = "--verifier", description = "This verifier's index, from 0.")
  private int verifierIndex;

  @Option(
      names = "--verifiers",
      description = "The number of verifiers, which share the result partitions.")
  private int verifierCount = 1;

  @Option(names = "--timeout", description = "For the last updates of seeded keys.")
  private Duration timeout = Duration.ofMinutes(2);

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (verifierIndex < 0 || verifierIndex >= verifierCount) {
      throw new CommandException(
          "--verifier (%d) must be from 0 to below --verifiers (%d)"
              .formatted(verifierIndex, verifierCount));
    }
    PartitionShare share = new PartitionShare(verifierIndex, verifierCount);
    Map<View, Predicate<String>> keyFilters = createKeyFilters(share);

    UniqueProbes probes = load.createProbes(input.partitionCount);
    HotKeyProbes hotKeyProbes = new HotKeyProbes(load);
    TrackedEvents events = load.createTrackedEvents(probes, input.partitionCount);
    PromiseViolations violations = new PromiseViolations();
    Function<View, RowChecker> checkers =
        RowChecker.createCheckers(events, events::countEvents, violations);
    SeededUpdates updates = load.createSeededUpdates();
    SeededUpdateChecker sellerUpdates = new SeededUpdateChecker(View.SELLERS, updates, violations);
    SeededUpdateChecker itemUpdates = new SeededUpdateChecker(View.ITEMS, updates, violations);
    Function<View, SeededUpdateChecker> updateCheckers =
        view -> view == View.SELLERS ? sellerUpdates : itemUpdates;
    PrintWriter output = spec.commandLine().getOut();
    ResultCheck check = new ResultCheck(input.kafka, jobName, events.getSellerLimit(), share);
    boolean isExact =
        check.verifyTopics(
            expectedRows -> {
              expectedRows.countEvents(load.createGenerator()::generateEvent, load.countEvents());
              expectedRows.countEvents(probes::createEvent, probes.size());
              expectedRows.countEvents(hotKeyProbes::createEvent, hotKeyProbes.countEvents());
              expectedRows.countEvents(events::createEvent, events.countEvents());
              keyFilters.forEach(expectedRows::retainKeys);
              load.sleepUntil(Duration.ofSeconds(load.getDurationSeconds()));
              keyFilters.forEach(
                  (view, filter) ->
                      output.printf(
                          "%d updates of seeded keys in %s%n",
                          updateCheckers.apply(view).waitForUpdates(filter, timeout),
                          view.getViewName()));
            },
            new Listener(checkers, updateCheckers),
            output);
    if (!isExact) {
      violations.addViolation(Promise.P1, "the comparison with the input, above, has violations");
    }
    violations.printOutcomes(output, Promise.P1, Promise.P2, Promise.P5);
    return violations.getExitCode();
  }

  private Map<View, Predicate<String>> createKeyFilters(PartitionShare share)
      throws InterruptedException, ExecutionException {
    Map<View, Predicate<String>> filters = new EnumMap<>(View.class);
    try (Admin admin = input.createAdmin()) {
      for (View view : View.values()) {
        List<String> topics = List.of(JobInstance.ofName(jobName).getTopic(view));
        int partitionCount =
            admin
                .describeTopics(topics)
                .allTopicNames()
                .get()
                .values()
                .iterator()
                .next()
                .partitions()
                .size();
        filters.put(view, key -> share.hasKey(key, partitionCount));
      }
    }
    return filters;
  }

  private record Listener(
      Function<View, RowChecker> checkers, Function<View, SeededUpdateChecker> updateCheckers)
      implements RowListener {
    @Override
    public void acceptRow(View view, int key, Row row, long arrivalNanos) {
      checkers.apply(view).checkTopicRow(key, row);
    }

    @Override
    public boolean acceptUnnumberedRow(View view, String key, Row row) {
      return updateCheckers.apply(view).checkRow(key, row);
    }
  }
}
