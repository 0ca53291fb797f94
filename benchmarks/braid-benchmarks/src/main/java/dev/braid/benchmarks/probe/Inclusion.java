package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.View;

/** The arrival of the first row of {@code view} that includes a probe. */
public record Inclusion(Probe probe, View view, long arrivalNanos) {
  /** A row can arrive before the acknowledgement does, which counts as zero. */
  public long getFreshnessNanos() {
    return Math.max(0, arrivalNanos - probe.getAcknowledgedNanos());
  }

  /**
   * Returns whether the probe was acknowledged and not yet included at some time in the window.
   * Events from just before a fault are the ones that it delays most.
   */
  public boolean overlapsWindow(long startNanos, long endNanos) {
    return arrivalNanos - startNanos >= 0 && probe.getAcknowledgedNanos() - endNanos < 0;
  }
}
