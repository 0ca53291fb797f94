package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.KeyFilter;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Merges parts of adjacent runs, and keeps the entries whose merged words and hash match. */
public record EntrySelector(
    RowMerger merger, Predicate<long[]> wordFilter, LongPredicate hashFilter) {
  /** Merged entries are filtered in pieces that fit the processor's cache. */
  private static final int PIECE_BYTES = 32 << 10;

  /**
   * Returns the matching entries in the order of their hashes.
   *
   * @param runs for each run, from the newest to the oldest, at least one range of blocks
   * @param includesOldestRun if true, all returned entries are whole values
   */
  public byte[] selectEntries(List<List<EntryCursor>> runs, boolean includesOldestRun) {
    if (runs.size() > RunMerger.MAX_INPUT_COUNT) {
      List<EntryCursor> newest = new ArrayList<>();
      mergeRuns(runs.subList(0, RunMerger.MAX_INPUT_COUNT), false, newest::add);
      List<List<EntryCursor>> remaining =
          new ArrayList<>(runs.subList(RunMerger.MAX_INPUT_COUNT, runs.size()));
      remaining.add(0, newest);
      return selectEntries(remaining, includesOldestRun);
    }
    ByteWriter selected = new ByteWriter();
    long[] words = new long[merger.getWidth()];
    byte[][] blobs = Blobs.createBlobs(merger.getBlobCount());
    mergeRuns(
        runs,
        includesOldestRun,
        entries -> {
          while (entries.advanceEntry()) {
            entries.readValue(merger, words, blobs);
            if (wordFilter.test(words) && hashFilter.test(entries.hashKey())) {
              entries.copyEntry(selected);
            }
          }
        });
    return selected.toByteArray();
  }

  private void mergeRuns(
      List<List<EntryCursor>> runs, boolean includesOldestRun, Consumer<EntryCursor> onPiece) {
    RunMerger merge =
        new RunMerger(
            merger, runs.size(), includesOldestRun, KeyFilter.ALL, PIECE_BYTES, PIECE_BYTES);
    List<Iterator<EntryCursor>> inputs = runs.stream().map(List::iterator).toList();
    while (!merge.isFinished()) {
      for (int index = 0; index < inputs.size(); index++) {
        if (merge.isSegmentNeeded(index)) {
          EntryCursor blocks = inputs.get(index).next();
          merge.addSegment(index, blocks, !inputs.get(index).hasNext());
        }
      }
      for (EncodedSegment piece : merge.mergeEntries()) {
        onPiece.accept(new EntryCursor(piece.content(), 0, piece.dataBytes()));
      }
    }
  }
}
