package dev.braid.benchmarks.probe;

import dev.braid.cli.pollenfeed.Row;
import java.util.List;
import java.util.Optional;

/** Derives from one key's rows which of its probes they include. Not thread-safe. */
interface InclusionDecoder {
  /** Adds the key's next probe, before it is written. */
  void addProbe(Probe probe);

  /** Returns the probes that {@code row} is the first to include. Versions must not decrease. */
  List<Probe> decodeRow(Row row);

  int getPendingCount();

  Optional<Probe> findOldestPendingProbe();

  /** Returns false if the last row may include probes that {@link #decodeRow} did not return. */
  default boolean isLastRowDecoded() {
    return true;
  }
}
