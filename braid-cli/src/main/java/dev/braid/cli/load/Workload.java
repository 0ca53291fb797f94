package dev.braid.cli.load;

import dev.braid.cli.CommandException;
import java.time.Duration;

/**
 * The options that determine every event.
 *
 * @param celebrityShare the fraction of events that go to the current celebrity seller
 * @param celebrityPeriodEvents the number of events after which another seller is the celebrity
 * @param startMillis the timestamp of event 0
 * @param eventsPerSecond the number of events in one second of timestamps
 */
public record Workload(
    long seed,
    int sellerCount,
    double celebrityShare,
    long celebrityPeriodEvents,
    long startMillis,
    int eventsPerSecond) {
  public static final int DEFAULT_SELLER_COUNT = 1_000_000;
  public static final double DEFAULT_CELEBRITY_SHARE = 0.25;

  /** The {@code celebrityPeriodEvents} of a celebrity that never changes. */
  public static final long CONSTANT_CELEBRITY = Long.MAX_VALUE;

  /** Keeps item numbers within an {@code int}. */
  public static final int MAX_SELLER_COUNT = 100_000_000;

  public Workload {
    if (sellerCount < 1 || sellerCount > MAX_SELLER_COUNT) {
      throw new CommandException(
          "The seller count must be from 1 to " + MAX_SELLER_COUNT + ", but is " + sellerCount);
    }
    if (!(celebrityShare >= 0 && celebrityShare <= 1)) {
      throw new CommandException(
          "The celebrity share must be from 0 to 1, but is " + celebrityShare);
    }
    if (eventsPerSecond < 1) {
      throw new CommandException("The rate must be at least 1 event/s, but is " + eventsPerSecond);
    }
    if (celebrityPeriodEvents < 1) {
      throw new CommandException(
          "The celebrity period must be at least 1 event, but is " + celebrityPeriodEvents);
    }
  }

  /** Returns the number of events in {@code duration} at the rate {@code eventsPerSecond}. */
  public static long countEvents(Duration duration, int eventsPerSecond) {
    return (long) ((double) duration.toMillis() * eventsPerSecond / 1_000);
  }
}
