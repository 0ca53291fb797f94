package dev.braid.server.api;

import dev.braid.core.read.ReadEviction;
import dev.braid.server.http.HttpException;
import dev.braid.server.http.Request;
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
  final class Eviction extends CompletableFuture<Boolean> implements ReadEviction {
    private final long startNanos = nanoClock.getAsLong();
    private volatile boolean isAllowed = true;
    private volatile boolean isOversized;

    /** The read's reservation. Guarded by the limiter. */
    private long cost;

    @Override
    public boolean isRequested() {
      return isDone();
    }

    @Override
    public void setAllowed(boolean isAllowedNow) {
      isAllowed = isAllowedNow;
    }

    @Override
    public boolean tryReserveBytes(long byteCount) {
      List<Eviction> evicted = new ArrayList<>(0);
      boolean hasRoom = byteCount <= 0 || tryGrowReservation(this, byteCount, evicted);
      evicted.forEach(waiting -> waiting.complete(true));
      return hasRoom;
    }

    @Override
    public void markOversized() {
      isOversized = true;
    }

    /** Returns the reply for a read that has ended without all its rows. */
    Response formatFailure(String unavailableMessage) {
      return (isOversized
              ? HttpException.ofConflict(
                  "the rows of this read exceed the worker's memory for reads; lower limit, or give the workers a larger heap")
              : HttpException.ofUnavailable(unavailableMessage))
          .getResponse();
    }
  }

  private final long maxCost;
  private final LongSupplier nanoClock;

  /** Oldest first. Guarded by {@code this}, like the sums. */
  private final Set<Eviction> reservations = new LinkedHashSet<>();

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
    Eviction reservation = new Eviction();
    admitRead(cost, reservation);
    try {
      return read.startRead(reservation)
          .whenComplete((response, failure) -> releaseReservation(reservation));
    } catch (RuntimeException failure) {
      releaseReservation(reservation);
      throw failure;
    }
  }

  /** Like {@link #runRead(long, Read)}, but an eviction of {@code request} evicts the read too. */
  CompletableFuture<Response> runRead(Request request, long cost, Read read) {
    return runRead(
        cost,
        eviction -> {
          var unused = request.eviction().thenAccept(eviction::complete);
          return read.startRead(eviction);
        });
  }

  private void admitRead(long cost, @Nullable Eviction reservation) {
    List<Eviction> evicted = new ArrayList<>(0);
    boolean hasRoom = tryReserve(cost, reservation, evicted);
    evicted.forEach(waiting -> waiting.complete(true));
    if (!hasRoom) {
      throw HttpException.ofUnavailable("too many reads are waiting on this node");
    }
  }

  private synchronized boolean tryReserve(
      long cost, @Nullable Eviction reservation, List<Eviction> evicted) {
    boolean hasRoom = makeRoom(cost, evicted);
    if (hasRoom && reservation != null) {
      reservations.add(reservation);
      reservation.cost = cost;
      addCost(cost);
    }
    return hasRoom;
  }

  private synchronized boolean tryGrowReservation(
      Eviction reservation, long addedCost, List<Eviction> evicted) {
    long cost = reservation.cost + addedCost;
    if (cost > maxCost) {
      reservation.markOversized();
      return false;
    }
    if (!makeRoom(cost, evicted) || !reservations.contains(reservation)) {
      return false;
    }
    addCost(-reservation.cost);
    addCost(cost);
    reservation.cost = cost;
    return true;
  }

  private boolean makeRoom(long cost, List<Eviction> evicted) {
    if (totalCost >= maxCost) {
      selectEvictedReads(evicted);
    }
    return totalCost < maxCost || (isSmall(cost) && smallReadCost < maxCost / SMALL_SHARE_DIVISOR);
  }

  private void selectEvictedReads(List<Eviction> evicted) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos < nextScanNanos) {
      return;
    }
    boolean hasSkippedRead = false;
    Iterator<Eviction> waiting = reservations.iterator();
    while (totalCost >= maxCost && waiting.hasNext()) {
      Eviction oldest = waiting.next();
      if (nowNanos - oldest.startNanos < MIN_EVICTION_AGE_NANOS) {
        break;
      }
      if (oldest.isAllowed) {
        waiting.remove();
        addCost(-oldest.cost);
        evicted.add(oldest);
      } else {
        hasSkippedRead = true;
      }
    }
    if (hasSkippedRead && totalCost >= maxCost) {
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
    }
  }

  private synchronized void releaseReservation(Eviction reservation) {
    if (reservations.remove(reservation)) {
      addCost(-reservation.cost);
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
