package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/** Keys packed into one array, because a checkpoint may hold hundreds of thousands of them. */
public final class KeyList {
  /** Takes a key that is valid only during the call. */
  public interface KeyConsumer {
    void acceptKey(byte[] key, int offset, int length);
  }

  private final ByteWriter sizedKeys = new ByteWriter();
  private int keyCount;

  static KeyList readFrom(ByteReader reader) {
    KeyList keys = new KeyList();
    readKeys(reader, reader.readCount(), keys::addKey);
    return keys;
  }

  public void addKey(byte[] key, int offset, int length) {
    sizedKeys.writeSizedBytes(key, offset, length);
    keyCount++;
  }

  public void visitKeys(KeyConsumer consumer) {
    readKeys(new ByteReader(sizedKeys.getArray(), 0, sizedKeys.size()), keyCount, consumer);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(keyCount);
    writer.writeBytes(sizedKeys.getArray(), 0, sizedKeys.size());
  }

  private static void readKeys(ByteReader reader, int count, KeyConsumer consumer) {
    for (int remaining = count; remaining > 0; remaining--) {
      int length = reader.readVarInt();
      consumer.acceptKey(reader.getArray(), reader.skipBytes(length), length);
    }
  }
}
