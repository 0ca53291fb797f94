package dev.braid.state.format;

import dev.braid.base.bytes.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts entries, added in order of signed hash and then of key, into blocks and segments. Entries
 * with equal hashes stay in one block.
 */
final class RunBuilder implements EntryConsumer {
  private final int segmentBytes;
  private final int blockBytes;
  private ByteWriter data = new ByteWriter(0);
  private final ByteWriter blockEntries = new ByteWriter();
  private final LongArrayList hashes = new LongArrayList();
  private final List<EncodedSegment> segments = new ArrayList<>();
  private int blockOffset;
  private long lastHash;

  RunBuilder(int segmentBytes, int blockBytes) {
    this.segmentBytes = segmentBytes;
    this.blockBytes = blockBytes;
  }

  /**
   * Sizes the buffer for entries of {@code entryBytes} in all. It has no effect after the first.
   */
  void reserveCapacity(long entryBytes) {
    if (data.getArray().length == 0) {
      data = new ByteWriter((int) Math.min(entryBytes, segmentBytes + 2L * blockBytes));
    }
  }

  @Override
  public void addEntry(long hash, byte[] entry, int offset, int length) {
    if (data.size() - blockOffset >= blockBytes && hash != lastHash) {
      finishBlock();
      if (data.size() >= segmentBytes) {
        finishSegment();
      }
    }
    if (data.size() == blockOffset) {
      blockEntries.writeLong(hash);
    }
    hashes.add(hash);
    lastHash = hash;
    data.writeBytes(entry, offset, length);
  }

  /** Completes the last segment. */
  void finishRun() {
    if (!hashes.isEmpty()) {
      finishBlock();
      finishSegment();
    }
  }

  boolean hasSegments() {
    return !segments.isEmpty();
  }

  /** Returns the segments that were completed since the last call. */
  List<EncodedSegment> takeSegments() {
    List<EncodedSegment> completed = List.copyOf(segments);
    segments.clear();
    return completed;
  }

  private void finishBlock() {
    int length = data.size() - blockOffset;
    blockEntries.writeInt(data.size());
    blockEntries.writeInt(Checksums.computeChecksum(data.getArray(), blockOffset, length));
    blockOffset = data.size();
  }

  private void finishSegment() {
    byte[] filter = BloomFilter.buildFilter(hashes);
    ByteWriter index = new ByteWriter();
    index.writeByte(SegmentIndex.FORMAT_VERSION);
    index.writeInt(blockEntries.size() / SegmentIndex.BLOCK_ENTRY_BYTES);
    index.writeBytes(blockEntries.getArray(), 0, blockEntries.size());
    index.writeBytes(filter, 0, filter.length);
    byte[] content = Arrays.copyOf(data.getArray(), data.size() + index.size());
    System.arraycopy(index.getArray(), 0, content, data.size(), index.size());
    segments.add(new EncodedSegment(hashes.getLong(0), data.size(), content));
    data.clear();
    blockEntries.clear();
    hashes.clear();
    blockOffset = 0;
  }
}
