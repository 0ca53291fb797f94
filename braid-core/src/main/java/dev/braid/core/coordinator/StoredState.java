package dev.braid.core.coordinator;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.placement.FieldCodec;
import dev.braid.core.placement.StateChange;
import dev.braid.core.placement.StateCodec;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The content of the cluster's state object.
 *
 * <pre>
 * | format version (1) | state version (8) | snapshot | recent changes | CRC32C of the rest (4) |
 * </pre>
 *
 * @param recentChanges consecutive changes that end at {@code snapshot}, so that a coordinator that
 *     missed some can still update its workers incrementally
 */
record StoredState(StateChange snapshot, List<StateChange> recentChanges) {
  static final String OBJECT_NAME = "cluster/state";
  static final int HEADER_BYTES = 1 + Long.BYTES;

  private static final int FORMAT_VERSION = 1;

  byte[] encodeObject() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(snapshot.version());
    StateCodec.writeChange(writer, snapshot);
    FieldCodec.writeList(writer, recentChanges, StateCodec::writeChange);
    writer.writeInt(computeChecksum(writer.getArray(), writer.size()));
    return writer.toByteArray();
  }

  static StoredState decodeObject(byte[] content) {
    ByteReader reader = new ByteReader(content);
    readStateVersion(reader);
    int bodyLength = content.length - Integer.BYTES;
    if (new ByteReader(content, bodyLength, Integer.BYTES).readInt()
        != computeChecksum(content, bodyLength)) {
      throw new FormatException(OBJECT_NAME + " is corrupt: its checksum does not match");
    }
    return new StoredState(
        StateCodec.readChange(reader), FieldCodec.readList(reader, StateCodec::readChange));
  }

  /** Returns whether the first {@link #HEADER_BYTES} of the object carry {@code stateVersion}. */
  static boolean hasStateVersion(byte[] header, long stateVersion) {
    return header.length == HEADER_BYTES
        && header[0] == FORMAT_VERSION
        && readStateVersion(new ByteReader(header)) == stateVersion;
  }

  private static long readStateVersion(ByteReader reader) {
    reader.checkFormatVersion(OBJECT_NAME, FORMAT_VERSION);
    return reader.readLong();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
