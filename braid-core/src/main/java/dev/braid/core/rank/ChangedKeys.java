package dev.braid.core.rank;

import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Predicate;

/**
 * The keys whose current rows the rankings have not seen. Changes collect in a set, so that a busy
 * key is read once for many deltas. A round moves that set to a queue, where keys wait for their
 * rows to load.
 */
final class ChangedKeys {
  private static final int TARGET_ROUND_KEY_COUNT = 8192;
  private static final long MAX_MEMORY_BYTES = 8 << 20;

  /** Bounds the loads that one call starts. */
  private static final int MAX_MISS_COUNT = 256;

  private final ArrayDeque<byte[]> roundKeys = new ArrayDeque<>(0);
  private RowTable collectedKeys = new RowTable(0);
  private long roundBytes;

  /** Returns false if the set is full, in which case it lacks the key. */
  boolean tryAddKey(byte[] key, int offset, int length) {
    if (collectedKeys.getMemoryBytes() > MAX_MEMORY_BYTES) {
      return false;
    }
    collectedKeys.findOrInsertRow(KeyHash.hashKey(key, offset, length), key, offset, length);
    return true;
  }

  boolean isRoundDue() {
    return collectedKeys.getRowCount() >= TARGET_ROUND_KEY_COUNT
        || collectedKeys.getMemoryBytes() > MAX_MEMORY_BYTES / 4;
  }

  /** The previous round must be complete. */
  void startRound() {
    for (int row = 0; row < collectedKeys.getRowCount(); row++) {
      int offset = collectedKeys.getKeyOffset(row);
      roundKeys.add(
          Arrays.copyOfRange(
              collectedKeys.getKeyArray(), offset, offset + collectedKeys.getKeyLength(row)));
    }
    roundBytes = collectedKeys.getMemoryBytes();
    if (roundBytes > MAX_MEMORY_BYTES / 4) {
      collectedKeys = new RowTable(0);
    } else {
      collectedKeys.clear();
    }
  }

  /** Removes the round's keys that {@code keyHandler} accepts, and returns whether none remains. */
  boolean continueRound(Predicate<byte[]> keyHandler) {
    ArrayDeque<byte[]> missedKeys = new ArrayDeque<>(0);
    while (!roundKeys.isEmpty() && missedKeys.size() < MAX_MISS_COUNT) {
      byte[] key = roundKeys.remove();
      if (!keyHandler.test(key)) {
        missedKeys.push(key);
      }
    }
    missedKeys.forEach(roundKeys::push);
    return roundKeys.isEmpty();
  }

  long getMemoryBytes() {
    return collectedKeys.getMemoryBytes() + (roundKeys.isEmpty() ? 0 : roundBytes);
  }
}
