package dev.braid.state.table;

import dev.braid.base.bytes.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Converts between key bytes and little-endian words, which are padded with zeros. */
final class KeyWords {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private KeyWords() {}

  /** Returns the first eight of the {@code length} bytes at {@code offset}, or 0 for none. */
  static long loadWord(byte[] key, int offset, int length) {
    if (length >= Long.BYTES) {
      return (long) LONG.get(key, offset);
    }
    if (length <= 0) {
      return 0;
    }
    if (offset <= key.length - Long.BYTES) {
      return (long) LONG.get(key, offset) & ((1L << (length * Byte.SIZE)) - 1);
    }
    long word = 0;
    for (int index = length - 1; index >= 0; index--) {
      word = (word << Byte.SIZE) | (key[offset + index] & 0xFF);
    }
    return word;
  }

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
