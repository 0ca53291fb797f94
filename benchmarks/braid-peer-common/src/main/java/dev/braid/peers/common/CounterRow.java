package dev.braid.peers.common;

import java.nio.ByteBuffer;

/** A mutable key and its counters, reused for every row. */
public final class CounterRow {
  static final int MAX_COUNTER_BYTES = 4 * 10;

  /** The identifier's number, or the first half of a UUID. */
  public long key;

  /** Zero, or the second half of a UUID. */
  public long keySuffix;

  /** In an item's row, its seller's {@link #key}. */
  long parentKey;

  long parentKeySuffix;
  long clicks;
  long carts;
  long payments;
  long revenueCents;

  void clearCounters() {
    clicks = 0;
    carts = 0;
    payments = 0;
    revenueCents = 0;
  }

  /** Writes the counters as zigzag varints. */
  void writeCounters(ByteBuffer output) {
    writeVarint(output, clicks);
    writeVarint(output, carts);
    writeVarint(output, payments);
    writeVarint(output, revenueCents);
  }

  /** Adds the counters that {@link #writeCounters} wrote. */
  void addCounters(ByteBuffer input) {
    clicks += readVarint(input);
    carts += readVarint(input);
    payments += readVarint(input);
    revenueCents += readVarint(input);
  }

  private static void writeVarint(ByteBuffer output, long value) {
    long bits = (value << 1) ^ (value >> 63);
    for (; (bits & ~0x7fL) != 0; bits >>>= 7) {
      output.put((byte) (bits | 0x80));
    }
    output.put((byte) bits);
  }

  private static long readVarint(ByteBuffer input) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = input.get();
      bits |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }
}
