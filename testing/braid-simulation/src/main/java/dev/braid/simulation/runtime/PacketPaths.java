package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

/**
 * The IP layer below TCP. A fault here loses and delays packets, and the sender retransmits them
 * with an exponential back-off, so an item is late rather than lost.
 *
 * @param <T> what a packet carries
 */
public final class PacketPaths<T> {
  /** Delays each matching packet by {@code delayNanos}, and loses a share {@code lossRate}. */
  public record PathFault<T>(Predicate<T> filter, double lossRate, long delayNanos) {
    public static <T> PathFault<T> ofCut(Predicate<T> filter) {
      return new PathFault<>(filter, 1, 0);
    }
  }

  /** The period in which the server's transport dials again, which bounds TCP's back-off. */
  public static final long MAX_RETRANSMISSION_NANOS = 1100 * MILLISECOND;

  /** Linux's minimum retransmission timeout. */
  static final long MIN_RETRANSMISSION_NANOS = 200 * MILLISECOND;

  /** After this silence the server's transport replaces a connection, whose data is then lost. */
  private static final long CONNECTION_TIMEOUT_NANOS = 2300 * MILLISECOND;

  private final SimulationContext context;
  private final ActiveFaults<PathFault<T>> faults;

  PacketPaths(SimulationContext context) {
    this.context = context;
    this.faults = new ActiveFaults<>(context.scheduler());
  }

  public ActiveFaults<PathFault<T>> getFaults() {
    return faults;
  }

  boolean isCut(T item) {
    return faults.findFault(fault -> fault.lossRate() == 1 && fault.filter().test(item)) != null;
  }

  /** Runs {@code onArrival} once {@code item} has arrived, which is at once without a fault. */
  void transmitItem(T item, Runnable onArrival) {
    transmitItem(item, () -> true, onArrival, () -> {});
  }

  /** Runs one of the two actions. An attempt fails unless {@code isWindowOpen} at that time. */
  void transmitItem(T item, BooleanSupplier isWindowOpen, Runnable onArrival, Runnable onTimeout) {
    attemptTransmission(
        new Transmission<>(
            item,
            context.getNanos() + CONNECTION_TIMEOUT_NANOS,
            isWindowOpen,
            onArrival,
            onTimeout),
        MIN_RETRANSMISSION_NANOS);
  }

  private record Transmission<T>(
      T item,
      long deadlineNanos,
      BooleanSupplier isWindowOpen,
      Runnable onArrival,
      Runnable onTimeout) {}

  private void attemptTransmission(Transmission<T> transmission, long backoffNanos) {
    T item = transmission.item();
    PathFault<T> fault = faults.findFault(candidate -> candidate.filter().test(item));
    long delayNanos = fault == null ? 0 : fault.delayNanos();
    boolean isLost =
        !transmission.isWindowOpen().getAsBoolean()
            || (fault != null && (isCut(item) || context.random().drawChance(fault.lossRate())));
    if (context.getNanos() > transmission.deadlineNanos()) {
      transmission.onTimeout().run();
    } else if (isLost) {
      context
          .scheduler()
          .schedule(
              Math.min(MAX_RETRANSMISSION_NANOS, backoffNanos + delayNanos),
              () -> attemptTransmission(transmission, 2 * backoffNanos));
    } else if (delayNanos > 0) {
      context.scheduler().schedule(delayNanos, transmission.onArrival());
    } else {
      transmission.onArrival().run();
    }
  }
}
