package dev.braid.base.runtime;

import java.util.function.Supplier;

/**
 * Reentrant mutual exclusion, which the process that owns the threads provides. Each action is one
 * atomic step, so the simulation's single thread explores the same interleavings.
 */
public interface CriticalSection {
  /** For a caller with only one thread. */
  CriticalSection SINGLE_THREADED = Supplier::get;

  <T> T computeExclusively(Supplier<T> action);

  default void runExclusively(Runnable action) {
    computeExclusively(
        () -> {
          action.run();
          return true;
        });
  }
}
