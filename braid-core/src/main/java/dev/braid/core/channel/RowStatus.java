package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.state.Horizon;

/**
 * A receiver's state on a row edge. It is idempotent, so it is repeated in place of a retry.
 *
 * @param coveredStamp from an owner: the highest {@link RowFrame#coveredStamp} that its slots
 *     include
 * @param confirmedSequence the last frame that the receiver has applied or committed
 * @param isLagging the receiver waits for a {@link RowFrame#isCurrent} frame or notice
 * @param resultOffsets from a sink: every row that it writes from now on lies at or after these
 *     offsets
 * @param horizonMillis from an owner: its horizon (R13), or {@link Horizon#NO_TIME}
 */
public record RowStatus(
    Subscription subscription,
    long coveredStamp,
    long confirmedSequence,
    boolean isLagging,
    long[] resultOffsets,
    long horizonMillis)
    implements Payload {
  public static RowStatus readFrom(ByteReader reader) {
    return new RowStatus(
        Subscription.readFrom(reader),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readBoolean(),
        reader.readSizedWords(),
        reader.hasRemaining() ? reader.readSignedVarLong() : Horizon.NO_TIME);
  }

  @Override
  public void writeTo(ByteWriter writer) {
    subscription.writeTo(writer);
    writer.writeVarLong(coveredStamp);
    writer.writeVarLong(confirmedSequence);
    writer.writeBoolean(isLagging);
    writer.writeSizedWords(resultOffsets);
    if (horizonMillis != Horizon.NO_TIME) {
      writer.writeSignedVarLong(horizonMillis);
    }
  }
}
