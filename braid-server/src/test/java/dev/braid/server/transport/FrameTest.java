package dev.braid.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.base.bytes.FormatException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class FrameTest {
  private static final byte[] PAYLOAD = {1, 2, 3, 4, 5};

  @Test
  void frameIsReadOnlyWhenComplete() {
    ByteBuf wire = encodeFrame();
    for (int length = 0; length < wire.readableBytes(); length++) {
      assertThat(Frame.readFrom(wire.slice(0, length), 100)).isNull();
    }
    Frame frame = Frame.readFrom(wire, 100);
    assertThat(frame.stream()).isEqualTo(300);
    assertThat(frame.payload()).isEqualTo(PAYLOAD);
    assertThat(wire.isReadable()).isFalse();
  }

  @Test
  void httpResponseNamesTheWrongPort() {
    ByteBuf wire = Unpooled.copiedBuffer("HTTP/1.1 400 Bad Request", StandardCharsets.US_ASCII);

    assertThatThrownBy(() -> Frame.readFrom(wire, 100)).hasMessageContaining("--http-listen");
  }

  @Test
  void everyFlippedBitIsDetected() {
    for (int bit = 0; bit < 8 * encodeFrame().readableBytes(); bit++) {
      ByteBuf wire = encodeFrame();
      wire.setByte(bit / 8, wire.getByte(bit / 8) ^ (1 << (bit % 8)));
      assertThatThrownBy(() -> Frame.readFrom(wire, PAYLOAD.length))
          .isInstanceOf(FormatException.class);
    }
  }

  @Test
  void handshakeOfAnotherVersionIsRefused() {
    Frame frame = new Handshake("scope", "host:1").encodeFrame();
    assertThat(Handshake.decodeFrame(frame)).isEqualTo(new Handshake("scope", "host:1"));
    for (byte version : new byte[] {1, 2, 3, 4, 5, 6, 7, 8, 9, 11}) {
      frame.payload()[Integer.BYTES] = version;
      assertThatThrownBy(() -> Handshake.decodeFrame(frame))
          .hasMessageContaining("has format version " + version);
    }
  }

  private static ByteBuf encodeFrame() {
    ByteBuf wire = Unpooled.buffer();
    new Frame(300, PAYLOAD).writeTo(wire);
    return wire;
  }
}
