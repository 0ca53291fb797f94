package dev.braid.simulation.runtime;

import static dev.braid.simulation.runtime.Scheduler.SECOND;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The history of a run: a hash of everything that happened, and readable lines on request. */
public final class Trace {
  private final Scheduler scheduler;
  private final @Nullable Consumer<String> output;
  private final boolean includesDetails;
  private long hash;

  /**
   * Creates a trace that writes to {@code output}, or only hashes if that is null.
   *
   * @param includesDetails whether to write messages, storage requests and rows too
   */
  public Trace(Scheduler scheduler, @Nullable Consumer<String> output, boolean includesDetails) {
    this.scheduler = scheduler;
    this.output = output;
    this.includesDetails = includesDetails;
  }

  public long getHash() {
    return hash;
  }

  /** Records a fault, a state transition or a phase of the run. */
  public void recordEvent(String actor, String description) {
    addToHash(description.hashCode());
    writeLine(actor, description);
  }

  /** Records a frequent event, whose content is summarized by {@code contentHash}. */
  public void recordDetail(String actor, long contentHash, Supplier<String> description) {
    addToHash(contentHash);
    if (includesDetails) {
      writeLine(actor, description.get());
    }
  }

  private void addToHash(long value) {
    hash = (Long.rotateLeft(hash, 23) ^ value ^ scheduler.getNanos()) * 0x9E3779B97F4A7C15L;
  }

  private void writeLine(String actor, String description) {
    if (output != null) {
      double seconds = (double) scheduler.getNanos() / SECOND;
      output.accept(String.format(Locale.ROOT, "%10.6f %-20s %s", seconds, actor, description));
    }
  }
}
