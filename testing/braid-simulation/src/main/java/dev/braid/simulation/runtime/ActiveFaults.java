package dev.braid.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The faults of one component that are in force, each until its own end time. */
public final class ActiveFaults<T> {
  private record Entry<T>(T fault, long endNanos) {}

  private final Scheduler scheduler;
  private final List<Entry<T>> entries = new ArrayList<>();

  public ActiveFaults(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void addFault(T fault, long durationNanos) {
    entries.add(new Entry<>(fault, scheduler.getNanos() + durationNanos));
  }

  /** Returns the newest fault in force that matches {@code filter}, or null. */
  public @Nullable T findFault(Predicate<T> filter) {
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry<T> entry = entries.get(index);
      if (entry.endNanos() <= scheduler.getNanos()) {
        entries.remove(index);
      } else if (filter.test(entry.fault())) {
        return entry.fault();
      }
    }
    return null;
  }

  public void clearFaults() {
    entries.clear();
  }
}
