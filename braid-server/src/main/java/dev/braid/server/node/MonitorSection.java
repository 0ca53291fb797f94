package dev.braid.server.node;

import dev.braid.base.runtime.CriticalSection;
import java.util.function.Supplier;

/** A critical section on this object's monitor. */
final class MonitorSection implements CriticalSection {
  @Override
  public synchronized <T> T computeExclusively(Supplier<T> action) {
    return action.get();
  }
}
