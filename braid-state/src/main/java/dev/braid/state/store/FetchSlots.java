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

  /** The lookups that are worth their GETs, for each MiB that is left to download. */
  private static final int SPARSE_LOOKUPS_PER_UNIT = 4;

  private final StoreContext context;
  private final FetchWindow window;

  /** Oldest first. */
  private final Set<Slot> slots = new LinkedHashSet<>(0);

  private long nextForcedLookupNanos = Long.MIN_VALUE;
  private boolean isExpiryScheduled;
  private int lookupCount;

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

  /** Takes the number of the store's waiting lookups. */
  void setLookupCount(int lookupCount) {
    this.lookupCount = lookupCount;
  }

  /** Returns whether the window allows a GET for a lookup. */
  boolean canStartLookup(Segment segment, LookupPriority priority, long nowNanos) {
    Lane lane = selectLane(segment, priority);
    if (window.hasRoom(lane, nowNanos)) {
      return true;
    }
    if (isRequired(lane) && nextForcedLookupNanos == Long.MIN_VALUE) {
      nextForcedLookupNanos = nowNanos + MAX_LOOKUP_WAIT_NANOS;
    }
    return isRequired(lane) && nowNanos >= nextForcedLookupNanos;
  }

  /** Counts a lookup's GET, and returns the action that ends it. */
  Runnable acquireLookupSlot(Segment segment, LookupPriority priority) {
    Lane lane = selectLane(segment, priority);
    if (isRequired(lane)) {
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

  private void releaseExpiredSlots() {
    while (!slots.isEmpty() && slots.iterator().next().expiryNanos <= context.getNanos()) {
      slots.iterator().next().run();
    }
    isExpiryScheduled = !slots.isEmpty();
    if (isExpiryScheduled) {
      context.scheduleAction(slots.iterator().next().expiryNanos, this::releaseExpiredSlots);
    }
  }

  private static boolean isRequired(Lane lane) {
    return lane == Lane.READER_LOOKUP || lane == Lane.LOOKUP;
  }

  private Lane selectLane(Segment segment, LookupPriority priority) {
    return switch (priority) {
      case READER -> Lane.READER_LOOKUP;
      case ACTIVE -> Lane.LOOKUP;
      case BACKGROUND -> segment.isDownloadPending ? selectOptionalLane() : Lane.LOOKUP;
    };
  }

  private Lane selectOptionalLane() {
    long unitBytes = context.settings.segmentBytes() / DownloadQueue.UNITS_PER_SEGMENT;
    return lookupCount * unitBytes <= SPARSE_LOOKUPS_PER_UNIT * context.getPendingBytes()
        ? Lane.SPARSE_LOOKUP
        : Lane.OPTIONAL_LOOKUP;
  }
}
