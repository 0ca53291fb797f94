package dev.braid.simulation.runtime;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all parts of one run share. */
public record SimulationContext(
    Scheduler scheduler,
    SeededRandom random,
    Trace trace,
    Coverage coverage,
    DeferredViolations violations) {
  /** The true wall-clock time at the start of every run. */
  public static final long START_WALL_MILLIS = 1_800_000_000_000L;

  /** Creates the context of a run. The other parameters are those of its {@link Trace}. */
  public static SimulationContext createContext(
      long seed, @Nullable Consumer<String> output, boolean includesDetails) {
    Scheduler scheduler = new Scheduler();
    return new SimulationContext(
        scheduler,
        new SeededRandom(seed),
        new Trace(scheduler, output, includesDetails),
        new Coverage(),
        new DeferredViolations());
  }

  /** Returns the true time since the start of the run. */
  /** Returns the true wall time. */
  public long getWallMillis() {
    return START_WALL_MILLIS + getNanos() / Scheduler.MILLISECOND;
  }

  public long getNanos() {
    return scheduler.getNanos();
  }
}
