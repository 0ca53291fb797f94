package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * A receiver's state on a delta edge. It is idempotent, so it is repeated in place of a retry.
 *
 * @param cursor the first offset that the receiver has not applied
 * @param leaderEpoch the Kafka leader epoch of {@code cursor - 1}, or -1 if it is unknown
 * @param creditBytes the source may start a frame while it has sent fewer delta bytes on the
 *     subscription; both counts wrap around, so only their difference has a meaning
 * @param retainedCursor no later epoch of the receiver will ask for an earlier offset (R3, R11)
 * @param backupCursor the cursor in the receiver's backup, or {@link #NO_BACKUP} (R15)
 * @param isRecovering whether the receiver has yet to reach a head of this partition (R7)
 * @param mayBeTruncated whether no source has reported {@link TruncationStatus#EXCLUDED} to the
 *     receiver since that head
 * @param isRestoring whether the receiver replays from its backup, and so yields to recoveries
 */
public record DeltaStatus(
    Subscription subscription,
    long cursor,
    int leaderEpoch,
    int creditBytes,
    long retainedCursor,
    long backupCursor,
    boolean isRecovering,
    boolean mayBeTruncated,
    boolean isRestoring)
    implements Payload {
  public static final long NO_BACKUP = -1;

  public static DeltaStatus readFrom(ByteReader reader) {
    return new DeltaStatus(
        Subscription.readFrom(reader),
        reader.readVarLong(),
        (int) reader.readSignedVarLong(),
        (int) reader.readVarLong(),
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    subscription.writeTo(writer);
    writer.writeVarLong(cursor);
    writer.writeSignedVarLong(leaderEpoch);
    writer.writeVarLong(Integer.toUnsignedLong(creditBytes));
    writer.writeVarLong(retainedCursor);
    writer.writeSignedVarLong(backupCursor);
    writer.writeBoolean(isRecovering);
    writer.writeBoolean(mayBeTruncated);
    writer.writeBoolean(isRestoring);
  }
}
