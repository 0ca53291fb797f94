package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SegmentIndex;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * A part of a segment, and how to verify and decode it on any thread.
 *
 * @param offset the offset from the segment's first block
 * @param decoder throws {@link FormatException} for any bytes but the stored ones
 */
record SegmentRange<T>(int offset, int length, Function<byte[], T> decoder) {
  static SegmentRange<SegmentIndex> ofIndex(SegmentDescriptor descriptor) {
    return new SegmentRange<>(
        descriptor.dataBytes(),
        descriptor.index().length(),
        bytes -> SegmentIndex.decodeIndex(descriptor, bytes));
  }

  /** A whole segment: an array that starts with its blocks, and its index. */
  record Content(byte[] bytes, SegmentIndex index) {}

  static SegmentRange<Content> ofContent(SegmentDescriptor descriptor) {
    return new SegmentRange<>(
        0,
        descriptor.getSizeBytes(),
        bytes -> {
          SegmentIndex index = extractIndex(descriptor, bytes);
          index.verifyData(bytes);
          return new Content(bytes, index);
        });
  }

  /** Decodes the index at the end of {@code content}, which should hold the whole segment. */
  static SegmentIndex extractIndex(SegmentDescriptor descriptor, byte[] content) {
    int offset = Math.min(descriptor.dataBytes(), content.length);
    return SegmentIndex.decodeIndex(
        descriptor, Arrays.copyOfRange(content, offset, content.length));
  }

  static SegmentRange<byte[]> ofData(SegmentDescriptor descriptor, SegmentIndex index) {
    return new SegmentRange<>(
        0,
        descriptor.dataBytes(),
        bytes -> {
          index.verifyData(bytes);
          return bytes;
        });
  }

  static SegmentRange<byte[]> ofBlock(SegmentIndex index, int block) {
    return ofBlocks(index, block, block + 1);
  }

  static SegmentRange<byte[]> ofBlocks(SegmentIndex index, int firstBlock, int endBlock) {
    int offset = index.getBlockOffset(firstBlock);
    return new SegmentRange<>(
        offset,
        index.getBlockOffset(endBlock) - offset,
        bytes -> {
          for (int block = firstBlock; block < endBlock; block++) {
            index.verifyBlock(block, bytes, index.getBlockOffset(block) - offset);
          }
          return bytes;
        });
  }

  /** Decodes {@code bytes} on the calling thread. */
  void decodeBytes(byte[] bytes, Consumer<T> onResult, Consumer<FormatException> onCorrupt) {
    T result;
    try {
      result = decoder.apply(bytes);
    } catch (FormatException corruption) {
      onCorrupt.accept(corruption);
      return;
    }
    onResult.accept(result);
  }
}
