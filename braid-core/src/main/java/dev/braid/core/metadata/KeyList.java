package dev.braid.core.metadata;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Packed keys, because a checkpoint may hold hundreds of thousands of them. They are in small
 * chunks, since one growing array would briefly take three times their size.
 */
public final class KeyList {
  /** Takes a key that is valid only during the call. */
  public interface KeyConsumer {
    void acceptKey(byte[] key, int offset, int length);
  }

  private static final int CHUNK_BYTES = 64 << 10;

  private final List<byte[]> fullChunks = new ArrayList<>();
  private final ByteWriter lastChunk = new ByteWriter();
  private int keyCount;

  static KeyList readFrom(ByteReader reader) {
    KeyList keys = new KeyList();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      readKey(reader, keys::addKey);
    }
    return keys;
  }

  public void addKey(byte[] key, int offset, int length) {
    if (lastChunk.size() >= CHUNK_BYTES) {
      fullChunks.add(lastChunk.toByteArray());
      lastChunk.clear();
    }
    lastChunk.writeSizedBytes(key, offset, length);
    keyCount++;
  }

  public void visitKeys(KeyConsumer consumer) {
    fullChunks.forEach(chunk -> readKeys(new ByteReader(chunk), consumer));
    readKeys(new ByteReader(lastChunk.getArray(), 0, lastChunk.size()), consumer);
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(keyCount);
    int byteCount = fullChunks.stream().mapToInt(chunk -> chunk.length).sum() + lastChunk.size();
    // Without spare capacity, the field after the keys would double the writer's array.
    writer.ensureRemaining(byteCount + byteCount / 16);
    fullChunks.forEach(chunk -> writer.writeBytes(chunk, 0, chunk.length));
    writer.writeBytes(lastChunk.getArray(), 0, lastChunk.size());
  }

  private static void readKeys(ByteReader chunk, KeyConsumer consumer) {
    while (chunk.hasRemaining()) {
      readKey(chunk, consumer);
    }
  }

  private static void readKey(ByteReader reader, KeyConsumer consumer) {
    int length = reader.readVarInt();
    consumer.acceptKey(reader.getArray(), reader.skipBytes(length), length);
  }
}
