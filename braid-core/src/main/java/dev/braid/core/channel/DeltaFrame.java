package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * All of one receiver's deltas in the offsets {@code [fromOffset, toOffset)} of one partition (R2).
 * A frame without deltas is a progress notice.
 *
 * @param leaderEpoch the Kafka leader epoch of {@code toOffset - 1}, or -1 if it is unknown
 * @param deltas entries in the format of {@link EntryCodec}
 */
public record DeltaFrame(
    long subscription, long fromOffset, long toOffset, int leaderEpoch, ByteReader deltas)
    implements Payload {
  public static DeltaFrame readFrom(ByteReader reader) {
    long subscription = Subscription.readId(reader);
    long fromOffset = reader.readVarLong();
    long toOffset = fromOffset + reader.readVarLong();
    return new DeltaFrame(
        subscription, fromOffset, toOffset, (int) reader.readSignedVarLong(), reader);
  }

  /** Returns an equal frame that does not keep its whole packet in memory. */
  public DeltaFrame copyDeltas() {
    return new DeltaFrame(subscription, fromOffset, toOffset, leaderEpoch, deltas.copyRemaining());
  }

  @Override
  public void writeTo(ByteWriter writer) {
    Subscription.writeId(writer, subscription);
    writer.writeVarLong(fromOffset);
    writer.writeVarLong(toOffset - fromOffset);
    writer.writeSignedVarLong(leaderEpoch);
    EntryCodec.copyEntries(deltas, writer);
  }
}
