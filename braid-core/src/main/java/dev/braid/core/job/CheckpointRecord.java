package dev.braid.core.job;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;

/**
 * What the cluster state records of a task's checkpoints. Neither a deletion of the task's objects
 * nor a backup of them changes it, so a successor can tell that its checkpoint is outdated. A
 * coordinator raises it only for the task's current epoch. See journal/checkpoint-records.md.
 *
 * @param hasCheckpoints whether the task has lost its state if its storage prefix has no
 *     checkpoint. It is recorded only for owners, and for partial tasks that have rows.
 * @param horizonMillis no horizon of the owner passes this time, and its backup has held the seal
 *     of this time (R13)
 * @param releasedEmitLimit the source may have passed every stored emit limit up to this offset
 *     (R7)
 */
public record CheckpointRecord(boolean hasCheckpoints, long horizonMillis, long releasedEmitLimit) {
  public static final CheckpointRecord NONE = new CheckpointRecord(false, Horizon.NO_TIME, 0);
  public static final CheckpointRecord HAS_CHECKPOINTS =
      new CheckpointRecord(true, Horizon.NO_TIME, 0);

  /** No window of the owner has expired. {@link #NONE} leaves that open for an upgraded job. */
  public static final CheckpointRecord NO_EXPIRED_WINDOWS = ofExpiry(false, Horizon.NO_TIME + 1);

  public static CheckpointRecord ofExpiry(boolean hasCheckpoints, long horizonMillis) {
    return new CheckpointRecord(hasCheckpoints, horizonMillis, 0);
  }

  public static CheckpointRecord ofEmitLimit(long releasedEmitLimit) {
    return new CheckpointRecord(false, Horizon.NO_TIME, releasedEmitLimit);
  }

  public static CheckpointRecord readFrom(ByteReader reader) {
    return readFrom(reader, /* hasGapCount= */ false);
  }

  /** Before version 7, the cluster state also had a count of passed gaps. */
  public static CheckpointRecord readFrom(ByteReader reader, boolean hasGapCount) {
    if (!reader.readBoolean()) {
      return NONE;
    }
    boolean hasCheckpoints = reader.readBoolean();
    if (hasGapCount) {
      reader.readVarInt();
    }
    return new CheckpointRecord(
        hasCheckpoints, reader.readVarLong() + Horizon.NO_TIME, reader.readVarLong());
  }

  /** Most tasks have {@link #NONE}, which takes one byte. */
  public void writeTo(ByteWriter writer) {
    writer.writeBoolean(!equals(NONE));
    if (equals(NONE)) {
      return;
    }
    writer.writeBoolean(hasCheckpoints);
    writer.writeVarLong(horizonMillis - Horizon.NO_TIME);
    writer.writeVarLong(releasedEmitLimit);
  }

  /** Returns the recorded horizon, or {@link Horizon#NO_TIME} if there is none. */
  public long getRecordedHorizonMillis() {
    return horizonMillis == NO_EXPIRED_WINDOWS.horizonMillis ? Horizon.NO_TIME : horizonMillis;
  }

  /** Returns the higher value of each component. */
  public CheckpointRecord mergeRecord(CheckpointRecord other) {
    return new CheckpointRecord(
        hasCheckpoints || other.hasCheckpoints,
        Math.max(horizonMillis, other.horizonMillis),
        Math.max(releasedEmitLimit, other.releasedEmitLimit));
  }

  /** Returns the record of a task that a repair rebuilds. */
  public CheckpointRecord withoutCheckpoints() {
    return new CheckpointRecord(false, horizonMillis, releasedEmitLimit);
  }
}
