package dev.braid.core.aggregate;

import dev.braid.state.table.KeyHash;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;

/**
 * The partial tasks' part of an owner's barrier (R7).
 *
 * <p>Every event that an earlier epoch has published lies before a source's head. So once the owner
 * has passed the heads, only a key with an outstanding marker can lack such an event. That key is
 * withheld until the marker's partial task has sent a snapshot. Later markers withhold nothing.
 */
final class SnapshotBarrier {
  private final BitSet candidatesWithoutSnapshot = new BitSet();
  private final Map<Integer, LongSet> withheldHashesByCandidate = new TreeMap<>();
  private boolean hasPassedHeads;

  /** The first epoch withholds no key, because nothing has been published before it. */
  SnapshotBarrier(int candidateCount, boolean isFirstEpoch) {
    candidatesWithoutSnapshot.set(0, candidateCount, !isFirstEpoch);
  }

  /** Declares that the cursors have reached the heads. Only the first call's markers count. */
  void passHeads(OutstandingMarkers markers) {
    if (!hasPassedHeads) {
      hasPassedHeads = true;
      candidatesWithoutSnapshot.stream()
          .filter(markers::hasMarkers)
          .forEach(
              candidate ->
                  withheldHashesByCandidate.put(candidate, markers.copyKeyHashes(candidate)));
    }
  }

  void recordSnapshot(int candidate) {
    candidatesWithoutSnapshot.clear(candidate);
    withheldHashesByCandidate.remove(candidate);
  }

  /** Returns whether the owner may publish each key for which {@link #isWithheld} is false. */
  boolean isPassedForUnmarkedKeys() {
    return hasPassedHeads && !containsHash(MarkerSet.ALL_KEYS);
  }

  boolean isWaitingFor(int candidate) {
    return withheldHashesByCandidate.containsKey(candidate);
  }

  boolean hasWithheldKeys() {
    return !withheldHashesByCandidate.isEmpty();
  }

  boolean isWithheld(byte[] key, int length) {
    return hasWithheldKeys() && containsHash(KeyHash.hashKey(key, 0, length));
  }

  private boolean containsHash(long keyHash) {
    return hasWithheldKeys()
        && withheldHashesByCandidate.values().stream().anyMatch(hashes -> hashes.contains(keyHash));
  }
}
