package dev.braid.state.table;

import dev.braid.base.bytes.ByteWriter;

/** Converts between key bytes and little-endian words, which are padded with zeros. */
final class KeyWords {

  private KeyWords() {}

  /** Appends the first {@code length} bytes of {@code word}, and at most eight. */
  static void writeWord(long word, int length, ByteWriter target) {
    if (length >= Long.BYTES) {
      target.writeLong(word);
      return;
    }
    for (int index = 0; index < length; index++) {
      target.writeByte((int) (word >>> (index * Byte.SIZE)));
    }
  }
}
