package dev.braid.core.record;

import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.Operation;
import java.time.LocalDate;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The parts of CAST that arithmetic does not cover. */
final class ConversionOperator implements Operator {
  private final Operation operation;
  private final InputRules rules;
  private final Value source;
  private final Value parameter;
  private final Value result;
  private final ByteWriter text = new ByteWriter(0);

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
      case PARSE_INTEGER ->
          JsonText.parseInteger(result) ? null : "CAST got text that is not a 64-bit integer";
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

  private boolean parseTimestamp() {
    return rules == InputRules.V1
        ? TimestampParser.parseTimestamp(result)
        : TimestampSpellings.parseTimestamp(result);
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
