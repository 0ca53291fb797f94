package dev.braid.state.format;

import it.unimi.dsi.fastutil.longs.LongArrayList;

/** A blocked Bloom filter of key hashes: 10 bits a key, 6 probes in one 64-byte line. */
final class BloomFilter {
  static final int LINE_BYTES = 64;
  private static final int BITS_PER_KEY = 10;
  private static final int PROBE_COUNT = 6;
  private static final int PROBE_BITS = 9;
  private static final long MIX_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private BloomFilter() {}

  static byte[] buildFilter(LongArrayList hashes) {
    int lineCount = (int) ((long) hashes.size() * BITS_PER_KEY / (LINE_BYTES * Byte.SIZE)) + 1;
    byte[] filter = new byte[lineCount * LINE_BYTES];
    for (int index = 0; index < hashes.size(); index++) {
      long hash = hashes.getLong(index);
      int line = getLineOffset(hash, filter.length);
      for (int probe = 0; probe < PROBE_COUNT; probe++) {
        int bit = getProbeBit(hash, probe);
        filter[line + (bit >>> 3)] |= (byte) (1 << (bit & 7));
      }
    }
    return filter;
  }

  /** Probes the filter that fills {@code bytes} from {@code offset} to the end. */
  static boolean mayContain(byte[] bytes, int offset, long hash) {
    int line = offset + getLineOffset(hash, bytes.length - offset);
    // A branch on each bit would be mispredicted half of the time.
    int matches = 1;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      int bit = getProbeBit(hash, probe);
      matches &= bytes[line + (bit >>> 3)] >> (bit & 7);
    }
    return matches != 0;
  }

  /** Returns the sum of the first and the last byte of the line that {@link #mayContain} reads. */
  static int touchLine(byte[] bytes, int offset, long hash) {
    int line = offset + getLineOffset(hash, bytes.length - offset);
    return bytes[line] + bytes[line + LINE_BYTES - 1];
  }

  /** Uses the lower half of the hash, since a segment's keys share their uppermost bits. */
  private static int getLineOffset(long hash, int filterBytes) {
    return (int) (((hash & 0xFFFFFFFFL) * (filterBytes / LINE_BYTES)) >>> 32) * LINE_BYTES;
  }

  private static int getProbeBit(long hash, int probe) {
    return (int) (((hash * MIX_MULTIPLIER) << (probe * PROBE_BITS)) >>> (Long.SIZE - PROBE_BITS));
  }
}
