package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.job.Repairs;
import dev.braid.core.job.TaskId;
import java.util.List;
import java.util.Optional;

/**
 * Makes an owner take over its slots of a partial task that has lost its state for good. That task
 * continues empty, after every offset that the slots cover, so no event is counted twice.
 */
final class PartialResets {
  private final List<TaskId> candidates;
  private final OwnedRows ownedRows;

  /** For each candidate, the number of resets that the slots reflect. */
  private final long[] appliedCounts;

  PartialResets(List<TaskId> candidates, OwnedRows ownedRows, Optional<ByteReader> metadata) {
    this.candidates = candidates;
    this.ownedRows = ownedRows;
    this.appliedCounts =
        metadata.map(ByteReader::readSizedWords).orElse(new long[candidates.size()]);
  }

  /** Must be called before the owner subscribes to the partial tasks of a new placement. */
  void applyResets(Repairs repairs) {
    for (int candidate = 0; candidate < appliedCounts.length; candidate++) {
      long resetCount = repairs.countResets(candidates.get(candidate));
      if (resetCount > appliedCounts[candidate]) {
        ownedRows.absorbSlots(candidate);
        appliedCounts[candidate] = resetCount;
      }
    }
  }

  void captureMetadata(ByteWriter metadata) {
    metadata.writeSizedWords(appliedCounts);
  }
}
