package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.RowExtension;
import org.jspecify.annotations.Nullable;

/** Appends entries in the encoding that {@link EntryCursor} reads. */
final class EntryWriter {
  /** The length of a value of this many words is a varint of one byte. */
  private static final int MAX_SHORT_VALUE_WORDS = 12;

  private final ByteWriter target;
  private final int requiredBlobCount;
  private final @Nullable RowExtension extension;
  private final ByteWriter value = new ByteWriter();

  /** Of a row's blobs, one that follows the first {@code requiredBlobCount} is optional. */
  EntryWriter(ByteWriter target, int requiredBlobCount, @Nullable RowExtension extension) {
    this.extension = extension;
    this.target = target;
    this.requiredBlobCount = requiredBlobCount;
  }

  /** Starts an entry, which {@link #writeValue} completes with the same {@code blobs}. */
  void writeKey(byte[] key, int offset, int length, boolean isDelta, byte[][] blobs) {
    int flags = (isDelta ? 1 : 0) | (hasOptionalBlob(blobs) ? EntryCursor.OPTIONAL_BLOB_FLAG : 0);
    target.writeVarLong(2L * length + flags + (extension == null ? 0 : EntryCursor.EXTENSION_FLAG));
    target.writeBytes(key, offset, length);
  }

  void writeValue(long[] words, int offset, int originalWidth, int width, byte[][] blobs) {
    boolean hasOnlyWords = requiredBlobCount == 0 && extension == null && !hasOptionalBlob(blobs);
    int wordCount = width;
    while (hasOnlyWords && wordCount > 0 && words[offset + wordCount - 1] == 0) {
      wordCount--;
    }
    if (hasOnlyWords && wordCount <= MAX_SHORT_VALUE_WORDS) {
      int lengthOffset = target.size();
      target.writeByte(0);
      target.writeWords(words, offset, wordCount);
      target.getArray()[lengthOffset] = (byte) (target.size() - lengthOffset - 1);
      return;
    }
    value.clear();
    if (hasOptionalBlob(blobs)) {
      value.writeSizedBytes(blobs[requiredBlobCount], 0, blobs[requiredBlobCount].length);
    }
    int leadingCount = Math.min(wordCount, originalWidth);
    if (extension != null) {
      leadingCount = extension.endWord();
      value.writeVarLong(leadingCount);
      value.writeVarLong(extension.endBlob());
    }
    value.writeWords(words, offset, leadingCount);
    Blobs.writeBlobs(blobs, requiredBlobCount, value);
    value.writeWords(words, offset + leadingCount, wordCount - leadingCount);
    target.writeSizedBytes(value.getArray(), 0, value.size());
  }

  private boolean hasOptionalBlob(byte[][] blobs) {
    return requiredBlobCount < blobs.length && blobs[requiredBlobCount] != null;
  }
}
