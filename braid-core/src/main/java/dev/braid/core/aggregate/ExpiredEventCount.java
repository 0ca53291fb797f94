package dev.braid.core.aggregate;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Counts the events that an owner's sealed windows have left out, each exactly once (R13).
 *
 * <p>A partial task cannot know which of its events reached the owner in time. So it reports the
 * total of its expired windows, which a replay does not change, and the owner subtracts the
 * versions of the slots that it had for them.
 */
final class ExpiredEventCount {
  private static final long UNKNOWN = -1;

  /** For each candidate, the sum of the versions of its removed slots. */
  private final long[] includedCounts;

  private final long[] partialCounts;
  private long ownCount;

  /** After {@link #restartCount}: the candidates whose next total counts as zero. */
  private final BitSet restartedCandidates = new BitSet();

  private boolean ignoresReplay;

  /** The events of this epoch that were left out before their window's seal was durable. */
  private long provisionalCount;

  ExpiredEventCount(int fanOut, Optional<ByteReader> metadata) {
    ownCount = metadata.map(ByteReader::readVarLong).orElse(0L);
    includedCounts = metadata.map(ByteReader::readSizedWords).orElse(new long[fanOut]);
    partialCounts = new long[fanOut];
    Arrays.fill(partialCounts, UNKNOWN);
  }

  void captureMetadata(ByteWriter metadata) {
    metadata.writeVarLong(ownCount);
    metadata.writeSizedWords(includedCounts);
  }

  /** Starts from zero, without the events that are replayed until {@link #finishReplay}. */
  void restartCount() {
    ownCount = provisionalCount;
    ignoresReplay = true;
    restartedCandidates.set(0, partialCounts.length);
  }

  void finishReplay() {
    ignoresReplay = false;
  }

  void addEvents(long eventCount, boolean isProvisional) {
    if (ignoresReplay) {
      return;
    }
    ownCount += eventCount;
    provisionalCount += isProvisional ? eventCount : 0;
  }

  long getProvisionalCount() {
    return provisionalCount;
  }

  void addIncludedEvents(long[] countsByCandidate) {
    Arrays.setAll(
        includedCounts, candidate -> includedCounts[candidate] + countsByCandidate[candidate]);
  }

  /** Takes the total of a partial task whose horizon equals the owner's. */
  void recordPartialCount(int candidate, long discardedEventCount) {
    if (restartedCandidates.get(candidate)) {
      restartedCandidates.clear(candidate);
      includedCounts[candidate] = discardedEventCount;
    }
    // The total is too low after a repair that lost events, and a notice may overtake another.
    long count = Math.max(0, discardedEventCount - includedCounts[candidate]);
    partialCounts[candidate] = Math.max(partialCounts[candidate], count);
  }

  /**
   * Returns the count once every partial task has reported. Of the provisional events it includes
   * only the first {@code durableProvisionalCount}, since a successor may add the others to rows.
   */
  OptionalLong computeTotal(long durableProvisionalCount) {
    return Arrays.stream(partialCounts).anyMatch(count -> count == UNKNOWN)
        ? OptionalLong.empty()
        : OptionalLong.of(
            ownCount
                - provisionalCount
                + durableProvisionalCount
                + Arrays.stream(partialCounts).sum());
  }
}
