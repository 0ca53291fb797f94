package dev.braid.server.http;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A thread-safe limit on bytes that stay in memory for as long as a client chooses. At the limit, a
 * reservation evicts the oldest ones of reads, so that a stalled client locks out nobody. The
 * reservation that crosses the limit succeeds, so that an item of any size can pass.
 */
final class ClientBudget {
  /** Only a request of an administrator or a node evicts a younger reservation. */
  static final long MIN_EVICTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The bytes of one request or reply. Its fields are guarded by the budget. */
  final class Reservation {
    private final boolean isPrivileged;
    private final Runnable onEviction;
    private long startNanos;
    private long byteCount;
    private boolean isReleased;

    private Reservation(Access access, Runnable onEviction) {
      this.isPrivileged = access.compareTo(Access.READ) > 0;
      this.onEviction = onEviction;
    }

    /** Returns false if the limit is reached, or this reservation has been evicted or released. */
    boolean tryAddBytes(long addedBytes) {
      List<Reservation> evicted = new ArrayList<>(0);
      boolean hasRoom = tryGrowReservation(this, addedBytes, evicted);
      evicted.forEach(reservation -> reservation.onEviction.run());
      return hasRoom;
    }

    /** Further calls have no effect. */
    void releaseBytes() {
      releaseReservation(this);
    }
  }

  private final long limitBytes;
  private final LongSupplier nanoClock;

  /** Oldest first. */
  private final Set<Reservation> evictableReservations = new LinkedHashSet<>();

  private long usedBytes;

  ClientBudget(long limitBytes, LongSupplier nanoClock) {
    this.limitBytes = limitBytes;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns an empty reservation for a route that needs {@code access}.
   *
   * @param onEviction runs on any thread, and must free the reserved memory
   */
  Reservation createReservation(Access access, Runnable onEviction) {
    return new Reservation(access, onEviction);
  }

  private synchronized boolean tryGrowReservation(
      Reservation reservation, long addedBytes, List<Reservation> evicted) {
    long nowNanos = nanoClock.getAsLong();
    while (usedBytes >= limitBytes && !reservation.isReleased) {
      Iterator<Reservation> candidates = evictableReservations.iterator();
      Reservation oldest = candidates.hasNext() ? candidates.next() : reservation;
      if (oldest == reservation
          || (!reservation.isPrivileged && nowNanos - oldest.startNanos < MIN_EVICTION_AGE_NANOS)) {
        return false;
      }
      releaseReservation(oldest);
      evicted.add(oldest);
    }
    if (reservation.isReleased) {
      return false;
    }
    if (!reservation.isPrivileged && evictableReservations.add(reservation)) {
      reservation.startNanos = nowNanos;
    }
    reservation.byteCount += addedBytes;
    usedBytes += addedBytes;
    return true;
  }

  private synchronized void releaseReservation(Reservation reservation) {
    evictableReservations.remove(reservation);
    usedBytes -= reservation.byteCount;
    reservation.byteCount = 0;
    reservation.isReleased = true;
  }
}
