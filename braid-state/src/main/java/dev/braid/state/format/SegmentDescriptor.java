package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;

/**
 * Locates a segment: the entries of one run in one hash range, stored as data blocks that are
 * directly followed by their {@link SegmentIndex}. The descriptor holds the index's checksum and
 * the index holds each block's, so content from any other segment fails verification.
 *
 * @param firstHash the lowest key hash, in signed order
 */
public record SegmentDescriptor(long firstHash, int dataBytes, Section index) {
  static SegmentDescriptor readFrom(ByteReader reader) {
    SegmentDescriptor descriptor =
        new SegmentDescriptor(reader.readLong(), reader.readVarInt(), Section.readFrom(reader));
    if (descriptor.getOffset() < 0) {
      throw new FormatException(descriptor + " starts before its object");
    }
    return descriptor;
  }

  void writeTo(ByteWriter writer) {
    writer.writeLong(firstHash);
    writer.writeVarLong(dataBytes);
    index.writeTo(writer);
  }

  public ObjectName getObject() {
    return index.object();
  }

  /** Returns the offset of the first block in the object. */
  public int getOffset() {
    return index.offset() - dataBytes;
  }

  public int getSizeBytes() {
    return dataBytes + index.length();
  }
}
