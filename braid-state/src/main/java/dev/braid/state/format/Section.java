package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;

/** A checksummed byte range of an object. */
public record Section(ObjectName object, int offset, int length, int checksum) {
  static Section describeBytes(ObjectName object, int offset, byte[] content) {
    return new Section(
        object, offset, content.length, Checksums.computeChecksum(content, 0, content.length));
  }

  static Section readFrom(ByteReader reader) {
    Section section =
        new Section(
            ObjectName.readFrom(reader),
            reader.readVarInt(),
            reader.readVarInt(),
            reader.readInt());
    if (section.getEndOffset() < 0) {
      throw new FormatException(section + " ends beyond 2 GiB");
    }
    return section;
  }

  void writeTo(ByteWriter writer) {
    object.writeTo(writer);
    writer.writeVarLong(offset);
    writer.writeVarLong(length);
    writer.writeInt(checksum);
  }

  public int getEndOffset() {
    return offset + length;
  }

  /** Checks that {@code content} is exactly this section. */
  public void verifyContent(byte[] content) {
    if (content.length != length) {
      throw new FormatException(
          "section at offset " + offset + " has " + content.length + " bytes, expected " + length);
    }
    Checksums.verifyChecksum("section at offset " + offset, content, 0, length, checksum);
  }
}
