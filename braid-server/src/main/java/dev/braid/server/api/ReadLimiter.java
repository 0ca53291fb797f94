package dev.braid.server.api;

import dev.braid.server.http.HttpException;
import dev.braid.server.http.Response;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the cost of unanswered reads, which pile up while one of their keys recovers. At the
 * limit, a new read evicts those that have waited longest, so they take nothing from healthy keys.
 */
final class ReadLimiter {
  /** A younger read may not be waiting at all. This also bounds the cost of the evicted reads. */
  static final long MIN_EVICTION_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** An estimate for a key's parsed form, its query, its result and its part of the reply. */
  private static final int KEY_OVERHEAD_BYTES = 400;

  /** The same for a request's target, futures and callbacks. */
  private static final int REQUEST_OVERHEAD_BYTES = 2_048;

  /** A read counts as small up to this part of the limit. */
  private static final int SMALL_READ_DIVISOR = 256;

  /** Small reads can use this part of the limit however much the large ones use. */
  private static final int SMALL_SHARE_DIVISOR = 8;

  interface Read {
    /** Once {@code eviction} has completed, the read must end as it would at its timeout. */
    CompletableFuture<Response> startRead(CompletableFuture<?> eviction);
  }

  private record Reservation(long cost, long startNanos, CompletableFuture<Boolean> eviction) {}

  private final long maxCost;
  private final LongSupplier nanoClock;

  /** Oldest first. Guarded by {@code this}, like the sums. */
  private final Set<Reservation> reservations = new LinkedHashSet<>();

  private long totalCost;
  private long smallReadCost;

  ReadLimiter(long maxCost, LongSupplier nanoClock) {
    this.maxCost = maxCost;
    this.nanoClock = nanoClock;
  }

  static long estimateHeapBytes(int keyCount, int keyBytes) {
    return REQUEST_OVERHEAD_BYTES + (long) KEY_OVERHEAD_BYTES * keyCount + 4L * keyBytes;
  }

  /** Starts {@code read}, or throws an {@link HttpException} if there is no room for it. */
  CompletableFuture<Response> runRead(long cost, Read read) {
    Reservation reservation =
        new Reservation(cost, nanoClock.getAsLong(), new CompletableFuture<>());
    List<Reservation> evicted = new ArrayList<>(0);
    boolean isReserved = tryReserve(reservation, evicted);
    evicted.forEach(waiting -> waiting.eviction().complete(true));
    if (!isReserved) {
      throw HttpException.ofUnavailable("too many reads are waiting on this node");
    }
    try {
      return read.startRead(reservation.eviction())
          .whenComplete((response, failure) -> releaseReservation(reservation));
    } catch (RuntimeException failure) {
      releaseReservation(reservation);
      throw failure;
    }
  }

  private synchronized boolean tryReserve(Reservation reservation, List<Reservation> evicted) {
    for (Iterator<Reservation> waiting = reservations.iterator(); totalCost >= maxCost; ) {
      Reservation oldest = waiting.next();
      if (reservation.startNanos() - oldest.startNanos() < MIN_EVICTION_AGE_NANOS) {
        break;
      }
      waiting.remove();
      addCost(-oldest.cost());
      evicted.add(oldest);
    }
    boolean hasRoom =
        totalCost < maxCost
            || (isSmall(reservation.cost()) && smallReadCost < maxCost / SMALL_SHARE_DIVISOR);
    if (hasRoom) {
      reservations.add(reservation);
      addCost(reservation.cost());
    }
    return hasRoom;
  }

  private synchronized void releaseReservation(Reservation reservation) {
    if (reservations.remove(reservation)) {
      addCost(-reservation.cost());
    }
  }

  private void addCost(long cost) {
    totalCost += cost;
    smallReadCost += isSmall(Math.abs(cost)) ? cost : 0;
  }

  private boolean isSmall(long cost) {
    return cost <= maxCost / SMALL_READ_DIVISOR;
  }
}
