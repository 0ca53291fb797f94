package dev.braid.core.rank;

import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowTable;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The keys whose current rows the rankings have not seen. Changes collect in a set, so that a busy
 * key is read once for many deltas. A round takes that set, and its keys wait for their rows to
 * load. If both sets exceed their limit, their keys and all further changes go to a bitmap of fixed
 * size, until a {@link RowScan} takes it.
 */
final class ChangedKeys {
  private static final int TARGET_ROUND_KEY_COUNT = 8192;
  private static final long MIN_MEMORY_BYTES = 16 << 10;
  private static final long MAX_MEMORY_BYTES = 8 << 20;

  /** A round is due once the collected keys take this part of the limit. A bitmap takes as much. */
  private static final int LIMIT_DIVISOR = 4;

  /** Bounds the loads that one call starts. */
  private static final int MAX_MISS_COUNT = 256;

  /** The rows of {@link #roundKeys} before {@link #nextRoundRow} whose keys are being loaded. */
  private final IntArrayList missedRows = new IntArrayList(0);

  private RowTable collectedKeys = new RowTable(0);
  private RowTable roundKeys = new RowTable(0);
  private int nextRoundRow;
  private @Nullable HashBitmap overflow;
  private long limitBytes = MIN_MEMORY_BYTES;

  void setLimitBytes(long byteCount) {
    limitBytes = Math.max(MIN_MEMORY_BYTES, Math.min(MAX_MEMORY_BYTES, byteCount));
  }

  void addKey(byte[] key, int offset, int length) {
    long hash = KeyHash.hashKey(key, offset, length);
    if (overflow == null && getMemoryBytes() > limitBytes) {
      overflow = moveKeysToBitmap();
    }
    if (overflow != null) {
      overflow.addHash(hash);
    } else {
      collectedKeys.findOrInsertRow(hash, key, offset, length);
    }
  }

  /** Returns whether some changed keys are in no round. */
  boolean hasOverflow() {
    return overflow != null;
  }

  /** Returns the hashes of all pending keys after an overflow, and collects keys again. */
  @Nullable HashBitmap takeOverflow() {
    HashBitmap hashes = overflow;
    overflow = null;
    return hashes;
  }

  boolean isRoundDue() {
    return collectedKeys.getRowCount() >= TARGET_ROUND_KEY_COUNT
        || collectedKeys.getMemoryBytes() > limitBytes / LIMIT_DIVISOR;
  }

  /** The previous round must be complete. */
  void startRound() {
    RowTable emptyKeys = roundKeys;
    roundKeys = collectedKeys;
    collectedKeys = emptyKeys;
  }

  /** Removes the round's keys that {@code keyHandler} accepts, and returns whether none remains. */
  boolean continueRound(Predicate<byte[]> keyHandler) {
    missedRows.removeIf((int row) -> keyHandler.test(copyRoundKey(row)));
    for (;
        nextRoundRow < roundKeys.getRowCount() && missedRows.size() < MAX_MISS_COUNT;
        nextRoundRow++) {
      if (!keyHandler.test(copyRoundKey(nextRoundRow))) {
        missedRows.add(nextRoundRow);
      }
    }
    if (!missedRows.isEmpty()) {
      return false;
    }
    nextRoundRow = 0;
    if (roundKeys.getMemoryBytes() > limitBytes / LIMIT_DIVISOR) {
      roundKeys = new RowTable(0);
    } else {
      roundKeys.clear();
    }
    return true;
  }

  long getMemoryBytes() {
    return collectedKeys.getMemoryBytes()
        + roundKeys.getMemoryBytes()
        + (overflow == null ? 0 : overflow.getMemoryBytes());
  }

  private byte[] copyRoundKey(int row) {
    int offset = roundKeys.getKeyOffset(row);
    return Arrays.copyOfRange(
        roundKeys.getKeyArray(), offset, offset + roundKeys.getKeyLength(row));
  }

  private HashBitmap moveKeysToBitmap() {
    HashBitmap hashes = new HashBitmap((int) (limitBytes / LIMIT_DIVISOR));
    missedRows.forEach((int row) -> hashes.addHash(hashKey(roundKeys, row)));
    for (int row = nextRoundRow; row < roundKeys.getRowCount(); row++) {
      hashes.addHash(hashKey(roundKeys, row));
    }
    for (int row = 0; row < collectedKeys.getRowCount(); row++) {
      hashes.addHash(hashKey(collectedKeys, row));
    }
    missedRows.clear();
    nextRoundRow = 0;
    roundKeys = new RowTable(0);
    collectedKeys = new RowTable(0);
    return hashes;
  }

  private static long hashKey(RowTable keys, int row) {
    return KeyHash.hashKey(keys.getKeyArray(), keys.getKeyOffset(row), keys.getKeyLength(row));
  }
}
