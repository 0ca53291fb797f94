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
    return new Subscription(reader.readVarInt(), reader.readVarLong());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(senderEpoch);
    writer.writeVarLong(id);
  }
}
