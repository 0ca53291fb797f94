package dev.braid.simulation.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Lets a script or a fault hold or drop chosen messages or requests of type {@code T}. */
public final class Interceptor<T> {
  /** Holds every matching item until it is released or dropped. */
  public final class Hold {
    private final Predicate<T> filter;
    private final List<Runnable> continuations = new ArrayList<>();

    private Hold(Predicate<T> filter) {
      this.filter = filter;
    }

    public int getHeldCount() {
      return continuations.size();
    }

    /** Lets later items pass, and keeps those that are held. */
    public void stopMatching() {
      holds.remove(this);
    }

    /** Ends the hold and lets the held items continue, in order. */
    public void releaseItems() {
      List<Runnable> released = List.copyOf(continuations);
      dropItems();
      released.forEach(Runnable::run);
    }

    /** Ends the hold and discards the held items. */
    public void dropItems() {
      stopMatching();
      continuations.clear();
    }
  }

  private final List<Hold> holds = new ArrayList<>();

  public Hold holdItems(Predicate<T> filter) {
    Hold hold = new Hold(filter);
    holds.add(hold);
    return hold;
  }

  /** Runs {@code continuation} now, or when the hold that matches {@code item} releases it. */
  public void passItem(T item, Runnable continuation) {
    for (Hold hold : holds) {
      if (hold.filter.test(item)) {
        hold.continuations.add(continuation);
        return;
      }
    }
    continuation.run();
  }
}
