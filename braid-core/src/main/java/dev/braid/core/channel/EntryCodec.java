package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import java.util.Arrays;
import java.util.function.BooleanSupplier;

/**
 * A delta or a row on the wire: the key with its length, the words as zigzag varints, then the
 * {@link Blobs}.
 *
 * <p>The length's varint also has the entry's last {@linkplain RowLayout#appended generation}, from
 * bit 32 on. That is the last one with a value, so a task with an earlier layout can read all
 * entries until an appended aggregate has started.
 */
public final class EntryCodec {
  /** Receives one entry. The arrays, except each blob, are valid during the call only. */
  public interface EntryConsumer {
    void acceptEntry(byte[] key, int offset, int length, long[] words, byte[][] blobs);
  }

  private EntryCodec() {}

  /** Writes a row of {@code layout}. */
  public static void writeEntry(
      ByteWriter writer,
      byte[] key,
      int keyOffset,
      int keyLength,
      long[] words,
      int wordOffset,
      RowLayout layout,
      byte[][] blobs) {
    int generation = layout.findLastUsedGeneration(words, wordOffset, blobs);
    if (generation == 0) {
      writer.writeSizedBytes(key, keyOffset, keyLength);
    } else {
      writer.writeVarLong((long) generation << Integer.SIZE | keyLength);
      writer.writeBytes(key, keyOffset, keyLength);
    }
    writeValue(writer, words, wordOffset, layout, generation, blobs);
  }

  /** Writes the words and blobs up to the end of {@code generation}. */
  public static void writeValue(
      ByteWriter writer,
      long[] words,
      int wordOffset,
      RowLayout layout,
      int generation,
      byte[][] blobs) {
    writer.writeWords(words, wordOffset, layout.getWidth(generation));
    Blobs.writeBlobs(blobs, layout.getBlobCount(generation), writer);
  }

  /** Reads what {@link #writeValue} has written, and clears the later generations. */
  public static void readValue(
      ByteReader reader, RowLayout layout, long generation, long[] words, byte[][] blobs) {
    if (generation > layout.getGeneration()) {
      throw new FormatException(
          "an entry has generation %d, but its layout has only %d"
              .formatted(generation, layout.getGeneration()));
    }
    int width = layout.getWidth((int) generation);
    int blobCount = layout.getBlobCount((int) generation);
    reader.readWords(words, 0, width);
    Blobs.readBlobs(reader, blobs, blobCount);
    if (generation < layout.getGeneration()) {
      Arrays.fill(words, width, layout.getWidth(), 0);
      Arrays.fill(blobs, blobCount, layout.getBlobCount(), null);
    }
  }

  /** Writes an entry of generation 0. */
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
      long header = reader.readVarLong();
      int keyLength = (int) header;
      int keyOffset = reader.skipBytes(keyLength);
      readValue(reader, layout, header >>> Integer.SIZE, words, blobs);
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
