package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JsonTextTest {
  @Test
  void integersHaveTheDigitsOfLongToString() {
    Random random = new Random(1);
    LongStream powers = LongStream.iterate(1, power -> 10 * power).limit(19);
    LongStream randomNumbers = LongStream.generate(() -> random.nextLong() >> random.nextInt(64));

    LongStream.concat(
            LongStream.concat(powers, LongStream.of(Long.MIN_VALUE)), randomNumbers.limit(20_000))
        .flatMap(number -> LongStream.of(number - 1, number, number + 1, -number))
        .forEach(
            number -> {
              ByteWriter text = new ByteWriter(0);
              JsonText.writeInteger(number, text);
              assertThat(new String(text.toByteArray(), UTF_8)).isEqualTo(Long.toString(number));
            });
  }

  @Test
  void stringIsEscapedAtEveryPositionAndOnlyWithinItsRange() {
    for (int plainLength = 0; plainLength < 20; plainLength++) {
      String plain = "x".repeat(plainLength);
      byte[] bytes = ("\"" + plain + "\"é\n\\" + plain + "\"").getBytes(UTF_8);
      ByteWriter json = new ByteWriter(0);

      JsonText.writeString(bytes, 1, plainLength, json);
      JsonText.writeString(bytes, 1, bytes.length - 2, json);

      assertThat(new String(json.toByteArray(), UTF_8))
          .isEqualTo("\"" + plain + "\"\"" + plain + "\\\"é\\u000a\\\\" + plain + "\"");
    }
  }
}
