package dev.braid.core.control;

import java.util.concurrent.TimeUnit;

/**
 * What an operator chooses about restores and placement. All coordinators should have the same
 * settings. None of them affects safety.
 *
 * @param hasRestoreBudget whether restoring workers share a part of the store's capacity
 * @param storeBytesPerSecond the bandwidth that the object store gives this cluster
 * @param storeRequestsPerSecond the request rate that the object store gives this cluster
 * @param hasRebalancing whether tasks move to workers that join while a job runs, and off
 *     overloaded ones
 * @param rebalanceDelayMillis how long the set of workers must be unchanged before new ones get
 *     tasks
 * @param hasStandbys whether a worker in another rack keeps each aggregate task's state in its disk
 *     cache, and succeeds the task's worker. A lost rack then downloads only recent changes. It is
 *     off by default because it doubles the disk space and reads everything that checkpoints and
 *     compactions write, while active keys are fresh as early without it. Turn it on if cold keys
 *     must be quick soon after a rack loss and the store's bandwidth is low. See
 *     journal/rack-loss.md
 */
public record CoordinatorSettings(
    boolean hasRestoreBudget,
    long storeBytesPerSecond,
    long storeRequestsPerSecond,
    boolean hasRebalancing,
    long rebalanceDelayMillis,
    boolean hasStandbys) {
  private static final long MAX_REBALANCE_DELAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  public static final CoordinatorSettings DEFAULT =
      new CoordinatorSettings(true, 10L << 30, 20_000, true, 60_000, false);

  public CoordinatorSettings {
    checkRange("the store's bytes a second", storeBytesPerSecond, 1, 1L << 50);
    checkRange("the store's requests a second", storeRequestsPerSecond, 1, 1L << 30);
    checkRange("the rebalance delay in ms", rebalanceDelayMillis, 0, MAX_REBALANCE_DELAY_MILLIS);
  }

  public CoordinatorSettings withRestoreBudget(boolean hasRestoreBudget) {
    return new CoordinatorSettings(
        hasRestoreBudget,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        hasRebalancing,
        rebalanceDelayMillis,
        hasStandbys);
  }

  public CoordinatorSettings withStoreBytesPerSecond(long storeBytesPerSecond) {
    return new CoordinatorSettings(
        hasRestoreBudget,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        hasRebalancing,
        rebalanceDelayMillis,
        hasStandbys);
  }

  public CoordinatorSettings withRebalancing(boolean hasRebalancing) {
    return new CoordinatorSettings(
        hasRestoreBudget,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        hasRebalancing,
        rebalanceDelayMillis,
        hasStandbys);
  }

  public CoordinatorSettings withRebalanceDelayMillis(long rebalanceDelayMillis) {
    return new CoordinatorSettings(
        hasRestoreBudget,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        hasRebalancing,
        rebalanceDelayMillis,
        hasStandbys);
  }

  public CoordinatorSettings withStandbys(boolean hasStandbys) {
    return new CoordinatorSettings(
        hasRestoreBudget,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        hasRebalancing,
        rebalanceDelayMillis,
        hasStandbys);
  }

  private static void checkRange(String parameter, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be from %d to %d, but is %d".formatted(parameter, minimum, maximum, value));
    }
  }
}
