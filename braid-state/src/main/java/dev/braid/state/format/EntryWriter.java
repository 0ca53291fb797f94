package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.Blobs;

/** Appends entries in the encoding that {@link EntryCursor} reads. */
final class EntryWriter {
  /** The length of a value of this many words is a varint of one byte. */
  private static final int MAX_SHORT_VALUE_WORDS = 12;

  private final ByteWriter target;
  private final ByteWriter value = new ByteWriter();

  EntryWriter(ByteWriter target) {
    this.target = target;
  }

  /** Starts an entry, which {@link #writeValue} completes. */
  void writeKey(byte[] key, int offset, int length, boolean isDelta) {
    target.writeVarLong(2L * length + (isDelta ? 1 : 0));
    target.writeBytes(key, offset, length);
  }

  void writeValue(long[] words, int offset, int originalWidth, int width, byte[][] blobs) {
    int wordCount = width;
    while (blobs.length == 0 && wordCount > 0 && words[offset + wordCount - 1] == 0) {
      wordCount--;
    }
    if (blobs.length == 0 && wordCount <= MAX_SHORT_VALUE_WORDS) {
      int lengthOffset = target.size();
      target.writeByte(0);
      target.writeWords(words, offset, wordCount);
      target.getArray()[lengthOffset] = (byte) (target.size() - lengthOffset - 1);
      return;
    }
    value.clear();
    int leadingCount = Math.min(wordCount, originalWidth);
    value.writeWords(words, offset, leadingCount);
    Blobs.writeBlobs(blobs, value);
    value.writeWords(words, offset + leadingCount, wordCount - leadingCount);
    target.writeSizedBytes(value.getArray(), 0, value.size());
  }
}
