package dev.braid.server.node;

import java.util.concurrent.TimeUnit;

/** Infers from a worker's round trip to its peers that its packets queue on its own machine. */
final class CongestionDetector {
  /** A healthy round trip can include two rounds, and the writes of a batch to all workers. */
  private static final int MIN_ROUND_TRIP_MILLIS = 250;

  /** The response to congestion shortens the round trip, although the cause may remain. */
  private static final long HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long endNanos = Long.MIN_VALUE;

  /** Takes the newest median round trip, and returns whether the worker counts as congested. */
  boolean recordRoundTrip(int roundTripMillis, long nowNanos) {
    if (roundTripMillis >= MIN_ROUND_TRIP_MILLIS) {
      endNanos = nowNanos + HOLD_NANOS;
    }
    return nowNanos < endNanos;
  }
}
