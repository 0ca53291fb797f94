package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;
import org.jspecify.annotations.Nullable;

/**
 * The part of an owner's expiry that a replay of the input cannot derive. Checkpoint metadata of
 * versions 3 to 6 stored it in the partial tasks. They keep it for a rebuild of the owner until its
 * horizon passes it, because an upgraded task has no backup of its own yet (R13).
 *
 * @param sinkCount the number of the view's sinks that have the last rows up to the horizon
 * @param includedCounts the number of events in the last rows of all windows up to the horizon, by
 *     candidate and then for the owner's own deltas. It is empty if the owner does not know them.
 * @param resultState where the result topics have those last rows, and the losses of them that are
 *     not accepted yet. Only the owner decodes it. It is empty in an earlier release's backup.
 */
public record ExpiryBackup(
    Version version, int sinkCount, long[] includedCounts, byte[] resultState) {
  /** The backup of an owner that has expired no window under an earlier release. */
  public static final ExpiryBackup INITIAL =
      new ExpiryBackup(new Version(0, Horizon.NO_TIME), 0, new long[0], new byte[0]);

  /**
   * Orders the backups of one owner.
   *
   * @param rebuildCount how often the owner had been rebuilt
   * @param horizonMillis the windows that end by this time are sealed, and their last rows are in
   *     the result topics
   */
  public record Version(int rebuildCount, long horizonMillis) {
    public boolean isAfter(Version other) {
      return rebuildCount == other.rebuildCount
          ? horizonMillis > other.horizonMillis
          : rebuildCount > other.rebuildCount;
    }

    static Version readFrom(ByteReader reader) {
      return new Version(reader.readVarInt(), reader.readSignedVarLong());
    }

    void writeTo(ByteWriter writer) {
      writer.writeVarLong(rebuildCount);
      writer.writeSignedVarLong(horizonMillis);
    }
  }

  public static @Nullable ExpiryBackup readNullable(ByteReader reader) {
    return readNullable(reader, /* hasResultState= */ true);
  }

  public static @Nullable ExpiryBackup readNullable(ByteReader reader, boolean hasResultState) {
    return reader.readBoolean()
        ? new ExpiryBackup(
            Version.readFrom(reader),
            reader.readVarInt(),
            reader.readSizedWords(),
            hasResultState ? reader.readSizedBytes() : new byte[0])
        : null;
  }

  public static void writeNullable(@Nullable ExpiryBackup backup, ByteWriter writer) {
    writer.writeBoolean(backup != null);
    if (backup != null) {
      backup.version.writeTo(writer);
      writer.writeVarLong(backup.sinkCount);
      writer.writeSizedWords(backup.includedCounts);
      writer.writeSizedBytes(backup.resultState, 0, backup.resultState.length);
    }
  }
}
