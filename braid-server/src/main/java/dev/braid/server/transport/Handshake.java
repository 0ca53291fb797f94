package dev.braid.server.transport;

import dev.braid.base.bytes.ByteReader;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.base.bytes.FormatException;
import java.util.Optional;

/**
 * The first frame in each direction of a connection.
 *
 * @param scope names the cluster and the kind of traffic. Both ends must agree, so that a node that
 *     has taken over another's port never gets its packets
 * @param address the sender's advertised {@code host:port}
 * @param version the version of the sender's wire format
 */
public record Handshake(String scope, String address, int version) {
  static final int MAX_BYTES = 16 << 10;

  private static final int MAGIC = 0x44495242;
  private static final int VERSION = 10;

  public Handshake(String scope, String address) {
    this(scope, address, VERSION);
  }

  static Handshake decodeFrame(Frame frame) {
    ByteReader reader = readMagic(frame);
    reader.checkFormatVersion("the handshake", VERSION);
    return new Handshake(reader.readString(), reader.readString());
  }

  /** Returns the handshake if it has an earlier version. All of those have the same fields. */
  static Optional<Handshake> decodeEarlierVersion(Frame frame) {
    ByteReader reader = readMagic(frame);
    int version = reader.readByte();
    return version < VERSION
        ? Optional.of(new Handshake(reader.readString(), reader.readString(), version))
        : Optional.empty();
  }

  private static ByteReader readMagic(Frame frame) {
    ByteReader reader = new ByteReader(frame.payload());
    if (frame.stream() != Frame.HANDSHAKE_STREAM || reader.readInt() != MAGIC) {
      throw new FormatException("the first frame is not a Braid handshake");
    }
    return reader;
  }

  Frame encodeFrame() {
    ByteWriter writer = new ByteWriter();
    writer.writeInt(MAGIC);
    writer.writeByte(version);
    writer.writeString(scope);
    writer.writeString(address);
    return new Frame(Frame.HANDSHAKE_STREAM, writer.toByteArray());
  }
}
