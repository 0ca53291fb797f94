package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.KeyFilter;
import dev.braid.state.table.RowMerger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/** Merges parts of adjacent runs, and keeps the entries whose merged words and hash match. */
public record EntrySelector(
    RowMerger merger, Predicate<long[]> wordFilter, LongPredicate hashFilter) {
  /**
   * Returns a cursor over the matching entries, in the order of their hashes.
   *
   * @param runs for each run, from the newest to the oldest, at least one range of blocks
   * @param includesOldestRun if true, all returned entries are whole values
   */
  public EntryCursor selectEntries(List<List<EntryCursor>> runs, boolean includesOldestRun) {
    if (runs.size() > RunMerger.MAX_INPUT_COUNT) {
      EntryCursor newest =
          new EntrySelector(merger, words -> true, hashFilter)
              .selectEntries(runs.subList(0, RunMerger.MAX_INPUT_COUNT), false);
      List<List<EntryCursor>> remaining =
          new ArrayList<>(runs.subList(RunMerger.MAX_INPUT_COUNT, runs.size()));
      remaining.add(0, List.of(newest));
      return selectEntries(remaining, includesOldestRun);
    }
    ByteWriter selected =
        new ByteWriter(
            runs.stream().flatMap(List::stream).mapToInt(EntryCursor::getRemainingBytes).sum());
    RunMerger merge = new RunMerger(merger, runs.size(), includesOldestRun, KeyFilter.ALL, 0, 0);
    merge.selectRows(wordFilter);
    List<Iterator<EntryCursor>> inputs = runs.stream().map(List::iterator).toList();
    while (!merge.isFinished()) {
      for (int index = 0; index < inputs.size(); index++) {
        if (merge.isSegmentNeeded(index)) {
          EntryCursor blocks = inputs.get(index).next();
          merge.addSegment(index, blocks, !inputs.get(index).hasNext());
        }
      }
      merge.mergeEntriesInto(
          (hash, entry, offset, length) -> {
            if (hashFilter.test(hash)) {
              selected.writeBytes(entry, offset, length);
            }
          });
    }
    return new EntryCursor(selected.getArray(), 0, selected.size());
  }
}
