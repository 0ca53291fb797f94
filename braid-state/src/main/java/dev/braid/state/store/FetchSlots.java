package dev.braid.state.store;

import dev.braid.state.store.FetchWindow.Lane;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The part of the worker's {@link FetchWindow} that one store holds. */
final class FetchSlots {
  /** Stores on other event loops cannot signal free room, so one that waits for it polls. */
  static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A GET that keeps failing must not hold up the worker's other stores. */
  private static final long MAX_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A store reuses its slots at once, so after this time another may exceed the limit by one. */
  private static final long MAX_LOOKUP_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A store has a backlog above 1,000 unpublished rows a second, after a burst of 6,000. */
  private static final long NANOS_PER_UNPUBLISHED_ROW = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long UNPUBLISHED_BURST_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final StoreContext context;
  private final FetchWindow window;

  /** Oldest first. */
  private final Set<Slot> slots = new LinkedHashSet<>(0);

  private long nextForcedLookupNanos = Long.MIN_VALUE;
  private boolean isExpiryScheduled;

  /** When the unpublished rows so far are paid for, at {@link #NANOS_PER_UNPUBLISHED_ROW}. */
  private long unpublishedDebtEndNanos;

  private final class Slot implements Runnable {
    final Lane lane;
    final int units;
    final long expiryNanos = context.getNanos() + MAX_HOLD_NANOS;

    Slot(Lane lane, int units) {
      this.lane = lane;
      this.units = units;
    }

    @Override
    public void run() {
      if (slots.remove(this)) {
        window.addUnits(lane, -units);
      }
    }
  }

  FetchSlots(StoreContext context, FetchWindow window) {
    this.context = context;
    this.window = window;
  }

  /**
   * Counts a row, and returns whether its lookup may have {@link LookupPriority#UNPUBLISHED}. In a
   * backlog the download loads the rows about as early, and their GETs would delay active keys.
   */
  boolean tryAdmitUnpublishedRow(long nowNanos) {
    unpublishedDebtEndNanos =
        Math.min(
            Math.max(unpublishedDebtEndNanos, nowNanos) + NANOS_PER_UNPUBLISHED_ROW,
            nowNanos + 2 * UNPUBLISHED_BURST_NANOS);
    return !hasUnpublishedBacklog(nowNanos);
  }

  /** Returns whether the window allows a GET for a lookup. */
  boolean canStartLookup(Segment segment, LookupPriority priority, long nowNanos) {
    Lane lane = selectLane(segment, priority);
    if (window.hasRoom(lane, nowNanos)) {
      return true;
    }
    if (lane != Lane.OPTIONAL_LOOKUP && nextForcedLookupNanos == Long.MIN_VALUE) {
      nextForcedLookupNanos = nowNanos + MAX_LOOKUP_WAIT_NANOS;
    }
    return lane != Lane.OPTIONAL_LOOKUP && nowNanos >= nextForcedLookupNanos;
  }

  /** Counts a lookup's GET, and returns the action that ends it. */
  Runnable acquireLookupSlot(Segment segment, LookupPriority priority) {
    Lane lane = selectLane(segment, priority);
    if (lane != Lane.OPTIONAL_LOOKUP) {
      nextForcedLookupNanos = Long.MIN_VALUE;
    }
    return acquireSlot(lane, 1);
  }

  /** Counts {@code units} in the window, and returns the action that releases them. */
  Runnable acquireSlot(Lane lane, int units) {
    Slot slot = new Slot(lane, units);
    slots.add(slot);
    window.addUnits(lane, units);
    if (!isExpiryScheduled) {
      releaseExpiredSlots();
    }
    return slot;
  }

  void close() {
    slots.forEach(slot -> window.addUnits(slot.lane, -slot.units));
    slots.clear();
  }

  /** Returns whether changed rows wait for the download, because they are too many for lookups. */
  boolean hasUnpublishedBacklog(long nowNanos) {
    return unpublishedDebtEndNanos - nowNanos > UNPUBLISHED_BURST_NANOS;
  }

  private void releaseExpiredSlots() {
    while (!slots.isEmpty() && slots.iterator().next().expiryNanos <= context.getNanos()) {
      slots.iterator().next().run();
    }
    isExpiryScheduled = !slots.isEmpty();
    if (isExpiryScheduled) {
      context.scheduleAction(slots.iterator().next().expiryNanos, this::releaseExpiredSlots);
    }
  }

  private Lane selectLane(Segment segment, LookupPriority priority) {
    return switch (priority) {
      case READER -> Lane.READER_LOOKUP;
      case ACTIVE -> Lane.LOOKUP;
      case UNPUBLISHED ->
          hasUnpublishedBacklog(context.getNanos())
              ? selectLane(segment, LookupPriority.BACKGROUND)
              : Lane.UNPUBLISHED_LOOKUP;
      case BACKGROUND -> segment.isDownloadPending ? Lane.OPTIONAL_LOOKUP : Lane.LOOKUP;
    };
  }
}
