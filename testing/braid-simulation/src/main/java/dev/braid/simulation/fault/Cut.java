package dev.braid.simulation.fault;

import static dev.braid.simulation.runtime.Scheduler.MILLISECOND;

import dev.braid.simulation.runtime.SimulatedThread;
import java.util.List;

/**
 * Which packets of a group of workers are lost, and when.
 *
 * @param downNanos how long each outage of a flapping cut lasts
 * @param upNanos the time between two outages, or 0 for a continuous cut
 */
public record Cut(
    List<String> machines, Direction direction, long durationNanos, long downNanos, long upNanos) {
  /** The direction of the lost packets, as the group sees it. */
  public enum Direction {
    BOTH,
    OUTGOING,
    INCOMING
  }

  public static Cut of(List<String> machines, long durationNanos) {
    return new Cut(machines, Direction.BOTH, durationNanos, durationNanos, 0);
  }

  public Cut withDirection(Direction newDirection) {
    return new Cut(machines, newDirection, durationNanos, downNanos, upNanos);
  }

  public Cut withFlapping(long newDownNanos, long newUpNanos) {
    return new Cut(machines, direction, durationNanos, newDownNanos, newUpNanos);
  }

  boolean isFlapping() {
    return upNanos > 0;
  }

  boolean includesThread(SimulatedThread thread) {
    return machines.contains(thread.getProcess().getMachine());
  }

  /** Returns whether a packet is lost {@code elapsedNanos} after the cut has begun. */
  boolean losesPacket(boolean isOutgoing, long elapsedNanos) {
    return direction != (isOutgoing ? Direction.INCOMING : Direction.OUTGOING)
        && elapsedNanos % (downNanos + upNanos) < downNanos;
  }

  @Override
  public String toString() {
    String flapping =
        ", down for %d ms and up for %d ms"
            .formatted(downNanos / MILLISECOND, upNanos / MILLISECOND);
    return "%s (%s%s)".formatted(machines, direction, isFlapping() ? flapping : "");
  }
}
