package dev.braid.core.record;

/** The bytes that a schema registry's serializer puts before a value: zero, and a 32-bit id. */
public final class RegistryPrefix {
  public static final byte MAGIC_BYTE = 0;
  public static final int LENGTH = 5;

  private RegistryPrefix() {}

  /** Returns {@link #LENGTH} if the range has the prefix and further bytes, and otherwise zero. */
  public static int measurePrefix(byte[] bytes, int start, int end) {
    return bytes[start] == MAGIC_BYTE && end - start > LENGTH ? LENGTH : 0;
  }

  static String describeFailure(String scanFailure) {
    return scanFailure + ", after a schema registry prefix; Avro and Protobuf are not supported";
  }
}
