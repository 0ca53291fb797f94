package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.OffsetRanges;
import dev.braid.core.connector.ResultPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Whole values of keys. A subscription has at most one unconfirmed frame. Its first frames hold a
 * snapshot, and the later ones changed rows.
 *
 * @param sequence the frame's number, from 1; for a notice, the number of the last frame
 * @param isNotice the frame has no rows, needs no confirmation, and reveals a lost frame
 * @param isSnapshotComplete the snapshot ends with this frame or has ended before
 * @param needsImmediateConfirmation more rows wait than the frame holds, so the receiver should not
 *     delay the confirmation
 * @param isPositionCheck the frame has no rows, and a sink confirms it only after Kafka has shown
 *     that the partitions still hold all earlier rows (R10)
 * @param uncheckedPartitions in the first frame for a sink, the words of a bit set: Kafka may have
 *     lost published input of these partitions, so the sink takes the frame only once its topic
 *     shows no such loss (R7)
 * @param inputPositions the sender's positions that have changed since the subscription's last
 *     frame with rows
 * @param isCurrent the sender is current, its snapshot was confirmed, and no row waits for this
 *     edge except those that are being loaded, or were spilled after the snapshot. With a long
 *     commit interval, it is also true while rows wait only for that interval
 * @param completeThroughMillis the rows sent so far include every event before this time; zero if
 *     unknown
 * @param scanOffsets in the first frame for a sink, and in a notice that announces it: the result
 *     offsets before which no row of the snapshot can have been written (R10)
 * @param confirmedPosition in the first frame for a sink: the prefix of the result partitions that
 *     holds every row that the sender counts as written (R10)
 * @param settledRanges with {@code scanOffsets}: later offsets that hold no row of the snapshot
 *     either. In a later frame: offsets that no snapshot from the newest checkpoint will need, or
 *     none
 * @param expiry null unless the sender is a partial task of a view with a retention
 * @param coveredStamp from a partial task: the rows sent so far include every change up to this
 *     stamp (R9); zero if unknown
 * @param coveredCursors from a partial task: the rows sent so far include all its events before
 *     these offsets, by partition (R9). It is empty in most frames.
 * @param rows entries in the format of {@link EntryCodec}
 */
public record RowFrame(
    long subscription,
    long sequence,
    boolean isNotice,
    boolean isSnapshotComplete,
    boolean needsImmediateConfirmation,
    boolean isPositionCheck,
    long[] uncheckedPartitions,
    List<InputPosition> inputPositions,
    boolean isCurrent,
    long completeThroughMillis,
    long[] scanOffsets,
    ResultPosition confirmedPosition,
    OffsetRanges settledRanges,
    @Nullable ExpiryReport expiry,
    long coveredStamp,
    long[] coveredCursors,
    ByteReader rows)
    implements Payload {
  private static final int POSITION_CHECK_FLAG = 1;
  private static final int VERSION_CHECK_FLAG = 2;
  private static final int INPUT_POSITIONS_FLAG = 4;

  public static RowFrame readFrom(ByteReader reader) {
    long subscription = reader.readVarLong();
    long sequence = reader.readVarLong();
    int checkFlags = reader.readByte();
    return new RowFrame(
        subscription,
        sequence,
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        (checkFlags & POSITION_CHECK_FLAG) != 0,
        (checkFlags & VERSION_CHECK_FLAG) != 0 ? reader.readSizedWords() : new long[0],
        (checkFlags & INPUT_POSITIONS_FLAG) != 0 ? InputPosition.readList(reader) : List.of(),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readSizedWords(),
        ResultPosition.readFrom(reader),
        OffsetRanges.readFrom(reader),
        reader.readBoolean() ? ExpiryReport.readFrom(reader) : null,
        reader.readVarLong(),
        reader.readSizedWords(),
        reader);
  }

  /** Returns whether this is a notice that a missing confirmation may have caused. */
  public boolean isSenderWaiting() {
    return isNotice && completeThroughMillis == 0;
  }

  public boolean needsVersionCheck() {
    return uncheckedPartitions.length > 0;
  }

  @Override
  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(subscription);
    writer.writeVarLong(sequence);
    writer.writeByte(
        (isPositionCheck ? POSITION_CHECK_FLAG : 0)
            | (needsVersionCheck() ? VERSION_CHECK_FLAG : 0)
            | (inputPositions.isEmpty() ? 0 : INPUT_POSITIONS_FLAG));
    writer.writeBoolean(isNotice);
    writer.writeBoolean(isSnapshotComplete);
    writer.writeBoolean(needsImmediateConfirmation);
    if (needsVersionCheck()) {
      writer.writeSizedWords(uncheckedPartitions);
    }
    if (!inputPositions.isEmpty()) {
      InputPosition.writeList(inputPositions, writer);
    }
    writer.writeBoolean(isCurrent);
    writer.writeVarLong(completeThroughMillis);
    writer.writeSizedWords(scanOffsets);
    confirmedPosition.writeTo(writer);
    settledRanges.writeTo(writer);
    writer.writeBoolean(expiry != null);
    if (expiry != null) {
      expiry.writeTo(writer);
    }
    writer.writeVarLong(coveredStamp);
    writer.writeSizedWords(coveredCursors);
    EntryCodec.copyEntries(rows, writer);
  }
}
