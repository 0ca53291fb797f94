package dev.braid.core.record;

import dev.braid.base.bytes.ByteWords;

/** The bytes that a schema registry's serializer puts before a value: zero, and a 32-bit id. */
public final class RegistryPrefix {
  public static final byte MAGIC_BYTE = 0;
  public static final int LENGTH = 5;

  private RegistryPrefix() {}

  /** Returns {@link #LENGTH} if the range has the prefix and further bytes, and otherwise zero. */
  public static int measurePrefix(byte[] bytes, int start, int end) {
    return bytes[start] == MAGIC_BYTE && end - start > LENGTH ? LENGTH : 0;
  }

  /** Returns whether a value of {@code length} bytes starts with the prefix, and may end there. */
  public static boolean hasSchemaId(byte[] bytes, int start, int length) {
    return length >= LENGTH && bytes[start] == MAGIC_BYTE;
  }

  public static int readSchemaId(byte[] bytes, int start) {
    return Integer.reverseBytes((int) ByteWords.readWord(bytes, start + 1));
  }

  static String describeFailure(String scanFailure) {
    return scanFailure
        + ", after a schema registry prefix; Avro needs format = 'avro', and Protobuf is not supported";
  }
}
