package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.BatchChecksum;
import org.jspecify.annotations.Nullable;

/**
 * The last Kafka batch that a source had fetched when it sent a frame (R7). While the partition has
 * that batch, it has all records that the source's epoch had sent until then. Checkpoints and
 * result topics store the encoded form, so it must not change. See journal/reused-leader-epochs.md.
 *
 * @param sourceEpoch the epoch of the source task, or {@link #REPLAY_EPOCH}
 * @param batch has a job offset
 */
public record SourceChecksum(int sourceEpoch, BatchChecksum batch) {
  /** Two replay tasks of one epoch can have read different logs, so neither has the epoch. */
  public static final int REPLAY_EPOCH = 0;

  /** Returns null if {@code batch} is {@link BatchChecksum#NONE}, or has no leader epoch. */
  public static @Nullable SourceChecksum ofBatch(int sourceEpoch, BatchChecksum batch) {
    return batch.isNone() || batch.leaderEpoch() < 0
        ? null
        : new SourceChecksum(sourceEpoch, batch);
  }

  /** Returns {@code other} only if its batch ends later. */
  public SourceChecksum selectLater(SourceChecksum other) {
    return other.batch.lastOffset() > batch.lastOffset() ? other : this;
  }

  public static @Nullable SourceChecksum readFrom(ByteReader reader, long baseOffset) {
    int sourceEpoch = reader.readVarInt() - 1;
    return sourceEpoch < 0
        ? null
        : new SourceChecksum(
            sourceEpoch,
            new BatchChecksum(
                baseOffset + reader.readSignedVarLong(), reader.readVarInt(), reader.readInt()));
  }

  /** The encoding is shortest if {@code baseOffset} is near the batch. */
  public static void writeTo(
      @Nullable SourceChecksum checksum, long baseOffset, ByteWriter writer) {
    if (checksum == null) {
      writer.writeVarLong(0);
      return;
    }
    writer.writeVarLong(checksum.sourceEpoch + 1L);
    writer.writeSignedVarLong(checksum.batch.lastOffset() - baseOffset);
    writer.writeVarLong(checksum.batch.leaderEpoch());
    writer.writeInt(checksum.batch.crc());
  }
}
