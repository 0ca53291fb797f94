package dev.braid.core.sink;

import java.util.List;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges runs into one that has each key once. It works in bounded steps, and deletes its input.
 */
final class VersionRunMerge {
  /** The next entry of the input run with {@code runIndex}. */
  private record Head(VersionEntry entry, int runIndex) implements Comparable<Head> {
    @Override
    public int compareTo(Head other) {
      int order = entry.compareKeyTo(other.entry);
      return order != 0 ? order : Integer.compare(runIndex, other.runIndex);
    }
  }

  private final List<VersionRun.Cursor> cursors;
  private final PriorityQueue<Head> heads = new PriorityQueue<>();
  private final VersionRun.Writer output;

  /** {@code runs} must cover consecutive ranges of the topic, the earliest first. */
  VersionRunMerge(TemporaryFiles disk, List<VersionRun> runs) {
    this.cursors = runs.stream().map(VersionRun::consumeEntries).toList();
    this.output = new VersionRun.Writer(disk, runs.get(0).getLevel() + 1);
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      advanceCursor(runIndex);
    }
  }

  int getRunCount() {
    return cursors.size();
  }

  /**
   * Merges about {@code maxEntryCount} entries, or until {@code isStepComplete}, and returns the
   * output once it is complete.
   */
  @Nullable VersionRun mergeEntries(int maxEntryCount, BooleanSupplier isStepComplete) {
    for (int entryCount = 0;
        entryCount < maxEntryCount && !heads.isEmpty() && !isStepComplete.getAsBoolean();
        entryCount++) {
      VersionEntry merged = takeEntry();
      for (; !heads.isEmpty() && heads.element().entry().compareKeyTo(merged) == 0; entryCount++) {
        merged = takeEntry();
      }
      output.addEntry(merged);
    }
    return heads.isEmpty() ? output.finishRun() : null;
  }

  private VersionEntry takeEntry() {
    Head head = heads.remove();
    advanceCursor(head.runIndex());
    return head.entry();
  }

  private void advanceCursor(int runIndex) {
    VersionEntry entry = cursors.get(runIndex).readEntry();
    if (entry != null) {
      heads.add(new Head(entry, runIndex));
    }
  }
}
