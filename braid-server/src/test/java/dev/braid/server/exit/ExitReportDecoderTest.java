package dev.braid.server.exit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.braid.server.security.MessageSigner;
import dev.braid.server.security.TestSecrets;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ExitReportDecoderTest {
  private static final byte[] MESSAGE = {1, 2, 3, 4};

  private final List<byte[]> messages = new ArrayList<>();
  private final EmbeddedChannel channel =
      new EmbeddedChannel(new ExitReportDecoder(createSigner("ab"), messages::add));

  static List<String> listInvalidReports() {
    String valid = ExitReportDecoder.formatReport(createSigner("a"), MESSAGE);
    return List.of(
        ExitReportDecoder.formatReport(createSigner("c"), MESSAGE) + "\n",
        ExitReportDecoder.formatReport(new MessageSigner(null), MESSAGE) + "\n",
        valid + "AAAA\n",
        valid.replace("EXIT-1", "EXIT-2") + "\n",
        "BRAID-EXIT-1:AAAA\n",
        "BRAID-EXIT-1:not base64\n",
        "B\n",
        "B".repeat(1025));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void reportUnderAnyClusterSecretArrivesByteByByte(String secretName) {
    String line = ExitReportDecoder.formatReport(createSigner(secretName), MESSAGE) + "\n";

    line.chars().forEach(character -> writeText(Character.toString(character)));

    assertThat(messages).containsExactly(MESSAGE);
    assertThat(channel.isOpen()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listInvalidReports")
  void invalidReportIsRefused(String text) {
    assertThatThrownBy(() -> writeText(text)).isInstanceOf(DecoderException.class);
    assertThat(messages).isEmpty();
  }

  @Test
  void otherConnectionIsPassedOnUnchanged() {
    for (String text : List.of("\0first", "BRAID-EXIT-1:\n")) {
      writeText(text);
      assertThat(channel.<ByteBuf>readInbound().toString(US_ASCII)).isEqualTo(text);
    }
  }

  private void writeText(String text) {
    channel.writeInbound(Unpooled.copiedBuffer(text, US_ASCII));
  }

  private static MessageSigner createSigner(String secretNames) {
    return new MessageSigner(TestSecrets.createSettings(secretNames, null));
  }
}
