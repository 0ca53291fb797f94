package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.FormatException;
import dev.braid.state.KeyFilter;
import dev.braid.state.table.Blobs;
import dev.braid.state.table.KeyHash;
import dev.braid.state.table.RowExtension;
import dev.braid.state.table.RowMerger;
import java.util.Arrays;

/**
 * Iterates over entries, the common encoding of rows. An entry holds either a key's whole value or
 * a delta that is merged with the key's entries in older runs.
 *
 * <pre>
 * varint  key length * 2, plus 1 for a delta, plus 2^30 if the entry has an optional blob
 * bytes   key
 * varint  value length in bytes
 * bytes   the {@linkplain RowMerger#getRequiredBlobCount optional blob} with its length, if the entry has one
 * bytes   the row's words as zigzag varints, then its blobs, if rows have any; otherwise without trailing zeros
 * bytes   after blobs: the words beyond {@link RowMerger#getOriginalWidth}
 * </pre>
 *
 * A table with a {@link RowExtension} adds 2^29 to the first varint. After the optional blob, such
 * an entry has varints of the extension's {@code endWord} and {@code endBlob}, that many words and
 * blobs, and then the remaining words.
 */
public final class EntryCursor {
  static final int OPTIONAL_BLOB_FLAG = 1 << 30;
  static final int EXTENSION_FLAG = 1 << 29;

  private final ByteReader reader;
  private int entryOffset;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private boolean isDelta;
  private boolean hasOptionalBlob;
  private boolean hasExtension;

  /** Creates a cursor that is positioned before the first entry of the range. */
  public EntryCursor(byte[] bytes, int offset, int length) {
    reader = new ByteReader(bytes, offset, length);
  }

  /** Moves to the next entry, or returns false at the end. */
  public boolean advanceEntry() {
    if (!reader.hasRemaining()) {
      return false;
    }
    entryOffset = reader.getPosition();
    int tag = reader.readVarInt();
    isDelta = (tag & 1) != 0;
    hasOptionalBlob = (tag & OPTIONAL_BLOB_FLAG) != 0;
    hasExtension = (tag & EXTENSION_FLAG) != 0;
    keyLength = (tag & ~(OPTIONAL_BLOB_FLAG | EXTENSION_FLAG)) >>> 1;
    keyOffset = reader.skipBytes(keyLength);
    valueOffset = reader.skipBytes(reader.readVarInt());
    return true;
  }

  /** Moves forward to the entry of {@code key}, or returns false if there is none. */
  public boolean seekKey(byte[] key) {
    while (advanceEntry()) {
      // Most keys differ in their last byte, which is cheaper to compare than a range.
      if (keyLength == key.length
          && (keyLength == 0 || getArray()[keyOffset + keyLength - 1] == key[keyLength - 1])
          && Arrays.equals(getArray(), keyOffset, keyOffset + keyLength, key, 0, keyLength)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the array that holds the key. */
  public byte[] getArray() {
    return reader.getArray();
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public boolean hasKeyIn(KeyFilter filter) {
    return filter.containsKey(getArray(), getKeyOffset(), getKeyLength());
  }

  public long hashKey() {
    return KeyHash.hashKey(getArray(), keyOffset, keyLength);
  }

  /** Fills {@code hashes} with those of the following keys, and returns their number. */
  public int hashNextKeys(long[] hashes) {
    EntryCursor next = new EntryCursor(getArray(), reader.getPosition(), reader.getRemaining());
    int count = 0;
    while (count < hashes.length && next.advanceEntry()) {
      hashes[count++] = next.hashKey();
    }
    return count;
  }

  public boolean isDelta() {
    return isDelta;
  }

  /**
   * Decodes the value into the {@code width} words of {@code target} from {@code offset} on, and
   * into {@code blobs}.
   */
  public void readValue(long[] target, int offset, int width, byte[][] blobs) {
    readValue(target, offset, width, width, blobs, blobs.length);
  }

  /** Decodes the value of a row of {@code layout}. */
  public void readValue(RowMerger layout, long[] target, byte[][] blobs) {
    RowExtension extension = layout.getExtension();
    if (extension != null) {
      readExtendedValue(layout, extension, target, blobs);
      return;
    }
    readValue(
        target,
        0,
        layout.getOriginalWidth(),
        layout.getWidth(),
        blobs,
        layout.getRequiredBlobCount());
  }

  private void readValue(
      long[] target,
      int offset,
      int originalWidth,
      int width,
      byte[][] blobs,
      int requiredBlobCount) {
    if (hasExtension) {
      throw new FormatException("entry has an extension, but its table has none");
    }
    ByteReader value = new ByteReader(getArray(), valueOffset, reader.getPosition() - valueOffset);
    if (requiredBlobCount < blobs.length) {
      blobs[requiredBlobCount] = hasOptionalBlob ? value.readSizedBytes() : null;
    } else if (hasOptionalBlob) {
      throw new FormatException("entry has an optional blob, but its table has none");
    }
    for (int word = 0; word < originalWidth; word++) {
      target[offset + word] = value.hasRemaining() ? value.readSignedVarLong() : 0;
    }
    Blobs.readBlobs(value, blobs, requiredBlobCount);
    for (int word = originalWidth; word < width; word++) {
      target[offset + word] = value.hasRemaining() ? value.readSignedVarLong() : 0;
    }
    if (value.hasRemaining()) {
      throw new FormatException(
          "entry has more than " + width + " words and " + blobs.length + " blobs");
    }
  }

  int getRemainingBytes() {
    return reader.getRemaining();
  }

  private void readExtendedValue(
      RowMerger layout, RowExtension extension, long[] target, byte[][] blobs) {
    ByteReader value = new ByteReader(getArray(), valueOffset, reader.getPosition() - valueOffset);
    Arrays.fill(target, 0, layout.getWidth(), 0);
    Arrays.fill(blobs, null);
    if (hasOptionalBlob) {
      blobs[extension.endBlob()] = value.readSizedBytes();
    }
    int wordCount = hasExtension ? value.readVarInt() : extension.firstWord();
    int blobCount = hasExtension ? value.readVarInt() : extension.firstBlob();
    if (wordCount > extension.endWord() || blobCount > extension.endBlob()) {
      throw new FormatException(
          "entry has %d words and %d blobs, which exceeds %s"
              .formatted(wordCount, blobCount, extension));
    }
    int firstWordAfterBlobs = hasExtension ? extension.endWord() : layout.getOriginalWidth();
    readPresentWords(value, target, 0, wordCount);
    readPresentWords(value, target, extension.endWord(), firstWordAfterBlobs);
    Blobs.readBlobs(value, blobs, blobCount);
    readPresentWords(value, target, firstWordAfterBlobs, layout.getWidth());
    if (value.hasRemaining()) {
      throw new FormatException("entry has more than " + layout.getWidth() + " words");
    }
  }

  private static void readPresentWords(ByteReader value, long[] target, int fromWord, int toWord) {
    for (int word = fromWord; word < toWord && value.hasRemaining(); word++) {
      target[word] = value.readSignedVarLong();
    }
  }

  int compareKeys(EntryCursor other) {
    return Arrays.compareUnsigned(
        getArray(),
        keyOffset,
        keyOffset + keyLength,
        other.getArray(),
        other.keyOffset,
        other.keyOffset + other.keyLength);
  }

  void copyEntry(long hash, EntryConsumer target) {
    target.addEntry(hash, getArray(), entryOffset, reader.getPosition() - entryOffset);
  }
}
