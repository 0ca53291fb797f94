package dev.braid.server.exit;

import dev.braid.base.bytes.FormatException;
import dev.braid.server.security.MessageSigner;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;

/**
 * Takes an {@link ExitWatcher}'s report from a new connection to a coordinator, and leaves any
 * other connection to the next handler. The report is one line: {@link #PREFIX}, which has the
 * format version, and a signed control message in Base64.
 */
public final class ExitReportDecoder extends ByteToMessageDecoder {
  /** Neither a TLS record nor a handshake's frame can start with its first byte. */
  private static final String PREFIX = "BRAID-EXIT-1:";

  private static final int MAX_LINE_BYTES = 1024;

  private final MessageSigner signer;
  private final Consumer<byte[]> onMessage;

  public ExitReportDecoder(MessageSigner signer, Consumer<byte[]> onMessage) {
    this.signer = signer;
    this.onMessage = onMessage;
  }

  /** Returns the report of {@code message}, without its line feed. */
  static String formatReport(MessageSigner signer, byte[] message) {
    return PREFIX + Base64.getEncoder().encodeToString(signer.signMessage(message));
  }

  /** The connection's own handler logs an exception, and closes the connection. */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.getByte(input.readerIndex()) != PREFIX.charAt(0)) {
      context.pipeline().remove(this);
      return;
    }
    int lineBytes = input.bytesBefore((byte) '\n');
    if (lineBytes < 0 && input.readableBytes() <= MAX_LINE_BYTES) {
      return;
    }
    String text =
        input.readCharSequence(input.readableBytes(), StandardCharsets.US_ASCII).toString();
    if (lineBytes < 0 || lineBytes > MAX_LINE_BYTES || !text.startsWith(PREFIX)) {
      throw new FormatException(
          "an exit report must start with "
              + PREFIX
              + " and have at most "
              + MAX_LINE_BYTES
              + " bytes");
    }
    onMessage.accept(
        signer
            .verifyMessage(Base64.getDecoder().decode(text.substring(PREFIX.length(), lineBytes)))
            .orElseThrow(
                () -> new FormatException("an exit report is not signed with the cluster secret")));
    var unused = context.close();
  }
}
