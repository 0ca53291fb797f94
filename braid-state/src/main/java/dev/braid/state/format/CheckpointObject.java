package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.CheckpointId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Builds and decodes the object whose PUT completes a checkpoint.
 *
 * <pre>
 * sections          the last segment of the checkpoint's run, and resident entries
 * manifest          see {@link Manifest}
 * end - 9           offset of the manifest (4 bytes)
 * end - 5           format version (1)
 * end - 4           checksum of all preceding bytes (4)
 * </pre>
 */
public final class CheckpointObject {
  /** The version whose manifest has no {@link Manifest#stateName}. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  private static final int FORMAT_VERSION = 2;
  private static final int TRAILER_BYTES = 9;

  private final ObjectName name;
  private final List<byte[]> sections = new ArrayList<>();
  private int sectionBytes;

  public CheckpointObject(CheckpointId id) {
    this.name = ObjectName.ofCheckpoint(id);
  }

  public SegmentDescriptor addSegment(EncodedSegment segment) {
    return segment.describeAt(name, appendBytes(segment.content()));
  }

  public Section addSection(byte[] content) {
    return Section.describeBytes(name, appendBytes(content), content);
  }

  public byte[] encodeObject(Manifest manifest) {
    ByteWriter writer =
        new ByteWriter(sectionBytes + manifest.computeEncodedBytes() + TRAILER_BYTES);
    sections.forEach(section -> writer.writeBytes(section, 0, section.length));
    manifest.writeTo(writer);
    writer.writeInt(sectionBytes);
    writer.writeByte(manifest.stateName() == null ? OLDEST_FORMAT_VERSION : FORMAT_VERSION);
    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.size()));
    return writer.getArray();
  }

  /**
   * Verifies the whole object and returns its manifest.
   *
   * @throws PermanentFailureException if the object is intact but has another format version
   */
  public static Manifest decodeManifest(ObjectName name, byte[] content) {
    int trailerOffset = content.length - TRAILER_BYTES;
    if (trailerOffset < 0) {
      throw new FormatException("checkpoint object has only " + content.length + " bytes");
    }
    ByteReader trailer = new ByteReader(content, trailerOffset, TRAILER_BYTES);
    int manifestOffset = trailer.readInt();
    int version = trailer.readByte();
    Checksums.verifyChecksum(
        "checkpoint object", content, 0, content.length - Integer.BYTES, trailer.readInt());
    if (version < OLDEST_FORMAT_VERSION || version > FORMAT_VERSION) {
      throw new PermanentFailureException(
          "%s has format version %d, but this release reads %d to %d"
              .formatted(name, version, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    if (manifestOffset < 0 || manifestOffset > trailerOffset) {
      throw new FormatException("manifest offset " + manifestOffset + " is outside the object");
    }
    Manifest manifest =
        Manifest.readFrom(
            new ByteReader(content, manifestOffset, trailerOffset - manifestOffset),
            version > OLDEST_FORMAT_VERSION);
    if (!ObjectName.ofCheckpoint(manifest.id()).equals(name)) {
      throw new FormatException("checkpoint object holds the manifest of " + manifest.id());
    }
    for (Section section : manifest.listSections()) {
      if (section.object().equals(name) && section.getEndOffset() > manifestOffset) {
        throw new FormatException(section + " overlaps the manifest at offset " + manifestOffset);
      }
    }
    return manifest;
  }

  /**
   * Returns the verified object {@code content} with {@code manifest}, which references the same
   * sections.
   */
  public static byte[] replaceManifest(byte[] content, Manifest manifest) {
    int manifestOffset =
        new ByteReader(content, content.length - TRAILER_BYTES, TRAILER_BYTES).readInt();
    CheckpointObject object = new CheckpointObject(manifest.id());
    object.appendBytes(Arrays.copyOf(content, manifestOffset));
    return object.encodeObject(manifest);
  }

  private int appendBytes(byte[] content) {
    int offset = sectionBytes;
    sections.add(content);
    sectionBytes = Math.addExact(sectionBytes, content.length);
    return offset;
  }
}
