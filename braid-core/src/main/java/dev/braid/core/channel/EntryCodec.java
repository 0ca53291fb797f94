package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import java.util.function.BooleanSupplier;

/**
 * A delta or a row on the wire: the key with its length, the words as zigzag varints, then the
 * {@link Blobs}.
 */
public final class EntryCodec {
  /** Receives one entry. The arrays, except each blob, are valid during the call only. */
  public interface EntryConsumer {
    void acceptEntry(byte[] key, int offset, int length, long[] words, byte[][] blobs);
  }

  private EntryCodec() {}

  public static void writeEntry(
      ByteWriter writer,
      byte[] key,
      int keyOffset,
      int keyLength,
      long[] words,
      int wordOffset,
      int width,
      byte[][] blobs) {
    writer.writeSizedBytes(key, keyOffset, keyLength);
    writer.writeWords(words, wordOffset, width);
    Blobs.writeBlobs(blobs, writer);
  }

  /** Reads all remaining entries, which are rows of {@code layout}, and returns their number. */
  public static int readEntries(ByteReader reader, RowLayout layout, EntryConsumer consumer) {
    return readEntries(reader, layout, () -> false, consumer);
  }

  /** Also stops before the first entry at which {@code isFull} is true. */
  public static int readEntries(
      ByteReader reader, RowLayout layout, BooleanSupplier isFull, EntryConsumer consumer) {
    long[] words = new long[layout.getWidth()];
    byte[][] blobs = Blobs.createBlobs(layout.getBlobCount());
    int entryCount = 0;
    while (reader.hasRemaining() && !isFull.getAsBoolean()) {
      int keyLength = reader.readVarInt();
      int keyOffset = reader.skipBytes(keyLength);
      reader.readWords(words, 0, words.length);
      Blobs.readBlobs(reader, blobs);
      consumer.acceptEntry(reader.getArray(), keyOffset, keyLength, words, blobs);
      entryCount++;
    }
    return entryCount;
  }

  /** Copies the entries that remain in {@code entries}, without consuming them. */
  public static void copyEntries(ByteReader entries, ByteWriter writer) {
    writer.writeBytes(entries.getArray(), entries.getPosition(), entries.getRemaining());
  }
}
