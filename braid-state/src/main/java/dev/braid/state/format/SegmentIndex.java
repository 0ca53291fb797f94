package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.FormatException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * A segment's block index and filter, read in place.
 *
 * <pre>
 * offset 0  format version (1 byte)
 * offset 1  block count (4)
 * offset 5  for each block: first hash (8), end offset in the data (4), checksum (4)
 * then      the Bloom filter, to the end
 * </pre>
 */
public final class SegmentIndex {
  public static final int NO_BLOCK = -1;
  static final int FORMAT_VERSION = 1;
  static final int BLOCK_ENTRY_BYTES = 16;
  private static final int HEADER_BYTES = 5;
  private static final int END_OFFSET_FIELD = 8;
  private static final int CHECKSUM_FIELD = 12;

  private final byte[] bytes;
  private final ByteBuffer fields;
  private final int blockCount;

  private SegmentIndex(byte[] bytes, int blockCount) {
    this.bytes = bytes;
    this.fields = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    this.blockCount = blockCount;
  }

  public static SegmentIndex decodeIndex(SegmentDescriptor descriptor, byte[] bytes) {
    descriptor.index().verifyContent(bytes);
    ByteReader reader = new ByteReader(bytes);
    reader.checkFormatVersion("segment index", FORMAT_VERSION);
    int blockCount = reader.readInt();
    long filterBytes = reader.getRemaining() - (long) blockCount * BLOCK_ENTRY_BYTES;
    if (blockCount <= 0 || filterBytes <= 0 || filterBytes % BloomFilter.LINE_BYTES != 0) {
      throw new FormatException(
          "segment index of " + bytes.length + " bytes cannot have " + blockCount + " blocks");
    }
    SegmentIndex index = new SegmentIndex(bytes, blockCount);
    for (int block = 0; block < blockCount; block++) {
      if (index.getBlockEnd(block) <= index.getBlockOffset(block)) {
        throw new FormatException("block " + block + " ends before it starts");
      }
    }
    int dataBytes = index.getBlockEnd(blockCount - 1);
    if (dataBytes != descriptor.dataBytes()) {
      throw new FormatException(
          "blocks have " + dataBytes + " bytes, expected " + descriptor.dataBytes());
    }
    return index;
  }

  /** Returns the encoded index, which the caller must not modify. */
  public byte[] getBytes() {
    return bytes;
  }

  /** Returns the only block that can hold a key with {@code hash}, or {@link #NO_BLOCK}. */
  public int findBlock(long hash) {
    return mayContain(hash) ? findFloorBlock(hash) : NO_BLOCK;
  }

  public boolean mayContain(long hash) {
    return BloomFilter.mayContain(bytes, getEntryOffset(blockCount), hash);
  }

  /** Brings what {@link #mayContain} reads into the processor's cache, and returns any number. */
  public int prefetchFilter(long hash) {
    return BloomFilter.touchLine(bytes, getEntryOffset(blockCount), hash);
  }

  public int getBlockCount() {
    return blockCount;
  }

  public long getFirstHash(int block) {
    return fields.getLong(getEntryOffset(block));
  }

  /** Returns the last block that starts at or before {@code hash}, or {@link #NO_BLOCK}. */
  public int findFloorBlock(long hash) {
    int low = NO_BLOCK;
    int high = blockCount - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (getFirstHash(middle) <= hash) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  /** Returns the block's offset in the segment's data. */
  public int getBlockOffset(int block) {
    return block == 0 ? 0 : getBlockEnd(block - 1);
  }

  public int getBlockLength(int block) {
    return getBlockEnd(block) - getBlockOffset(block);
  }

  /** Checks that {@code content} holds the block at {@code offset}. */
  public void verifyBlock(int block, byte[] content, int offset) {
    int checksum = fields.getInt(getEntryOffset(block) + CHECKSUM_FIELD);
    Checksums.verifyChecksum("data block", content, offset, getBlockLength(block), checksum);
  }

  /** Checks that {@code data} starts with all blocks of the segment. */
  public void verifyData(byte[] data) {
    for (int block = 0; block < blockCount; block++) {
      verifyBlock(block, data, getBlockOffset(block));
    }
  }

  private int getBlockEnd(int block) {
    return fields.getInt(getEntryOffset(block) + END_OFFSET_FIELD);
  }

  private static int getEntryOffset(int block) {
    return HEADER_BYTES + block * BLOCK_ENTRY_BYTES;
  }
}
