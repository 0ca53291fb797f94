package dev.braid.server.http;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A thread-safe limit on bytes that stay in memory for as long as a client chooses. At the limit, a
 * reservation evicts the oldest ones of reads, so that a stalled client locks out nobody. The
 * reservation that crosses the limit succeeds, so that an item of any size can pass.
 */
final class ClientBudget {
  /** A younger reservation is evicted only for a route that needs a higher access level. */
  static final long MIN_EVICTION_AGE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The bytes of one request or reply. Its fields are guarded by the budget. */
  final class Reservation {
    private final Access access;
    private final Runnable onEviction;
    private long startNanos;
    private long byteCount;
    private boolean isReleased;

    private Reservation(Access access, Runnable onEviction) {
      this.access = access;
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

  /** The evictable reservations, oldest first. Those of public routes go before those of reads. */
  private final Map<Access, Set<Reservation>> evictableReservations =
      new EnumMap<>(
          Map.of(Access.PUBLIC, new LinkedHashSet<>(), Access.READ, new LinkedHashSet<>()));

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
      Reservation oldest = selectEvictedReservation(reservation, nowNanos);
      if (oldest == null) {
        return false;
      }
      releaseReservation(oldest);
      evicted.add(oldest);
    }
    if (reservation.isReleased) {
      return false;
    }
    Set<Reservation> sameLevel = evictableReservations.get(reservation.access);
    if (sameLevel != null && sameLevel.add(reservation)) {
      reservation.startNanos = nowNanos;
    }
    reservation.byteCount += addedBytes;
    usedBytes += addedBytes;
    return true;
  }

  private @Nullable Reservation selectEvictedReservation(Reservation growing, long nowNanos) {
    for (Set<Reservation> reservations : evictableReservations.values()) {
      Reservation oldest = reservations.isEmpty() ? growing : reservations.iterator().next();
      if (oldest != growing
          && (oldest.access.compareTo(growing.access) < 0
              || nowNanos - oldest.startNanos >= MIN_EVICTION_AGE_NANOS)) {
        return oldest;
      }
    }
    return null;
  }

  private synchronized void releaseReservation(Reservation reservation) {
    evictableReservations.values().forEach(reservations -> reservations.remove(reservation));
    usedBytes -= reservation.byteCount;
    reservation.byteCount = 0;
    reservation.isReleased = true;
  }
}
