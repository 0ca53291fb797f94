package dev.braid.core.aggregate;

import dev.braid.core.connector.ResultPosition;
import dev.braid.core.job.JobOffsets;
import dev.braid.core.metadata.StoredResultState.Entry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Where one result partition has an owner's confirmed rows, by the ends of their windows. It
 * answers which is the earliest window that may have a row at or above a given offset.
 */
final class WindowOffsets {
  private static final int MAX_ENTRY_COUNT = 16;

  /** Both the times and the offsets ascend. */
  private final List<Entry> entries = new ArrayList<>();

  /** Records rows that were confirmed after all earlier ones. */
  void addEntry(Entry entry) {
    entries.removeIf(earlier -> earlier.firstEndMillis() >= entry.firstEndMillis());
    entries.add(entry);
    if (entries.size() > MAX_ENTRY_COUNT) {
      int index =
          IntStream.range(0, entries.size() - 2)
              .boxed()
              .min(Comparator.comparingDouble(this::computeMergeError))
              .orElseThrow();
      Entry later = entries.remove(index + 1);
      entries.set(index, entries.get(index).extendTo(later));
    }
  }

  Optional<Entry> findLastEntry() {
    return entries.stream().reduce((earlier, later) -> later);
  }

  /**
   * Removes the entries that a log lacks whose last retained record has {@code leaderEpoch} and
   * lies before {@code offset}. Returns the earliest window end of those, or {@link
   * Long#MAX_VALUE}. Entries of a topic that a repair has replaced do not count, since the operator
   * knows of that. With {@link ResultPosition#DELETED_EPOCH}, every entry counts. With {@link
   * ResultPosition#INTACT_EPOCH}, all entries move to the generation of {@code offset}.
   */
  long truncateAt(long offset, int leaderEpoch) {
    if (leaderEpoch == ResultPosition.INTACT_EPOCH) {
      entries.replaceAll(entry -> entry.withGeneration(JobOffsets.getGeneration(offset)));
      return Long.MAX_VALUE;
    }
    if (leaderEpoch != ResultPosition.DELETED_EPOCH) {
      entries.removeIf(
          entry -> JobOffsets.getGeneration(entry.offset()) != JobOffsets.getGeneration(offset));
    }
    Predicate<Entry> isLost = entry -> entry.offset() > offset || entry.leaderEpoch() > leaderEpoch;
    long firstEndMillis =
        entries.stream()
            .filter(isLost)
            .mapToLong(Entry::firstEndMillis)
            .min()
            .orElse(Long.MAX_VALUE);
    entries.removeIf(isLost);
    return firstEndMillis;
  }

  List<Entry> listEntries() {
    return List.copyOf(entries);
  }

  /**
   * Returns the factor by which a merge of the entry at {@code index} with the next one can
   * overstate the age of a lost window. Recent entries, which a truncation hits first, thus stay
   * precise.
   */
  private double computeMergeError(int index) {
    return computeAgeMillis(index) / computeAgeMillis(index + 2);
  }

  private double computeAgeMillis(int index) {
    return 1.0
        + (double)
            (entries.get(entries.size() - 1).firstEndMillis()
                - entries.get(index).firstEndMillis());
  }
}
