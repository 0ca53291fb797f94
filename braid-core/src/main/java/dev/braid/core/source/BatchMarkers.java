package dev.braid.core.source;

import dev.braid.core.channel.Marker;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.RowTable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjIntConsumer;

/**
 * Collects the {@link Marker}s of one view's open batch. The batch with a key's first split event
 * in a block has the marker, wherever the batches are cut (R1). A builder that starts inside a
 * block repeats that block's markers, which has no effect on the owner.
 */
final class BatchMarkers {
  /** A row of the combiner that goes to a partial task. */
  private static final class SplitRow {
    final int row;
    final int owner;
    final long keyHash;
    long observedVersion;

    SplitRow(int row, int owner, long keyHash) {
      this.row = row;
      this.owner = owner;
      this.keyHash = keyHash;
    }
  }

  private record AddressedMarker(int owner, Marker marker) {}

  private final List<SplitRow> splitRows = new ArrayList<>(0);
  private final List<AddressedMarker> unsentMarkers = new ArrayList<>(0);

  /** The markers of {@link #currentBlock}, in this batch and in earlier ones. */
  private final Set<AddressedMarker> blockMarkers = new HashSet<>();

  private long currentBlock;

  /** Adds a new {@code row} of a hot key, whose aggregate task has the index {@code owner}. */
  void addSplitRow(int row, int owner, long keyHash) {
    splitRows.add(new SplitRow(row, owner, keyHash));
  }

  /**
   * Marks the keys whose rows in {@code table} have taken events since the last call. All those
   * events must belong to {@code block}. Comparing versions here costs nothing for each event.
   */
  void markChangedRows(RowTable table, long block) {
    if (block != currentBlock) {
      currentBlock = block;
      forgetSentMarkers();
    }
    for (SplitRow split : splitRows) {
      long version = table.getWords()[table.getValueOffset(split.row) + RowLayout.VERSION];
      if (version != split.observedVersion) {
        split.observedVersion = version;
        AddressedMarker marker = new AddressedMarker(split.owner, new Marker(split.keyHash, block));
        if (blockMarkers.add(marker)) {
          unsentMarkers.add(marker);
        }
      }
    }
  }

  /** Makes the next event of each hot key count as its first in the block. */
  void forgetSentMarkers() {
    blockMarkers.clear();
  }

  /** Ends the batch, and passes each of its markers to {@code consumer} with the owner's index. */
  void drainMarkers(ObjIntConsumer<Marker> consumer) {
    unsentMarkers.forEach(unsent -> consumer.accept(unsent.marker(), unsent.owner()));
    unsentMarkers.clear();
    splitRows.clear();
  }
}
