package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.core.plan.RowLayout;
import dev.braid.state.table.Blobs;
import java.util.Arrays;

/**
 * A few decoded entries of a frame. Handling them together lets the processor overlap the cache
 * misses of their rows.
 */
public final class EntryGroup {
  public static final int CAPACITY = 32;

  private final RowLayout layout;
  private final int[] keyOffsets = new int[CAPACITY];
  private final int[] keyLengths = new int[CAPACITY];
  private final long[][] values;
  private final byte[][][] blobs = new byte[CAPACITY][][];

  /** Entries are rows of {@code layout}, and {@link #getValue} pads them with zeros. */
  public EntryGroup(RowLayout layout, int paddedWidth) {
    Arrays.setAll(blobs, entry -> Blobs.createBlobs(layout.getBlobCount()));
    this.layout = layout;
    this.values = new long[CAPACITY][paddedWidth];
  }

  /** Replaces the group by the next entries of {@code reader}, and returns their number. */
  public int readEntries(ByteReader reader) {
    int entryCount = 0;
    for (; entryCount < CAPACITY && reader.hasRemaining(); entryCount++) {
      long header = reader.readVarLong();
      keyLengths[entryCount] = (int) header;
      keyOffsets[entryCount] = reader.skipBytes(keyLengths[entryCount]);
      EntryCodec.readValue(
          reader, layout, header >>> Integer.SIZE, values[entryCount], blobs[entryCount]);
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
