package dev.braid.core.connector;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.runtime.Diagnosis;
import dev.braid.base.runtime.LogPosition;
import dev.braid.base.runtime.PermanentFailureException;

/**
 * Identifies a Kafka batch by its content. A Kafka cluster that is restored from an older copy
 * issues leader epochs again, so an offset and an epoch do not. See
 * journal/reused-leader-epochs.md.
 *
 * @param lastOffset the last offset of the batch
 * @param crc the batch's CRC-32C, which covers its records, timestamps and producer
 */
public record BatchChecksum(long lastOffset, int leaderEpoch, int crc) {
  public static final BatchChecksum NONE =
      new BatchChecksum(-1, RecordBatch.UNKNOWN_LEADER_EPOCH, 0);

  public static BatchChecksum readFrom(ByteReader reader) {
    return new BatchChecksum(
        reader.readVarLong(), (int) reader.readSignedVarLong(), reader.readInt());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(lastOffset);
    writer.writeSignedVarLong(leaderEpoch);
    writer.writeInt(crc);
  }

  public boolean isNone() {
    return lastOffset < 0;
  }

  public BatchChecksum withLastOffset(long offset) {
    return new BatchChecksum(offset, leaderEpoch, crc);
  }

  /** Returns whichever of the two batches ends later. */
  public BatchChecksum selectLater(BatchChecksum other) {
    return other.lastOffset >= lastOffset ? other : this;
  }

  /** Returns the failure of a source that has found this batch {@link BatchStatus#REPLACED}. */
  public PermanentFailureException createMismatchFailure(String partitionName) {
    return new PermanentFailureException(
        ("%s has other records at offset %d than the job has read there, as after a restore of"
                + " Kafka from an older copy")
            .formatted(partitionName, lastOffset),
        diagnoseUnlocatedLoss(lastOffset + 1));
  }

  /**
   * Returns the diagnosis of a loss that begins at an unknown offset before {@code endOffset}. It
   * has no leader epoch, so that no later lookup of one clears the stored loss.
   */
  public static Diagnosis diagnoseUnlocatedLoss(long endOffset) {
    return Diagnosis.ofKind(Diagnosis.Kind.DIVERGED)
        .withLastRead(new LogPosition(Math.max(1, endOffset), RecordBatch.UNKNOWN_LEADER_EPOCH));
  }

  /** Returns whether {@code diagnosis} is from {@link #diagnoseUnlocatedLoss}. */
  public static boolean isMismatch(Diagnosis diagnosis) {
    return isMismatch(diagnosis.kind(), diagnosis.lastRead());
  }

  /** Like {@link #isMismatch(Diagnosis)}, for those components of a diagnosis. */
  public static boolean isMismatch(Diagnosis.Kind kind, LogPosition lastRead) {
    return kind == Diagnosis.Kind.DIVERGED
        && lastRead.offset() > 0
        && lastRead.leaderEpoch() == RecordBatch.UNKNOWN_LEADER_EPOCH;
  }
}
