package dev.braid.core.schema;

import dev.braid.base.runtime.BackgroundExecutor;
import dev.braid.base.runtime.Clock;
import dev.braid.state.object.ObjectStore;

/** What the resolution of schemas uses on one event loop. All loops share {@code cache}. */
public record SchemaEnvironment(
    ObjectStore store,
    SchemaRegistry registry,
    SchemaCache cache,
    BackgroundExecutor background,
    Clock clock,
    Timer timer) {
  /** Runs actions on the event loop after a delay. */
  public interface Timer {
    void scheduleAction(long delayNanos, Runnable action);
  }
}
