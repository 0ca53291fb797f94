package dev.braid.core.coordinator.store;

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
public record StoredState(StateChange snapshot, List<StateChange> recentChanges) {
  public static final String OBJECT_NAME = "cluster/state";
  static final int HEADER_BYTES = 1 + Long.BYTES;

  private static final int FORMAT_VERSION = StateCodec.FORMAT_VERSION;

  /** It has the same layout. Its job definitions lack the optional fields of version 2. */
  private static final int OLDEST_FORMAT_VERSION = 1;

  record Identity(long stateVersion, long clusterId) {}

  public byte[] encodeObject() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeLong(snapshot.version());
    StateCodec.writeChange(writer, snapshot);
    FieldCodec.writeList(writer, recentChanges, StateCodec::writeChange);
    writer.writeInt(computeChecksum(writer.getArray(), writer.size()));
    return writer.toByteArray();
  }

  public static StoredState decodeObject(byte[] content) {
    ByteReader reader = new ByteReader(content);
    readStateVersion(reader);
    int bodyLength = content.length - Integer.BYTES;
    if (new ByteReader(content, bodyLength, Integer.BYTES).readInt()
        != computeChecksum(content, bodyLength)) {
      throw new FormatException(OBJECT_NAME + " is corrupt: its checksum does not match");
    }
    int formatVersion = content[0];
    return new StoredState(
        StateCodec.readChange(reader, formatVersion),
        FieldCodec.readList(reader, changes -> StateCodec.readChange(changes, formatVersion)));
  }

  /** Decodes the start of the object, and does not verify the checksum. */
  static Identity decodeIdentity(byte[] objectPrefix) {
    ByteReader reader = new ByteReader(objectPrefix);
    return new Identity(readStateVersion(reader), StateCodec.readClusterId(reader));
  }

  /** Returns whether the first {@link #HEADER_BYTES} of the object carry {@code stateVersion}. */
  static boolean hasStateVersion(byte[] header, long stateVersion) {
    return header.length == HEADER_BYTES
        && isReadable(header[0])
        && readStateVersion(new ByteReader(header)) == stateVersion;
  }

  static boolean hasEarlierFormat(byte[] content) {
    return content[0] < FORMAT_VERSION;
  }

  private static long readStateVersion(ByteReader reader) {
    int formatVersion = reader.readByte();
    if (!isReadable(formatVersion)) {
      throw new FormatException(
          "%s has format version %d, but this release reads versions %d to %d"
              .formatted(OBJECT_NAME, formatVersion, OLDEST_FORMAT_VERSION, FORMAT_VERSION));
    }
    return reader.readLong();
  }

  private static boolean isReadable(int formatVersion) {
    return formatVersion >= OLDEST_FORMAT_VERSION && formatVersion <= FORMAT_VERSION;
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
