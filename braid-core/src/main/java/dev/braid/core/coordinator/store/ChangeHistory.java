package dev.braid.core.coordinator.store;

import dev.braid.core.placement.StateChange;
import java.util.List;
import java.util.stream.Stream;

/** The last consecutive changes of the state, bounded in number and in size. */
record ChangeHistory(List<StateChange> changes) {
  static final ChangeHistory EMPTY = new ChangeHistory(List.of());

  private static final int MAX_CHANGE_COUNT = 64;
  private static final int MAX_ENTRY_COUNT = 8192;
  private static final int BYTES_PER_ENTRY = 8;

  ChangeHistory appendChange(StateChange change) {
    if (change.isSnapshot()) {
      return EMPTY;
    }
    List<StateChange> all = Stream.concat(changes.stream(), Stream.of(change)).toList();
    int first = all.size();
    int entryCount = 0;
    while (first > 0 && all.size() - first < MAX_CHANGE_COUNT) {
      entryCount += countEntries(all.get(first - 1));
      if (entryCount > MAX_ENTRY_COUNT) {
        break;
      }
      first--;
    }
    return new ChangeHistory(List.copyOf(all.subList(first, all.size())));
  }

  /**
   * Returns all changes after {@code version}, or none if the history does not reach back to it.
   */
  List<StateChange> listChangesAfter(long version) {
    for (int index = 0; index < changes.size(); index++) {
      if (changes.get(index).baseVersion() == version) {
        return changes.subList(index, changes.size());
      }
    }
    return List.of();
  }

  private static int countEntries(StateChange change) {
    int jobBytes = change.jobs().stream().mapToInt(job -> job.topologyJson().length()).sum();
    return change.tasks().size() + change.sessions().size() + jobBytes / BYTES_PER_ENTRY;
  }
}
