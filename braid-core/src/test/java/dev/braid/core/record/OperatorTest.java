package dev.braid.core.record;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.Operation;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

class OperatorTest {
  private static final Map<Operation, BinaryOperator<BigDecimal>> REFERENCES =
      Map.of(
          Operation.ADD, BigDecimal::add,
          Operation.SUBTRACT, BigDecimal::subtract,
          Operation.MULTIPLY, BigDecimal::multiply,
          Operation.DIVIDE, (x, y) -> x.divide(y, 0, RoundingMode.DOWN),
          Operation.DIVIDE_FLOOR, (x, y) -> x.divide(y, 0, RoundingMode.FLOOR),
          Operation.DIVIDE_CEILING, (x, y) -> x.divide(y, 0, RoundingMode.CEILING),
          Operation.DIVIDE_HALF_UP, (x, y) -> x.divide(y, 0, RoundingMode.HALF_UP),
          Operation.REMAINDER, BigDecimal::remainder,
          Operation.MODULO, (x, y) -> x.remainder(y).add(y).remainder(y),
          Operation.ABS, (x, y) -> x.abs());

  @Test
  void arithmeticIsExactAroundTheLimitsOf64Bits() {
    List<BigInteger> numbers =
        Stream.of(2, 31, 32, 62, 63, 64)
            .flatMap(
                bits ->
                    Stream.of(-3, -2, -1, 0, 1)
                        .map(delta -> BigInteger.TWO.pow(bits).add(BigInteger.valueOf(delta))))
            .flatMap(number -> Stream.of(number, number.negate()))
            .toList();
    Value[] arguments = {new Value(), new Value()};
    Value result = new Value();
    REFERENCES.forEach(
        (operation, reference) -> {
          Operator operator = new ArithmeticOperator(operation, arguments, result);
          for (BigInteger x : numbers) {
            for (BigInteger y : numbers) {
              arguments[0].setInteger(x);
              arguments[1].setInteger(y);
              BigInteger expected =
                  reference.apply(new BigDecimal(x), new BigDecimal(y)).toBigIntegerExact();
              assertThat(operator.computeResult()).isNull();
              assertThat(result.toBigInteger()).as("%s %s %s", x, operation, y).isEqualTo(expected);
              assertThat(result.wide != null).isEqualTo(expected.bitLength() >= Long.SIZE);
            }
          }
        });
  }

  @Test
  void decimalTextMatchesBigDecimal() {
    List<String> pieces =
        List.of("0", "5", "49", "9", ".", ".", "-", "+", "e", "922337203685477580", "7", "8");
    Random random = new Random(1);
    int acceptedCount = 0;
    for (int trial = 0; trial < 100_000; trial++) {
      StringBuilder text = new StringBuilder();
      random
          .ints(random.nextInt(6), 0, pieces.size())
          .forEach(index -> text.append(pieces.get(index)));
      if (text.toString().matches(".*e[-+]?[0-9]{3}.*")) {
        continue;
      }
      int scale = random.nextInt(4);
      boolean mayRound = random.nextBoolean();
      Value value = new Value();
      value.setText(text.toString());
      ByteWriter written = new ByteWriter();
      if (mayRound
          ? DecimalText.parseRounded(value, scale)
          : DecimalText.parseExact(value, scale)) {
        DecimalText.writeDecimal(value, scale, written);
        acceptedCount++;
      }
      assertThat(new String(written.toByteArray(), UTF_8))
          .as("%s at scale %s", text, scale)
          .isEqualTo(formatReference(text.toString(), scale, mayRound));
    }
    assertThat(acceptedCount).isGreaterThan(10_000);
  }

  /** The checksum is the same on every JDK, or else workers would route differently (R1). */
  @Test
  void caseMappingDoesNotDependOnTheUnicodeVersion() {
    StringBuilder characters = new StringBuilder();
    for (int codePoint = 0; codePoint <= Character.MAX_CODE_POINT; codePoint++) {
      if (Character.getType(codePoint) != Character.SURROGATE) {
        characters.appendCodePoint(codePoint);
      }
    }
    Value text = new Value();
    text.setText(characters.toString());
    ByteWriter mapped = new ByteWriter();
    Utf8Text.writeInCase(text, true, mapped);
    Utf8Text.writeInCase(text, false, mapped);
    CRC32 checksum = new CRC32();
    checksum.update(mapped.toByteArray());

    assertThat(checksum.getValue()).isEqualTo(2539100761L);
  }

  /** Returns the empty string if the text is refused. */
  private static String formatReference(String text, int scale, boolean mayRound) {
    try {
      BigDecimal number =
          new BigDecimal(text)
              .setScale(scale, mayRound ? RoundingMode.HALF_UP : RoundingMode.UNNECESSARY);
      return number.unscaledValue().bitLength() < Long.SIZE ? number.toPlainString() : "";
    } catch (NumberFormatException | ArithmeticException invalid) {
      return "";
    }
  }
}
