package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import org.jspecify.annotations.Nullable;

/** Decodes JSON records into one reusable {@link Value} for each source column. */
final class RecordDecoder {
  private final Field[] fields;
  private final JsonScanner scanner;
  private final boolean strictTypes;
  private final InputRules rules;

  RecordDecoder(SourcePlan source, InputRules rules) {
    this.rules = rules;
    fields = source.columns().stream().map(Field::new).toArray(Field[]::new);
    scanner = new JsonScanner(fields);
    strictTypes = source.strictTypes();
  }

  InputRules getRules() {
    return rules;
  }

  /** Returns the holder in which each later accepted record leaves its value of {@code column}. */
  Value getColumnValue(int column) {
    fields[column].markUsed();
    return fields[column].value;
  }

  /** Returns null, or the reason for the rejection. The values may refer to {@code bytes}. */
  @Nullable String decodeRecord(byte[] bytes, int offset, int length) {
    if (length <= 0) {
      return "the record is empty";
    }
    if (length > RecordLimits.MAX_RECORD_BYTES) {
      return "the record exceeds the limit of " + RecordLimits.MAX_RECORD_BYTES + " bytes";
    }

    String reason = scanner.scanRecord(bytes, offset, length);
    for (int index = 0; reason == null && index < fields.length; index++) {
      if (!fields[index].isFinal()) {
        reason = convertField(fields[index]);
      }
    }
    return reason;
  }

  private @Nullable String convertField(Field field) {
    JsonType actual = field.getJsonType();
    ColumnType expected = field.column.type();
    Value value = field.value;
    if (actual == JsonType.MISSING || actual == JsonType.NULL) {
      value.isNull = true;
      return field.column.nullable()
          ? null
          : describeRejection(field, "is NOT NULL, but its field is " + actual.getDescription());
    }
    if (!isConvertible(actual, expected)) {
      return describeRejection(field, "is " + expected + ", but got " + actual.getDescription());
    }
    if (expected == ColumnType.VARCHAR || expected == ColumnType.BOOLEAN) {
      return null;
    }
    if (expected == ColumnType.DECIMAL) {
      return convertDecimal(field);
    }
    if (expected == ColumnType.TIMESTAMP && actual == JsonType.STRING) {
      return TimestampParser.parseTimestamp(value)
          ? null
          : describeRejection(field, "is TIMESTAMP, but got a string that is not ISO 8601");
    }
    return JsonText.parseInteger(value)
        ? null
        : describeRejection(field, "is " + expected + ", but its value is not a 64-bit integer");
  }

  private static @Nullable String convertDecimal(Field field) {
    SourceColumn column = field.column;
    return DecimalText.parseExact(field.value, column.scale())
            && DecimalText.fitsPrecision(field.value.number, column.precision())
        ? null
        : describeRejection(
            field,
            "is DECIMAL(%s, %s), but its value is not a number with at most these digits"
                .formatted(column.precision(), column.scale()));
  }

  private boolean isConvertible(JsonType actual, ColumnType expected) {
    if (expected == ColumnType.DECIMAL) {
      return actual == JsonType.INTEGER
          || actual == JsonType.DECIMAL
          || (actual == JsonType.STRING && !strictTypes);
    }
    if (actual == JsonType.STRING) {
      return expected == ColumnType.BIGINT ? !strictTypes : expected != ColumnType.BOOLEAN;
    }
    if (actual == JsonType.INTEGER) {
      return expected == ColumnType.VARCHAR ? !strictTypes : expected != ColumnType.BOOLEAN;
    }
    return actual == JsonType.BOOLEAN && expected == ColumnType.BOOLEAN;
  }

  /** The reason never quotes the record, so its length is bounded and it reveals no data. */
  private static String describeRejection(Field field, String cause) {
    return "column " + field.column.name() + " " + cause;
  }
}
