package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A receiver's state on a delta edge. It is idempotent, so it is repeated in place of a retry.
 *
 * @param cursor the first offset that the receiver has not applied
 * @param leaderEpoch the Kafka leader epoch of {@code cursor - 1}, or -1 if it is unknown
 * @param creditBytes the source may start a frame while it has sent fewer delta bytes on the
 *     subscription; both counts wrap around, so only their difference has a meaning
 * @param retainedCursor no later epoch of the receiver will ask for an earlier offset (R3, R11)
 * @param backupCursor the cursor in the receiver's backup, or {@link #NO_BACKUP} (R15)
 * @param pendingBackupCursor the cursor in the checkpoint that is being copied to the backup if it
 *     is below {@code retainedCursor}, and otherwise {@link #NO_BACKUP} (R15)
 * @param slotPosition the input of an owner's slots, if it is beyond {@code cursor}. The source
 *     checks it like a cursor (R7)
 * @param checksum that of the frame that has set {@code cursor}, until the source has answered the
 *     subscription (R7)
 * @param isRecovering whether the receiver has yet to reach a head of this partition (R7)
 * @param mayBeTruncated whether no source has reported to the receiver since that head that the
 *     cursors exclude a truncation
 * @param isCheckingVersions whether a sink has yet to confirm the receiver's snapshot that began
 *     with {@link RowFrame#needsVersionCheck}
 * @param isAwaitingChecks whether the receiver has recovered after a leader change, and no source
 *     has reported {@link TruncationStatus#EXCLUDED} to it since
 * @param hasCheckProgress whether its own check has advanced since the receiver's previous status
 * @param isRestoring whether the receiver replays from its backup, and so yields to recoveries
 */
public record DeltaStatus(
    Subscription subscription,
    long cursor,
    int leaderEpoch,
    int creditBytes,
    long retainedCursor,
    long backupCursor,
    long pendingBackupCursor,
    boolean isRecovering,
    boolean mayBeTruncated,
    boolean isCheckingVersions,
    boolean isAwaitingChecks,
    boolean hasCheckProgress,
    boolean isRestoring,
    @Nullable InputPosition slotPosition,
    @Nullable SourceChecksum checksum)
    implements Payload {
  public static final long NO_BACKUP = -1;

  private static final int RESTORING_FLAG = 1;

  /** Set if {@link #pendingBackupCursor} follows the flags. */
  private static final int PENDING_BACKUP_FLAG = 2;

  private static final int CHECKING_VERSIONS_FLAG = 4;
  private static final int SLOT_POSITION_FLAG = 8;
  private static final int CHECK_PROGRESS_FLAG = 16;
  private static final int AWAITING_CHECKS_FLAG = 32;
  private static final int CHECKSUM_FLAG = 64;

  public static DeltaStatus readFrom(ByteReader reader) {
    Subscription subscription = Subscription.readFrom(reader);
    long cursor = reader.readVarLong();
    int leaderEpoch = (int) reader.readSignedVarLong();
    int creditBytes = (int) reader.readVarLong();
    long retainedCursor = reader.readVarLong();
    long backupCursor = reader.readSignedVarLong();
    boolean isRecovering = reader.readBoolean();
    boolean mayBeTruncated = reader.readBoolean();
    long flags = reader.readVarLong();
    return new DeltaStatus(
        subscription,
        cursor,
        leaderEpoch,
        creditBytes,
        retainedCursor,
        backupCursor,
        (flags & PENDING_BACKUP_FLAG) != 0 ? reader.readVarLong() : NO_BACKUP,
        isRecovering,
        mayBeTruncated,
        (flags & CHECKING_VERSIONS_FLAG) != 0,
        (flags & AWAITING_CHECKS_FLAG) != 0,
        (flags & CHECK_PROGRESS_FLAG) != 0,
        (flags & RESTORING_FLAG) != 0,
        (flags & SLOT_POSITION_FLAG) != 0 ? readSlotPosition(reader) : null,
        (flags & CHECKSUM_FLAG) != 0 ? SourceChecksum.readFrom(reader, cursor) : null);
  }

  private static InputPosition readSlotPosition(ByteReader reader) {
    List<InputPosition> positions = InputPosition.readList(reader);
    if (positions.size() != 1) {
      throw new FormatException("a status has " + positions.size() + " slot positions, expected 1");
    }
    return positions.get(0);
  }

  /** Returns the end of the input that the receiver's rows may cover. */
  public long getAppliedOffset() {
    return slotPosition == null ? cursor : slotPosition.offset();
  }

  /** Returns the leader epoch of the offset before {@link #getAppliedOffset}. */
  public int getAppliedLeaderEpoch() {
    return slotPosition == null ? leaderEpoch : slotPosition.leaderEpoch();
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
    boolean hasPendingBackup = pendingBackupCursor != NO_BACKUP;
    writer.writeVarLong(
        (isRestoring ? RESTORING_FLAG : 0)
            | (hasPendingBackup ? PENDING_BACKUP_FLAG : 0)
            | (isCheckingVersions ? CHECKING_VERSIONS_FLAG : 0)
            | (hasCheckProgress ? CHECK_PROGRESS_FLAG : 0)
            | (isAwaitingChecks ? AWAITING_CHECKS_FLAG : 0)
            | (checksum != null ? CHECKSUM_FLAG : 0)
            | (slotPosition != null ? SLOT_POSITION_FLAG : 0));
    if (hasPendingBackup) {
      writer.writeVarLong(pendingBackupCursor);
    }
    if (slotPosition != null) {
      InputPosition.writeList(List.of(slotPosition), writer);
    }
    if (checksum != null) {
      SourceChecksum.writeTo(checksum, cursor, writer);
    }
  }
}
