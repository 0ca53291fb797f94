package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.Operation;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parts of CAST that arithmetic does not cover. */
final class ConversionOperator implements Operator {
  private static final byte[][] TRUE_WORDS = encodeWords("true", "yes", "on", "1");
  private static final byte[][] FALSE_WORDS = encodeWords("false", "no", "off", "0");

  private final Operation operation;
  private final InputRules rules;
  private final Value source;
  private final Value parameter;
  private final Value result;
  private final ByteWriter text = new ByteWriter(0);
  private final EpochReader epochReader = new EpochReader();

  ConversionOperator(Operation operation, Value[] arguments, Value result, InputRules rules) {
    this.rules = rules;
    this.operation = operation;
    this.source = arguments[0];
    this.parameter = arguments[arguments.length - 1];
    this.result = result;
  }

  @Override
  public @Nullable String computeResult() {
    result.copyFrom(source);
    return switch (operation) {
      case CHECK_64_BITS -> source.wide == null ? null : Value.TOO_WIDE;
      case CHECK_PRECISION ->
          DecimalText.fitsPrecision(source.number, (int) parameter.number)
              ? null
              : "a number has more digits than the DECIMAL type of its CAST";
      case FORMAT_NUMBER, FORMAT_TIMESTAMP -> formatText();
      case TRIM_WHITESPACE -> {
        trimWhitespace();
        yield null;
      }
      // The number of an array's value is its length.
      case CARDINALITY -> null;
      case CONVERT_EPOCH -> convertEpoch();
      case PARSE_BOOLEAN_PREFIX -> {
        result.setBoolean(isSourcePrefixOfAny(TRUE_WORDS));
        yield result.isTrue() != isSourcePrefixOfAny(FALSE_WORDS)
            ? null
            : "CAST got text that is not a BOOLEAN, such as 'true', 'no' or '1'";
      }
      case PARSE_INTEGER, PARSE_SIGNED_INTEGER ->
          parseInteger() ? null : "CAST got text that is not a 64-bit integer";
      case PARSE_DECIMAL ->
          DecimalText.parseRounded(result, (int) parameter.number)
              ? null
              : "CAST got text that is not a number of its DECIMAL type";
      case PARSE_TIMESTAMP -> parseTimestamp() ? null : "CAST got text that is not ISO 8601";
      default -> {
        result.setBoolean(equalsSource(JsonText.TRUE));
        yield result.isTrue() || equalsSource(JsonText.FALSE)
            ? null
            : "CAST got text that is neither 'true' nor 'false'";
      }
    };
  }

  EpochReader getEpochReader() {
    return epochReader;
  }

  private @Nullable String convertEpoch() {
    if (!rules.isAtLeast(InputRules.V4)) {
      result.number = EpochNumbers.convertToMillis(source.number);
      return null;
    }
    text.clear();
    DecimalText.writeDecimal(source, 0, text);
    result.setText(text.getArray(), 0, text.size());
    return epochReader.readTime(result, null, false) == null
        ? null
        : "CAST got a number that is not a time of the years 2000 to 2099 in any unit; write seconds as n * 1000, or set timestamp_unit = 'milliseconds'";
  }

  private void trimWhitespace() {
    while (result.length > 0 && isWhitespace(result.bytes[result.getEnd() - 1])) {
      result.length--;
    }
    while (result.length > 0 && isWhitespace(result.bytes[result.offset])) {
      result.setText(result.bytes, result.offset + 1, result.length - 1);
    }
  }

  private static boolean isWhitespace(byte character) {
    return character == ' ' || (character >= '\t' && character <= '\r');
  }

  private boolean parseInteger() {
    if (operation == Operation.PARSE_SIGNED_INTEGER
        && source.length > 1
        && source.bytes[source.offset] == '+'
        && source.bytes[source.offset + 1] != '-') {
      result.setText(source.bytes, source.offset + 1, source.length - 1);
    }
    return JsonText.parseInteger(result);
  }

  private boolean isSourcePrefixOfAny(byte[][] words) {
    for (byte[] word : words) {
      if (source.length <= word.length
          && Arrays.equals(source.bytes, source.offset, source.getEnd(), word, 0, source.length)) {
        return true;
      }
    }
    return false;
  }

  private static byte[][] encodeWords(String... words) {
    return Arrays.stream(words)
        .map(word -> word.getBytes(StandardCharsets.UTF_8))
        .toArray(byte[][]::new);
  }

  private boolean parseTimestamp() {
    return rules == InputRules.V1
        ? TimestampParser.parseTimestamp(result)
        : TimestampSpellings.parseTimestamp(result, rules);
  }

  private @Nullable String formatText() {
    text.clear();
    result.wide = null;
    if (operation == Operation.FORMAT_NUMBER) {
      DecimalText.writeDecimal(source, (int) parameter.number, text);
    } else {
      long day = Math.floorDiv(source.number, CalendarOperator.DAY_MILLIS);
      String failure = CalendarOperator.checkDay(day);
      if (failure != null) {
        return failure;
      }
      writeTimestamp(LocalDate.ofEpochDay(day), source.number - day * CalendarOperator.DAY_MILLIS);
    }
    result.setText(text.getArray(), 0, text.size());
    return null;
  }

  private void writeTimestamp(LocalDate date, long dayMillis) {
    writeField(date.getYear(), 1000, '-');
    writeField(date.getMonthValue(), 10, '-');
    writeField(date.getDayOfMonth(), 10, 'T');
    writeField(dayMillis / 3_600_000, 10, ':');
    writeField(dayMillis / 60_000 % 60, 10, ':');
    writeField(dayMillis / 1000 % 60, 10, '.');
    writeField(dayMillis % 1000, 100, 'Z');
  }

  private void writeField(long field, int firstDigitWeight, char suffix) {
    for (int weight = firstDigitWeight; weight > 0; weight /= 10) {
      text.writeByte('0' + (int) (field / weight % 10));
    }
    text.writeByte(suffix);
  }

  private boolean equalsSource(byte[] word) {
    return Arrays.equals(source.bytes, source.offset, source.getEnd(), word, 0, word.length);
  }
}
