package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** A type of Kafka Connect or Debezium whose JSON value is an encoding of the real value. */
sealed interface LogicalType {
  /** Returns null for a name whose values need no conversion. */
  static @Nullable LogicalType findByName(String name) {
    return switch (name) {
      case "org.apache.kafka.connect.data.Decimal" -> new Decimal();
      case "io.debezium.data.VariableScaleDecimal" -> new VariableScaleDecimal();
      case "org.apache.kafka.connect.data.Date", "io.debezium.time.Date" ->
          new EpochTime(ChronoUnit.DAYS);
      case "org.apache.kafka.connect.data.Timestamp", "io.debezium.time.Timestamp" ->
          new EpochTime(ChronoUnit.MILLIS);
      case "io.debezium.time.MicroTimestamp" -> new EpochTime(ChronoUnit.MICROS);
      case "io.debezium.time.NanoTimestamp" -> new EpochTime(ChronoUnit.NANOS);
      case "org.apache.kafka.connect.data.Time", "io.debezium.time.Time" ->
          new TimeOfDay(ChronoUnit.MILLIS);
      case "io.debezium.time.MicroTime" -> new TimeOfDay(ChronoUnit.MICROS);
      case "io.debezium.time.NanoTime" -> new TimeOfDay(ChronoUnit.NANOS);
      default -> null;
    };
  }

  /**
   * Replaces the scanned value of {@code field} by the input that {@link FieldConverter} needs.
   *
   * @param scale the schema's parameter of that name
   */
  default void convertValue(Field field, @Nullable String scale) {
    try {
      decodeValue(field, scale);
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException malformed) {
      field.setJsonType(JsonType.MALFORMED_LOGICAL_VALUE);
    }
  }

  /** Throws an exception if the value is malformed, and ignores one that is not encoded. */
  void decodeValue(Field field, @Nullable String scale);

  private static long parseInteger(Value value) {
    if (!JsonText.parseInteger(value) && !DecimalText.parseExact(value, 0)) {
      throw new NumberFormatException("the value is not a 64-bit integer");
    }
    return value.number;
  }

  private static boolean hasNumber(Field field) {
    return field.getJsonType() == JsonType.INTEGER || field.getJsonType() == JsonType.DECIMAL;
  }

  private static void replaceValue(Field field, JsonType type, String text) {
    field.setJsonType(type);
    field.value.setText(text);
  }

  /** The unscaled value in two's complement and Base64, or else an ordinary JSON number. */
  record Decimal() implements LogicalType {
    private static final int MAX_BASE64_LENGTH = 1024;
    private static final int MAX_SCALE = 1000;

    @Override
    public void decodeValue(Field field, @Nullable String scale) {
      if (field.getJsonType() == JsonType.STRING) {
        decodeBase64(field, field.value.decodeText(), scale);
      }
    }

    private static void decodeBase64(
        Field field, @Nullable String base64, @Nullable String scaleText) {
      if (base64 == null || base64.length() > MAX_BASE64_LENGTH || scaleText == null) {
        throw new IllegalArgumentException("the value is oversized, or it or the scale is missing");
      }
      field.value.setText(scaleText);
      long scale = parseInteger(field.value);
      if (scale < -MAX_SCALE || scale > MAX_SCALE) {
        throw new IllegalArgumentException("the scale exceeds " + MAX_SCALE);
      }
      BigInteger unscaled = new BigInteger(Base64.getDecoder().decode(base64));
      replaceValue(
          field,
          field.column.type() == ColumnType.VARCHAR ? JsonType.STRING : JsonType.DECIMAL,
          new BigDecimal(unscaled, (int) scale).toPlainString());
    }
  }

  /** An object with the members {@code scale} and {@code value}, as in a {@link Decimal}. */
  record VariableScaleDecimal() implements LogicalType {
    @Override
    public void decodeValue(Field field, @Nullable String scale) {
      if (field.getJsonType() == JsonType.OBJECT) {
        Decimal.decodeBase64(field, findText(field.value, "value"), findText(field.value, "scale"));
      }
    }

    private static @Nullable String findText(Value object, String name) {
      return new JsonCursor(object.bytes, object.offset, object.getEnd()).findText(name);
    }
  }

  /** A count of {@code unit} since 1970. A numeric column gets that count. */
  record EpochTime(ChronoUnit unit) implements LogicalType {
    @Override
    public void decodeValue(Field field, @Nullable String scale) {
      ColumnType type = field.column.type();
      if (!hasNumber(field) || (type != ColumnType.TIMESTAMP && type != ColumnType.VARCHAR)) {
        return;
      }
      long count = parseInteger(field.value);
      Instant time = Instant.EPOCH.plus(count, unit);
      if (type == ColumnType.TIMESTAMP) {
        field.value.setNumber(time.toEpochMilli());
        field.setJsonType(JsonType.LOGICAL_TIMESTAMP);
      } else {
        String text =
            unit == ChronoUnit.DAYS ? LocalDate.ofEpochDay(count).toString() : time.toString();
        replaceValue(field, JsonType.STRING, text);
      }
    }
  }

  /** A count of {@code unit} since midnight. A numeric column gets that count. */
  record TimeOfDay(ChronoUnit unit) implements LogicalType {
    @Override
    public void decodeValue(Field field, @Nullable String scale) {
      if (hasNumber(field) && field.column.type() == ColumnType.TIMESTAMP) {
        field.setJsonType(JsonType.LOGICAL_TIME_OF_DAY);
      } else if (hasNumber(field) && field.column.type() == ColumnType.VARCHAR) {
        LocalTime time =
            LocalTime.ofNanoOfDay(Duration.of(parseInteger(field.value), unit).toNanos());
        replaceValue(field, JsonType.STRING, DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      }
    }
  }
}
