package dev.braid.state.store;

import dev.braid.base.bytes.FormatException;
import dev.braid.state.format.SegmentDescriptor;
import dev.braid.state.format.SegmentIndex;
import java.util.function.Function;

/**
 * A part of a segment, and how to verify and decode it on a background thread.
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
    return new SegmentRange<>(
        index.getBlockOffset(block),
        index.getBlockLength(block),
        bytes -> {
          index.verifyBlock(block, bytes, 0);
          return bytes;
        });
  }
}
