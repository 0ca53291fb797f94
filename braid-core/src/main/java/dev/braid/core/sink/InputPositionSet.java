package dev.braid.core.sink;

import dev.braid.core.channel.InputPosition;
import dev.braid.core.job.JobOffsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The highest position in each leader epoch and source epoch of each input partition. A position of
 * a later epoch replaces no earlier one, because a loss can lie between them.
 */
final class InputPositionSet {
  private record Key(int partition, long generation, int leaderEpoch, int sourceEpoch) {
    static Key of(InputPosition position) {
      return new Key(
          position.partition(),
          JobOffsets.getGeneration(position.offset()),
          position.leaderEpoch(),
          position.getSourceEpoch());
    }
  }

  private final Map<Key, InputPosition> positions = new LinkedHashMap<>();

  void addPosition(InputPosition position) {
    positions.merge(
        Key.of(position),
        position,
        (known, added) -> added.offset() > known.offset() ? added : known);
  }

  /** Has no effect if a higher position has replaced {@code position}. */
  void removePosition(InputPosition position) {
    positions.remove(Key.of(position), position);
  }

  /** Returns a modifiable view. */
  Collection<InputPosition> getPositions() {
    return positions.values();
  }
}
