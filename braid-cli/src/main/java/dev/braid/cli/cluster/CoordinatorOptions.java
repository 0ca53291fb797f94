package dev.braid.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.braid.cli.CommandException;
import dev.braid.core.control.CoordinatorSettings;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that {@code braid coordinator} and {@code braid cluster up} share. */
public final class CoordinatorOptions {
  private static final int MEBIBYTE_SHIFT = 20;

  @Option(
      names = "--restore-budget",
      negatable = true,
      description =
          "Limit the restores of all workers together to 90%% of the store's bandwidth and requests. Default: on.")
  private @Nullable Boolean hasRestoreBudget;

  @Option(
      names = "--store-bandwidth",
      paramLabel = "SIZE",
      converter = MebibyteConverter.class,
      description = "What the object store delivers in a second, such as 500m. Default: 10g.")
  private @Nullable Integer storeMebibytesPerSecond;

  @Option(
      names = "--store-requests",
      paramLabel = "N",
      description = "The requests that the object store serves in a second. Default: 20000.")
  private @Nullable Long storeRequestsPerSecond;

  @Option(
      names = "--rebalance",
      negatable = true,
      description =
          "Move tasks to workers that join while a job runs, and off overloaded ones. Default: on.")
  private @Nullable Boolean hasRebalancing;

  @Option(
      names = "--rebalance-delay",
      paramLabel = "DURATION",
      description = "How long no worker must have joined or failed before that. Default: 60s.")
  private @Nullable Duration rebalanceDelay;

  @Option(
      names = "--standbys",
      negatable = true,
      description =
          "Keep each task's state in the disk cache of a worker in another rack. Default: off.")
  private @Nullable Boolean hasStandbys;

  /** Returns {@code base} with the values of the options that were given. */
  public CoordinatorSettings overrideSettings(CoordinatorSettings base) {
    try {
      return new CoordinatorSettings(
          requireNonNullElse(hasRestoreBudget, base.hasRestoreBudget()),
          storeMebibytesPerSecond == null
              ? base.storeBytesPerSecond()
              : (long) storeMebibytesPerSecond << MEBIBYTE_SHIFT,
          requireNonNullElse(storeRequestsPerSecond, base.storeRequestsPerSecond()),
          requireNonNullElse(hasRebalancing, base.hasRebalancing()),
          rebalanceDelay == null ? base.rebalanceDelayMillis() : rebalanceDelay.toMillis(),
          requireNonNullElse(hasStandbys, base.hasStandbys()));
    } catch (IllegalArgumentException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
  }

  /** Returns the options that yield {@code settings}, with the bandwidth rounded to mebibytes. */
  static List<String> formatArguments(CoordinatorSettings settings) {
    return List.of(
        formatSwitch("restore-budget", settings.hasRestoreBudget()),
        "--store-bandwidth=" + Math.max(1, settings.storeBytesPerSecond() >> MEBIBYTE_SHIFT) + "m",
        "--store-requests=" + settings.storeRequestsPerSecond(),
        formatSwitch("rebalance", settings.hasRebalancing()),
        "--rebalance-delay=" + settings.rebalanceDelayMillis() + "ms",
        formatSwitch("standbys", settings.hasStandbys()));
  }

  private static String formatSwitch(String name, boolean isOn) {
    return (isOn ? "--" : "--no-") + name;
  }
}
