package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/** A delta or a row on the wire: the key with its length, then the words as zigzag varints. */
public final class EntryCodec {
  /** Receives one entry. The arrays are valid during the call only. */
  public interface EntryConsumer {
    void acceptEntry(byte[] key, int offset, int length, long[] words);
  }

  private EntryCodec() {}

  public static void writeEntry(
      ByteWriter writer,
      byte[] key,
      int keyOffset,
      int keyLength,
      long[] words,
      int wordOffset,
      int width) {
    writer.writeSizedBytes(key, keyOffset, keyLength);
    writer.writeWords(words, wordOffset, width);
  }

  /** Reads all remaining entries of {@code width} words, and returns their number. */
  public static int readEntries(ByteReader reader, int width, EntryConsumer consumer) {
    long[] words = new long[width];
    int entryCount = 0;
    while (reader.hasRemaining()) {
      int keyLength = reader.readVarInt();
      int keyOffset = reader.skipBytes(keyLength);
      reader.readWords(words, 0, width);
      consumer.acceptEntry(reader.getArray(), keyOffset, keyLength, words);
      entryCount++;
    }
    return entryCount;
  }

  /** Copies the entries that remain in {@code entries}, without consuming them. */
  public static void copyEntries(ByteReader entries, ByteWriter writer) {
    writer.writeBytes(entries.getArray(), entries.getPosition(), entries.getRemaining());
  }
}
