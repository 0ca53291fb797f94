package dev.braid.server.transport;

import dev.braid.base.bytes.FormatException;
import io.netty.buffer.ByteBuf;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The unit on the wire. Integers are big-endian.
 *
 * <pre>
 * offset 0   int32   length of the payload
 * offset 4   int32   CRC-32C of the stream and the payload
 * offset 8   uint16  stream
 * offset 10  payload
 * </pre>
 *
 * @param stream the receiving event loop, or one of the reserved values
 */
record Frame(int stream, byte[] payload) {
  static final int HANDSHAKE_STREAM = 0xFFFF;
  static final int PING_STREAM = 0xFFFE;
  static final int ECHO_STREAM = 0xFFFD;
  static final Frame PING = new Frame(PING_STREAM, new byte[0]);

  /** Answers a ping. */
  static final Frame PING_REPLY = new Frame(PING_STREAM, new byte[1]);

  private static final int HEADER_BYTES = 10;

  /** The letters "HTTP", as a frame's length. */
  private static final int HTTP_RESPONSE_PREFIX = 0x48545450;

  /**
   * Consumes one frame from {@code input}, or returns null if it is incomplete.
   *
   * @throws FormatException if the length exceeds {@code maxPayloadBytes} or the checksum differs
   */
  static @Nullable Frame readFrom(ByteBuf input, int maxPayloadBytes) {
    if (input.readableBytes() < HEADER_BYTES) {
      return null;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    if (length == HTTP_RESPONSE_PREFIX) {
      throw new FormatException(
          "the peer answers with HTTP, so this is the port of its --http-listen instead of its --listen");
    }
    if (length > maxPayloadBytes) {
      throw new FormatException("frame length " + length + " exceeds " + maxPayloadBytes);
    }
    if (input.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    int expectedChecksum = input.skipBytes(Integer.BYTES).readInt();
    Frame frame = new Frame(input.readUnsignedShort(), new byte[(int) length]);
    input.readBytes(frame.payload);
    if (frame.computeChecksum() != expectedChecksum) {
      throw new FormatException("a frame of " + length + " bytes has a wrong checksum");
    }
    return frame;
  }

  /** Returns whether the frame carries a packet, and does not belong to the transport itself. */
  boolean isPacket() {
    return stream < ECHO_STREAM;
  }

  int getSizeBytes() {
    return HEADER_BYTES + payload.length;
  }

  void writeTo(ByteBuf output) {
    output.writeInt(payload.length).writeInt(computeChecksum()).writeShort(stream);
    output.writeBytes(payload);
  }

  private int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(stream >>> 8);
    checksum.update(stream);
    checksum.update(payload);
    return (int) checksum.getValue();
  }
}
