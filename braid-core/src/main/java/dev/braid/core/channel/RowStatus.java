package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.connector.ResultPosition;
import dev.braid.state.Horizon;
import java.util.List;
import java.util.stream.Stream;

/**
 * A receiver's state on a row edge. It is idempotent, so it is repeated in place of a retry.
 *
 * @param isClosed from an owner: it needs no frames until its next subscription
 * @param coveredStamp from an owner: the highest {@link RowFrame#coveredStamp} that its slots
 *     include
 * @param confirmedSequence the last frame that the receiver has applied or committed
 * @param isLagging the receiver waits for a {@link RowFrame#isCurrent} frame or notice
 * @param resultPosition from a sink: every row that it has confirmed lies before this position, and
 *     every row that it writes from now on lies after it
 * @param retainedPosition {@link ResultPosition#NONE}, unless the result partitions lack the {@link
 *     RowFrame#confirmedPosition} of the previous subscription. They have then lost the records
 *     above these offsets and those of higher leader epochs, and this subscription needs every row.
 * @param rejectedRows from a sink: the rows of the confirmed frame that it has not written
 * @param horizonMillis from an owner: its horizon (R13), or {@link Horizon#NO_TIME}
 * @param transactionCount from a sink: it rises while the sink commits a batch that the unconfirmed
 *     frame or its confirmation waits for. Otherwise it is 0.
 */
public record RowStatus(
    Subscription subscription,
    boolean isClosed,
    long coveredStamp,
    long confirmedSequence,
    boolean isLagging,
    ResultPosition resultPosition,
    ResultPosition retainedPosition,
    List<RejectedRow> rejectedRows,
    long horizonMillis,
    long transactionCount)
    implements Payload {
  public static RowStatus readFrom(ByteReader reader) {
    return new RowStatus(
        Subscription.readFrom(reader),
        reader.readBoolean(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        ResultPosition.readFrom(reader),
        ResultPosition.readFrom(reader),
        Stream.generate(() -> RejectedRow.readFrom(reader)).limit(reader.readCount()).toList(),
        reader.hasRemaining() ? reader.readSignedVarLong() : Horizon.NO_TIME,
        reader.hasRemaining() ? reader.readVarLong() : 0);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    subscription.writeTo(writer);
    writer.writeBoolean(isClosed);
    writer.writeVarLong(coveredStamp);
    writer.writeVarLong(confirmedSequence);
    writer.writeBoolean(isLagging);
    resultPosition.writeTo(writer);
    retainedPosition.writeTo(writer);
    writer.writeVarLong(rejectedRows.size());
    rejectedRows.forEach(row -> row.writeTo(writer));
    if (horizonMillis != Horizon.NO_TIME || transactionCount != 0) {
      writer.writeSignedVarLong(horizonMillis);
    }
    if (transactionCount != 0) {
      writer.writeVarLong(transactionCount);
    }
  }
}
