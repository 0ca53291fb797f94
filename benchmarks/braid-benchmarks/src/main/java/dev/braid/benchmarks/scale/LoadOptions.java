package dev.braid.benchmarks.scale;

import dev.braid.cli.CommandException;
import dev.braid.cli.load.EventGenerator;
import dev.braid.cli.load.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The options that determine the input. All commands of a run must get the same ones. */
final class LoadOptions {
  static final class PeriodConverter implements ITypeConverter<LoadPeriod> {
    @Override
    public LoadPeriod convert(String text) {
      return LoadPeriod.parsePeriod(text);
    }
  }

  @Option(
      names = "--load",
      required = true,
      split = ",",
      paramLabel = "START:SECONDS:RATE",
      converter = PeriodConverter.class,
      description = "Periods of load of all producers together, in seconds after --start-at.")
  List<LoadPeriod> periods = List.of();

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "EPOCH_SECONDS",
      description = "When the load starts.")
  long startEpochSeconds;

  @Option(names = "--sellers", description = "The number of sellers. Each has 20 items.")
  int sellerCount = Workload.DEFAULT_SELLER_COUNT;

  @Option(names = "--seed", description = "Determines the events.")
  long seed = 1;

  @Option(
      names = "--state-mb",
      description = "The option of `seed`. Pass it exactly if the job was seeded.")
  @Nullable Double seededMegabytes;

  @Option(names = "--owners", description = "The job's --parallelism. Required with --state-mb.")
  private int ownerCount;

  @Option(
      names = "--seeded-rate",
      description = "Further events a second, each for another seeded key of each view.")
  int seededUpdatesPerSecond = 1000;

  int countSeededRows() {
    return SeededRows.countRows(Objects.requireNonNullElse(seededMegabytes, 0.0));
  }

  /** The updates end early if every seeded row has had one. */
  SeededUpdates createSeededUpdates() {
    if (seededUpdatesPerSecond < 0 || (seededMegabytes != null && ownerCount < 1)) {
      throw new CommandException(
          "--seeded-rate (%d) must not be negative, and --state-mb needs a positive --owners (%d)"
              .formatted(seededUpdatesPerSecond, ownerCount));
    }
    return new SeededUpdates(
        Math.max(1, ownerCount),
        Math.toIntExact(
            Math.min(
                (long) seededUpdatesPerSecond * getDurationSeconds(),
                (long) countSeededRows() * ownerCount)));
  }

  EventGenerator createGenerator() {
    return new EventGenerator(
        new Workload(
            seed,
            sellerCount,
            Workload.DEFAULT_CELEBRITY_SHARE,
            Workload.CONSTANT_CELEBRITY,
            getStartMillis(),
            periods.get(0).eventsPerSecond()));
  }

  long getStartMillis() {
    return TimeUnit.SECONDS.toMillis(startEpochSeconds);
  }

  long countEvents() {
    return periods.stream().mapToLong(LoadPeriod::countEvents).sum();
  }

  int getDurationSeconds() {
    return periods.stream()
        .mapToInt(period -> period.startSeconds() + period.durationSeconds())
        .max()
        .orElse(0);
  }

  /** Returns at {@code offset} after the start, on this machine's wall clock. */
  void sleepUntil(Duration offset) throws InterruptedException {
    TimeUnit.MILLISECONDS.sleep(getStartMillis() + offset.toMillis() - System.currentTimeMillis());
  }

  TrackedEvents createTrackedEvents(UniqueProbes probes, int partitionCount) {
    return new TrackedEvents(probes.getSellerLimit(), getDurationSeconds(), partitionCount);
  }

  UniqueProbes createProbes(int partitionCount) {
    return new UniqueProbes(
        sellerCount, getDurationSeconds() * UniqueProbes.PROBES_PER_SECOND, partitionCount);
  }
}
