package dev.braid.core.channel;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import dev.braid.core.job.Endpoint;
import dev.braid.core.job.TaskId;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The layout of a packet. Numbers are varints, and a sized field starts with its length.
 *
 * <pre>
 * packet = version:u8 originAddress:sized originLoop (header entry+)*
 * header = type:u8 jobId senderTask fields:sized
 * entry  = 0:u8 targetTask payload:sized
 * </pre>
 */
public final class PacketFormat {
  private static final int VERSION = 9;
  private static final int ENTRY_TAG = 0;

  private PacketFormat() {}

  /** Passes the packet's messages to {@code consumer} in order. Their payloads share its array. */
  public static void readMessages(byte[] packet, Consumer<Message> consumer) {
    ByteReader reader = new ByteReader(packet);
    Endpoint origin = readPreamble(reader);
    MessageHeader header = null;
    while (reader.hasRemaining()) {
      int tag = reader.readByte();
      if (tag != ENTRY_TAG) {
        header =
            new MessageHeader(
                MessageType.fromCode(tag),
                reader.readVarInt(),
                TaskId.unpack(reader.readVarInt()),
                reader.readSizedBytes());
      } else if (header == null) {
        throw new FormatException("packet has an entry before its first header");
      } else {
        TaskId target = TaskId.unpack(reader.readVarInt());
        consumer.accept(new Message(header, origin, target, reader.readSizedSlice()));
      }
    }
  }

  /** Returns the types of the packet's messages, without decoding them. */
  public static Set<MessageType> collectTypes(byte[] packet) {
    ByteReader reader = new ByteReader(packet);
    readPreamble(reader);
    Set<MessageType> types = EnumSet.noneOf(MessageType.class);
    while (reader.hasRemaining()) {
      int tag = reader.readByte();
      if (tag != ENTRY_TAG) {
        types.add(MessageType.fromCode(tag));
        reader.readVarInt();
      }
      reader.readVarInt();
      reader.skipBytes(reader.readVarInt());
    }
    return types;
  }

  private static Endpoint readPreamble(ByteReader reader) {
    reader.checkFormatVersion("packet", VERSION);
    return new Endpoint(reader.readString(), reader.readVarInt());
  }

  /** Writes the start of a packet, which alone is a packet without messages. */
  public static void writePreamble(ByteWriter packet, Endpoint origin) {
    packet.writeByte(VERSION);
    packet.writeString(origin.address());
    packet.writeVarLong(origin.loop());
  }

  static void writeHeader(ByteWriter packet, MessageHeader header) {
    packet.writeByte(header.type().getCode());
    packet.writeVarLong(header.jobId());
    packet.writeVarLong(header.sender().pack());
    packet.writeSizedBytes(header.fields(), 0, header.fields().length);
  }

  static void writeEntry(ByteWriter packet, TaskId target, ByteWriter payload) {
    packet.writeByte(ENTRY_TAG);
    packet.writeVarLong(target.pack());
    packet.writeSizedBytes(payload.getArray(), 0, payload.size());
  }
}
