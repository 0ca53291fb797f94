package dev.braid.base.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteCodecTest {
  @Test
  void wordsOfEveryMagnitudeRoundTrip() {
    Random random = new Random(1);
    long[] words = new long[1000];
    Arrays.setAll(words, index -> random.nextLong() >> (index % 64));
    words[0] = Long.MIN_VALUE;
    words[1] = Long.MAX_VALUE;
    ByteWriter writer = new ByteWriter(0);
    writer.writeSizedWords(words);
    writer.writeString("größe");

    ByteReader reader = new ByteReader(writer.toByteArray());

    assertThat(reader.readSizedWords()).isEqualTo(words);
    assertThat(reader.readString()).isEqualTo("größe");
    assertThat(reader.hasRemaining()).isFalse();
  }

  @Test
  void encodingIsLittleEndianAndLeb128() {
    ByteWriter writer = new ByteWriter();
    writer.writeInt(0x01020304);
    writer.writeVarLong(300);
    writer.writeSignedVarLong(-2);

    assertThat(writer.toByteArray()).containsExactly(4, 3, 2, 1, 0xAC, 0x02, 3);
  }

  @Test
  void readerStopsAtTheEndOfItsRange() {
    ByteReader reader = new ByteReader(new byte[] {1, (byte) 0x80, 1}, 0, 2);
    reader.readByte();

    assertThatThrownBy(reader::readVarLong).isInstanceOf(FormatException.class);
  }

  @Test
  void countLargerThanTheInputIsRefusedBeforeAllocating() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarLong(Integer.MAX_VALUE);

    assertThatThrownBy(() -> new ByteReader(writer.toByteArray()).readSizedWords())
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("2147483647");
  }

  @Test
  void otherFormatVersionIsNamed() {
    assertThatThrownBy(() -> new ByteReader(new byte[] {2}).checkFormatVersion("packet", 1))
        .hasMessage("packet has format version 2, but this release reads version 1");
  }
}
