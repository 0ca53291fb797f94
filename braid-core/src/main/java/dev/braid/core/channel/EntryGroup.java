package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.state.table.Blobs;
import java.util.Arrays;

/**
 * A few decoded entries of a frame. Handling them together lets the processor overlap the cache
 * misses of their rows.
 */
public final class EntryGroup {
  public static final int CAPACITY = 32;

  private final int width;
  private final int[] keyOffsets = new int[CAPACITY];
  private final int[] keyLengths = new int[CAPACITY];
  private final long[][] values;
  private final byte[][][] blobs = new byte[CAPACITY][][];

  /** Entries have {@code width} words, and {@link #getValue} pads them with zeros. */
  public EntryGroup(int width, int paddedWidth, int blobCount) {
    Arrays.setAll(blobs, entry -> Blobs.createBlobs(blobCount));
    this.width = width;
    this.values = new long[CAPACITY][paddedWidth];
  }

  /** Replaces the group by the next entries of {@code reader}, and returns their number. */
  public int readEntries(ByteReader reader) {
    int entryCount = 0;
    for (; entryCount < CAPACITY && reader.hasRemaining(); entryCount++) {
      keyLengths[entryCount] = reader.readVarInt();
      keyOffsets[entryCount] = reader.skipBytes(keyLengths[entryCount]);
      reader.readWords(values[entryCount], 0, width);
      Blobs.readBlobs(reader, blobs[entryCount]);
    }
    return entryCount;
  }

  /** Returns where the key starts in the reader's array. */
  public int getKeyOffset(int entry) {
    return keyOffsets[entry];
  }

  public int getKeyLength(int entry) {
    return keyLengths[entry];
  }

  public long[] getValue(int entry) {
    return values[entry];
  }

  public byte[][] getBlobs(int entry) {
    return blobs[entry];
  }
}
