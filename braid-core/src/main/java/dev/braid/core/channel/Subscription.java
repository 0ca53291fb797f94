package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;

/**
 * Identifies a subscription in a receiver's status. The first status with a higher {@code id} opens
 * it.
 *
 * @param senderEpoch the only epoch of the sender that may serve the subscription
 * @param id rises with each subscription of the receiver, across its epochs
 */
public record Subscription(int senderEpoch, long id) {
  static Subscription readFrom(ByteReader reader) {
    return new Subscription(reader.readVarInt(), readId(reader));
  }

  static long readId(ByteReader reader) {
    return reader.readVarLong() << Integer.SIZE | reader.readVarLong();
  }

  /** Both halves of an id are small numbers, so each is a varint of its own. */
  static void writeId(ByteWriter writer, long id) {
    writer.writeVarLong(id >>> Integer.SIZE);
    writer.writeVarLong(Integer.toUnsignedLong((int) id));
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(senderEpoch);
    writeId(writer, id);
  }
}
