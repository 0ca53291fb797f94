package dev.braid.core.routing;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The hot keys of one block, as the {@link dev.braid.state.table.KeyHash} of each. A collision only
 * splits one more key. It is immutable.
 */
public final class HotSet {
  /** The sorted hashes of each view. */
  private final long[][] hashes;

  /** For each view, the union of {@code 1L << hash}, which rules out most cold keys. */
  private final long[] filters;

  HotSet(long[][] hashes) {
    this.hashes = hashes;
    this.filters = new long[hashes.length];
    for (int view = 0; view < hashes.length; view++) {
      for (long hash : hashes[view]) {
        filters[view] |= 1L << hash;
      }
    }
  }

  public boolean contains(int view, long hash) {
    return (filters[view] & (1L << hash)) != 0 && Arrays.binarySearch(hashes[view], hash) >= 0;
  }

  /**
   * Copies {@code count} of {@code keyHashes} to {@code target}, and adds {@code offset} to the hot
   * ones. It has no branch on a hash, since the processor could not predict one.
   */
  public void offsetHotHashes(int view, long[] keyHashes, int count, long offset, long[] target) {
    System.arraycopy(keyHashes, 0, target, 0, count);
    for (long hotHash : hashes[view]) {
      for (int index = 0; index < count; index++) {
        long difference = keyHashes[index] ^ hotHash;
        target[index] += offset & (((difference - 1) & ~difference) >> 63);
      }
    }
  }

  public int countKeys() {
    int keyCount = 0;
    for (long[] viewHashes : hashes) {
      keyCount += viewHashes.length;
    }
    return keyCount;
  }

  boolean hasSameKeys(HotSet other) {
    return Arrays.deepEquals(hashes, other.hashes);
  }

  boolean hasSameKeysExcept(long ignoredViewMask, HotSet other) {
    return hashes.length == other.hashes.length
        && IntStream.range(0, hashes.length)
            .allMatch(
                view ->
                    (ignoredViewMask & (1L << view)) != 0
                        || Arrays.equals(hashes[view], other.hashes[view]));
  }

  void writeTo(ByteWriter writer) {
    for (long[] viewHashes : hashes) {
      writer.writeSizedWords(viewHashes);
    }
  }

  static HotSet readFrom(ByteReader reader, int viewCount) {
    long[][] hashes = new long[viewCount][];
    for (int view = 0; view < viewCount; view++) {
      hashes[view] = reader.readSizedWords();
    }
    return new HotSet(hashes);
  }

  public static HotSet createEmpty(int viewCount) {
    return new HotSet(new long[viewCount][0]);
  }
}
