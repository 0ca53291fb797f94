package dev.braid.state.format;

/** The bytes of a new segment: {@code dataBytes} of blocks, then the index. */
public record EncodedSegment(long firstHash, int dataBytes, byte[] content) {
  /** Describes this segment as stored at {@code offset} of {@code object}. */
  public SegmentDescriptor describeAt(ObjectName object, int offset) {
    int indexBytes = content.length - dataBytes;
    int checksum = Checksums.computeChecksum(content, dataBytes, indexBytes);
    return new SegmentDescriptor(
        firstHash, dataBytes, new Section(object, offset + dataBytes, indexBytes, checksum));
  }
}
