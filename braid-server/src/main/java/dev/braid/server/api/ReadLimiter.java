package dev.braid.server.api;

import dev.braid.core.read.ReadEviction;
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
import org.jspecify.annotations.Nullable;

/**
 * Bounds the cost of unanswered reads, which pile up while one of their keys recovers. At the
 * limit, a new read evicts those that have waited longest, so they take nothing from healthy keys.
 * If the reads are only queued, the new one is refused instead.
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

  /** Bounds the time that refusals spend on passing over reads that may not be evicted. */
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  interface Read {
    /** Once {@code eviction} has completed, the read must end as it would at its timeout. */
    CompletableFuture<Response> startRead(Eviction eviction);
  }

  /** Completes when its read is evicted. That is allowed unless the read reports otherwise. */
  static final class Eviction extends CompletableFuture<Boolean> implements ReadEviction {
    private volatile boolean isAllowed = true;

    @Override
    public boolean isRequested() {
      return isDone();
    }

    @Override
    public void setAllowed(boolean isAllowedNow) {
      isAllowed = isAllowedNow;
    }
  }

  private record Reservation(long cost, long startNanos, Eviction eviction) {}

  private final long maxCost;
  private final LongSupplier nanoClock;

  /** Oldest first. Guarded by {@code this}, like the sums. */
  private final Set<Reservation> reservations = new LinkedHashSet<>();

  private long totalCost;
  private long smallReadCost;
  private long nextScanNanos = Long.MIN_VALUE;

  ReadLimiter(long maxCost, LongSupplier nanoClock) {
    this.maxCost = maxCost;
    this.nanoClock = nanoClock;
  }

  static long estimateHeapBytes(int keyCount, int keyBytes) {
    return REQUEST_OVERHEAD_BYTES + (long) KEY_OVERHEAD_BYTES * keyCount + 4L * keyBytes;
  }

  /** Throws as {@link #runRead} would, so that a read can be refused before it is parsed. */
  void checkRoom(long cost) {
    admitRead(cost, null);
  }

  /** Starts {@code read}, or throws an {@link HttpException} if there is no room for it. */
  CompletableFuture<Response> runRead(long cost, Read read) {
    Reservation reservation = new Reservation(cost, nanoClock.getAsLong(), new Eviction());
    admitRead(cost, reservation);
    try {
      return read.startRead(reservation.eviction())
          .whenComplete((response, failure) -> releaseReservation(reservation));
    } catch (RuntimeException failure) {
      releaseReservation(reservation);
      throw failure;
    }
  }

  private void admitRead(long cost, @Nullable Reservation reservation) {
    List<Reservation> evicted = new ArrayList<>(0);
    boolean hasRoom = tryReserve(cost, reservation, evicted);
    evicted.forEach(waiting -> waiting.eviction().complete(true));
    if (!hasRoom) {
      throw HttpException.ofUnavailable("too many reads are waiting on this node");
    }
  }

  private synchronized boolean tryReserve(
      long cost, @Nullable Reservation reservation, List<Reservation> evicted) {
    if (totalCost >= maxCost) {
      selectEvictedReads(evicted);
    }
    boolean hasRoom =
        totalCost < maxCost || (isSmall(cost) && smallReadCost < maxCost / SMALL_SHARE_DIVISOR);
    if (hasRoom && reservation != null) {
      reservations.add(reservation);
      addCost(cost);
    }
    return hasRoom;
  }

  private void selectEvictedReads(List<Reservation> evicted) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos < nextScanNanos) {
      return;
    }
    boolean hasSkippedRead = false;
    Iterator<Reservation> waiting = reservations.iterator();
    while (totalCost >= maxCost && waiting.hasNext()) {
      Reservation oldest = waiting.next();
      if (nowNanos - oldest.startNanos() < MIN_EVICTION_AGE_NANOS) {
        break;
      }
      if (oldest.eviction().isAllowed) {
        waiting.remove();
        addCost(-oldest.cost());
        evicted.add(oldest);
      } else {
        hasSkippedRead = true;
      }
    }
    if (hasSkippedRead && totalCost >= maxCost) {
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    }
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
