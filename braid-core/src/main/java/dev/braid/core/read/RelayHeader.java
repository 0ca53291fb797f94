package dev.braid.core.read;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.channel.Message;
import dev.braid.core.channel.MessageHeader;
import dev.braid.core.job.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * The header fields of a read message that passes through a {@link ReadRelay}. A direct message has
 * no fields.
 *
 * <pre>
 * to the relay   = 1:u8 destinationAddress:sized destinationLoop
 * from the relay = 2:u8 senderAddress:sized senderLoop
 * </pre>
 */
final class RelayHeader {
  private static final byte TO_RELAY_TAG = 1;
  private static final byte FROM_RELAY_TAG = 2;
  private static final int EXPECTED_FIELD_BYTES = 64;

  private RelayHeader() {}

  /** Returns {@code header} for a relay that is to forward the message to {@code destination}. */
  static MessageHeader addDestination(MessageHeader header, Endpoint destination) {
    return replaceFields(header, TO_RELAY_TAG, destination);
  }

  /** Returns the header with which a relay forwards {@code message}. */
  static MessageHeader createForwardedHeader(Message message) {
    return replaceFields(message.header(), FROM_RELAY_TAG, message.origin());
  }

  /** Returns null unless the receiver of {@code message} is its relay. */
  static @Nullable Endpoint findDestination(Message message) {
    return findEndpoint(message, TO_RELAY_TAG);
  }

  /** Returns null unless the origin of {@code message} is its relay. */
  static @Nullable Endpoint findSender(Message message) {
    return findEndpoint(message, FROM_RELAY_TAG);
  }

  private static MessageHeader replaceFields(MessageHeader header, byte tag, Endpoint endpoint) {
    ByteWriter fields = new ByteWriter(EXPECTED_FIELD_BYTES);
    fields.writeByte(tag);
    fields.writeString(endpoint.address());
    fields.writeVarLong(endpoint.loop());
    return new MessageHeader(header.type(), header.jobId(), header.sender(), fields.toByteArray());
  }

  private static @Nullable Endpoint findEndpoint(Message message, byte tag) {
    byte[] fields = message.header().fields();
    if (fields.length == 0 || fields[0] != tag) {
      return null;
    }
    ByteReader reader = new ByteReader(fields);
    reader.skipBytes(1);
    return new Endpoint(reader.readString(), reader.readVarInt());
  }
}
