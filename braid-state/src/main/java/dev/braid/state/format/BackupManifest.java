package dev.braid.state.format;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.base.runtime.PermanentFailureException;
import dev.braid.state.CheckpointId;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The only mutable object under a task's backup prefix.
 *
 * <pre>
 * format version (1 byte)
 * writerEpoch       varint
 * refreshedMillis   varint
 * abandonedRanges   varint count; for each, varints of epoch, sequence and endEpoch
 * checkpoint        presence (1 byte), then a {@link Manifest}
 * end - 4           checksum of all preceding bytes (4)
 * </pre>
 *
 * @param writerEpoch no earlier epoch may replace this manifest
 * @param refreshedMillis the wall time at which the copy of {@code checkpoint} began
 * @param checkpoint is null until the task's first backup is complete
 */
public record BackupManifest(
    int writerEpoch,
    long refreshedMillis,
    List<AbandonedRange> abandonedRanges,
    @Nullable Manifest checkpoint) {
  public static final String OBJECT_NAME = "manifest";
  public static final BackupManifest EMPTY = new BackupManifest(0, 0, List.of(), null);

  private static final int FORMAT_VERSION = 1;

  /** Epoch {@code endEpoch} has continued from {@code base}, and skipped the later checkpoints. */
  public record AbandonedRange(CheckpointId base, int endEpoch) {
    boolean containsCheckpoint(CheckpointId id) {
      return id.compareTo(base) > 0 && id.epoch() < endEpoch;
    }
  }

  /**
   * Verifies and decodes {@code content}.
   *
   * @throws PermanentFailureException if the object is intact but has another format version
   */
  public static BackupManifest decode(byte[] content) {
    int length = content.length - Integer.BYTES;
    if (length <= 0) {
      throw new FormatException("backup manifest has only " + content.length + " bytes");
    }
    Checksums.verifyChecksum(
        "backup manifest",
        content,
        0,
        length,
        new ByteReader(content, length, Integer.BYTES).readInt());
    ByteReader reader = new ByteReader(content, 0, length);
    int version = reader.readByte();
    if (version != FORMAT_VERSION) {
      throw new PermanentFailureException(
          "the backup manifest has format version %d, but this release reads %d"
              .formatted(version, FORMAT_VERSION));
    }
    int writerEpoch = reader.readVarInt();
    long refreshedMillis = reader.readVarLong();
    List<AbandonedRange> ranges = new ArrayList<>();
    for (int remaining = reader.readCount(); remaining > 0; remaining--) {
      ranges.add(
          new AbandonedRange(
              new CheckpointId(reader.readVarInt(), reader.readVarLong()), reader.readVarInt()));
    }
    return new BackupManifest(
        writerEpoch,
        refreshedMillis,
        ranges,
        reader.readBoolean() ? Manifest.readFrom(reader, /* hasStateName= */ true) : null);
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeByte(FORMAT_VERSION);
    writer.writeVarLong(writerEpoch);
    writer.writeVarLong(refreshedMillis);
    writer.writeVarLong(abandonedRanges.size());
    for (AbandonedRange range : abandonedRanges) {
      writer.writeVarLong(range.base().epoch());
      writer.writeVarLong(range.base().sequence());
      writer.writeVarLong(range.endEpoch());
    }
    writer.writeBoolean(checkpoint != null);
    if (checkpoint != null) {
      checkpoint.writeTo(writer);
    }
    writer.writeInt(Checksums.computeChecksum(writer.getArray(), 0, writer.size()));
    return writer.toByteArray();
  }

  /** Returns whether checkpoint {@code id} is neither older than the backup nor abandoned. */
  public boolean permitsRestore(CheckpointId id) {
    return (checkpoint == null || id.compareTo(checkpoint.id()) >= 0) && !isAbandoned(id);
  }

  public boolean isAbandoned(CheckpointId id) {
    return abandonedRanges.stream().anyMatch(range -> range.containsCheckpoint(id));
  }

  public BackupManifest withWriterEpoch(int epoch) {
    return new BackupManifest(epoch, refreshedMillis, abandonedRanges, checkpoint);
  }

  public BackupManifest withAbandonedRange(AbandonedRange range) {
    return new BackupManifest(
        writerEpoch,
        refreshedMillis,
        Stream.concat(abandonedRanges.stream(), Stream.of(range)).distinct().toList(),
        checkpoint);
  }
}
