package dev.braid.core.record;

import com.fasterxml.jackson.core.io.NumberOutput;
import dev.braid.base.bytes.ByteWriter;
import dev.braid.core.avro.AvroCursor;
import dev.braid.core.avro.AvroType;
import dev.braid.core.avro.MalformedAvroException;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Base64;
import java.util.UUID;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Reads the values of one scalar Avro type into one field. It leaves what the JSON scanner would
 * for the equivalent JSON, so that {@link FieldConverter} applies one set of rules to both formats.
 */
final class AvroScalar {
  private static final int MAX_DECIMAL_BYTES = 768;
  private static final int MAX_SCALE = 1000;
  private static final int UUID_BYTES = 16;
  private static final double DIGITS_PER_BIT = StrictMath.log10(2);

  private AvroScalar() {}

  static AvroBinding bindScalar(AvroType type, Field field, InputRules rules) {
    String logicalType = findLogicalType(type, rules);
    Value value = field.value;
    return switch (type.getKind()) {
      case NULL -> (cursor, depth) -> field.setJsonType(JsonType.NULL);
      case BOOLEAN ->
          (cursor, depth) -> {
            value.setBoolean(cursor.readBoolean());
            field.setJsonType(JsonType.BOOLEAN);
          };
      case INT, LONG -> bindInteger(type, logicalType, field);
      // Double.toString differs between releases of the JDK. Jackson's has the shortest digits.
      case FLOAT ->
          (cursor, depth) -> {
            float number = cursor.readFloat();
            setFloatingPoint(field, Float.isFinite(number), NumberOutput.toString(number, true));
          };
      case DOUBLE ->
          (cursor, depth) -> {
            double number = cursor.readDouble();
            setFloatingPoint(field, Double.isFinite(number), NumberOutput.toString(number, true));
          };
      case STRING ->
          (cursor, depth) -> {
            int start = cursor.skipSizedBytes();
            int end = cursor.getPosition();
            value.setText(cursor.getBytes(), start, end - start);
            boolean isValid = JsonStrings.isValidUtf8(cursor.getBytes(), start, end);
            field.setJsonType(isValid ? JsonType.STRING : JsonType.INVALID_UTF8);
          };
      case ENUM -> bindEnum(type, field);
      default -> bindBinary(type, logicalType, field);
    };
  }

  /** Returns the empty string for none. Avro's specification has readers ignore an invalid one. */
  private static String findLogicalType(AvroType type, InputRules rules) {
    String name = type.findAttribute("logicalType") instanceof String text ? text : "";
    boolean isValid =
        switch (name) {
          case "date", "time-millis" -> type.getKind() == Schema.Type.INT;
          case "decimal" -> hasValidPrecision(type);
          case "big-decimal" -> type.getKind() == Schema.Type.BYTES;
          case "uuid" -> true;
          default -> type.getKind() == Schema.Type.LONG;
        };
    return isValid || !rules.isAtLeast(InputRules.V5) ? name : "";
  }

  private static boolean hasValidPrecision(AvroType decimal) {
    int scale = parseScale(decimal.findAttribute("scale"));
    double maxPrecision =
        decimal.getKind() == Schema.Type.FIXED
            ? (8.0 * decimal.getFixedSize() - 1) * DIGITS_PER_BIT
            : Double.POSITIVE_INFINITY;
    return decimal.findAttribute("precision") instanceof Integer precision
        && precision > 0
        && precision <= maxPrecision
        && scale >= 0
        && scale <= precision;
  }

  private static AvroBinding bindEnum(AvroType type, Field field) {
    byte[][] symbols = type.listSymbols().stream().map(JsonText::encodeUtf8).toArray(byte[][]::new);
    return (cursor, depth) -> {
      byte[] symbol = symbols[cursor.readIndex(symbols.length)];
      field.value.setText(symbol, 0, symbol.length);
      field.setJsonType(JsonType.STRING);
    };
  }

  private static AvroBinding bindInteger(AvroType type, String logicalType, Field field) {
    boolean isLong = type.getKind() == Schema.Type.LONG;
    LogicalType timeType = findTimeType(type, logicalType);
    ColumnType columnType = field.column.type();
    boolean isMillis = new LogicalType.EpochTime(ChronoUnit.MILLIS).equals(timeType);
    if (columnType == ColumnType.BIGINT || (columnType == ColumnType.TIMESTAMP && isMillis)) {
      return (cursor, depth) -> {
        field.value.setNumber(isLong ? cursor.readLong() : cursor.readInt());
        field.setJsonType(JsonType.CONVERTED_NUMBER);
      };
    }
    ByteWriter digits = new ByteWriter();
    return (cursor, depth) -> {
      digits.clear();
      JsonText.writeInteger(isLong ? cursor.readLong() : cursor.readInt(), digits);
      field.value.setText(digits.getArray(), 0, digits.size());
      field.setJsonType(JsonType.INTEGER);
      if (timeType != null) {
        timeType.convertValue(field, null);
        if (field.getJsonType() == JsonType.MALFORMED_LOGICAL_VALUE) {
          field.setJsonType(JsonType.MALFORMED_AVRO_VALUE);
        }
      }
    };
  }

  /** Kafka Connect's converter names Debezium's types only in the attribute connect.name. */
  private static @Nullable LogicalType findTimeType(AvroType type, String logicalType) {
    return switch (logicalType) {
      case "date" -> new LogicalType.EpochTime(ChronoUnit.DAYS);
      case "timestamp-millis", "local-timestamp-millis" ->
          new LogicalType.EpochTime(ChronoUnit.MILLIS);
      case "timestamp-micros", "local-timestamp-micros" ->
          new LogicalType.EpochTime(ChronoUnit.MICROS);
      case "timestamp-nanos", "local-timestamp-nanos" ->
          new LogicalType.EpochTime(ChronoUnit.NANOS);
      case "time-millis" -> new LogicalType.TimeOfDay(ChronoUnit.MILLIS);
      case "time-micros" -> new LogicalType.TimeOfDay(ChronoUnit.MICROS);
      default -> LogicalType.findByName(String.valueOf(type.findAttribute("connect.name")));
    };
  }

  private static void setFloatingPoint(Field field, boolean isFinite, String text) {
    field.value.setText(text);
    field.setJsonType(isFinite ? JsonType.DECIMAL : JsonType.NON_FINITE_NUMBER);
  }

  /** Stores the content {@code [start, end)} of a value of type bytes or fixed. */
  private interface BinaryConversion {
    void storeContent(byte[] bytes, int start, int end);
  }

  private static AvroBinding bindBinary(AvroType type, String logicalType, Field field) {
    int fixedSize = type.getKind() == Schema.Type.FIXED ? type.getFixedSize() : -1;
    BinaryConversion conversion = selectConversion(type, logicalType, fixedSize, field);
    return (cursor, depth) -> {
      int start = fixedSize < 0 ? cursor.skipSizedBytes() : cursor.skipBytes(fixedSize);
      conversion.storeContent(cursor.getBytes(), start, cursor.getPosition());
    };
  }

  private static BinaryConversion selectConversion(
      AvroType type, String logicalType, int fixedSize, Field field) {
    if ("decimal".equals(logicalType)) {
      int scale = parseScale(type.findAttribute("scale"));
      return (bytes, start, end) -> setDecimal(field, bytes, start, end, scale);
    }
    if ("big-decimal".equals(logicalType)) {
      return (bytes, start, end) -> setBigDecimal(field, bytes, start, end);
    }
    if (field.column.type() != ColumnType.VARCHAR) {
      return (bytes, start, end) -> field.setJsonType(JsonType.BINARY);
    }
    boolean isUuid = "uuid".equals(logicalType) && fixedSize == UUID_BYTES;
    return (bytes, start, end) -> {
      ByteBuffer content = ByteBuffer.wrap(bytes, start, end - start);
      field.value.setText(
          isUuid
              ? new UUID(content.getLong(), content.getLong()).toString()
              : Base64.getEncoder().encodeToString(Arrays.copyOfRange(bytes, start, end)));
      field.setJsonType(JsonType.STRING);
    };
  }

  /** Returns a scale beyond {@link #MAX_SCALE} if {@code attribute} is no integer. */
  private static int parseScale(@Nullable Object attribute) {
    if (attribute == null) {
      return 0;
    }
    return attribute instanceof Integer scale ? scale : Integer.MAX_VALUE;
  }

  /** The content of a big-decimal is the Avro encoding of its unscaled bytes and of its scale. */
  private static void setBigDecimal(Field field, byte[] bytes, int start, int end) {
    AvroCursor content = new AvroCursor();
    content.startRecord(bytes, start, end);
    try {
      int unscaledStart = content.skipSizedBytes();
      int unscaledEnd = content.getPosition();
      setDecimal(field, bytes, unscaledStart, unscaledEnd, content.readInt());
      content.checkEnd();
    } catch (MalformedAvroException malformed) {
      field.setJsonType(JsonType.MALFORMED_AVRO_VALUE);
    }
  }

  /** {@code [start, end)} has the unscaled value in two's complement, most significant first. */
  private static void setDecimal(Field field, byte[] bytes, int start, int end, int scale) {
    int length = end - start;
    if (length == 0 || length > MAX_DECIMAL_BYTES || scale < -MAX_SCALE || scale > MAX_SCALE) {
      field.setJsonType(JsonType.MALFORMED_AVRO_VALUE);
      return;
    }
    ColumnType columnType = field.column.type();
    if (columnType == ColumnType.DECIMAL && scale == field.column.scale() && length <= Long.BYTES) {
      long unscaled = bytes[start];
      for (int index = start + 1; index < end; index++) {
        unscaled = unscaled << Byte.SIZE | (bytes[index] & 0xFF);
      }
      if (DecimalText.fitsPrecision(unscaled, field.column.precision())) {
        field.value.setNumber(unscaled);
        field.setJsonType(JsonType.CONVERTED_NUMBER);
        return;
      }
    }
    field.value.setText(
        new BigDecimal(new BigInteger(bytes, start, length), scale).toPlainString());
    field.setJsonType(columnType == ColumnType.VARCHAR ? JsonType.STRING : JsonType.DECIMAL);
  }
}
