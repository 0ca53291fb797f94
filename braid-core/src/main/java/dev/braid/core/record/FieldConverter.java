package dev.braid.core.record;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.TimestampUnit;
import org.jspecify.annotations.Nullable;

/** Converts the JSON value of a scanned field to the type of its column. */
final class FieldConverter {
  private static final int COMPACT_DATE_BYTES = "20270106122000".length();

  private final boolean strictTypes;
  private final InputRules rules;
  private final boolean isVersion1;
  private final @Nullable TimestampUnit timestampUnit;

  /** As seconds or milliseconds, the 14 digits of a date and time lie after the year 2570. */
  private final boolean prefersCompactDates;

  FieldConverter(SourcePlan source, InputRules rules, boolean prefersCompactDates) {
    strictTypes = source.strictTypes();
    this.rules = rules;
    isVersion1 = rules == InputRules.V1;
    timestampUnit = source.timestampUnit();
    this.prefersCompactDates =
        prefersCompactDates && timestampUnit != null && timestampUnit.getMillisExponent() >= 0;
  }

  /** Sets the field's value. Returns null, or the reason why the column does not accept it. */
  @Nullable String convertField(Field field) {
    JsonType actual = field.getJsonType();
    ColumnType expected = field.column.type();
    // The most frequent conversion skips the checks below.
    if (actual == JsonType.INTEGER && expected == ColumnType.BIGINT) {
      return convertInteger(field);
    }
    if (actual == JsonType.CONVERTED_NUMBER) {
      return null;
    }
    if (actual == JsonType.MISSING || actual == JsonType.NULL) {
      field.value.isNull = true;
      field.value.isMissing = actual == JsonType.MISSING;
      return field.column.nullable()
          ? null
          : describeFailure(field, "is NOT NULL, but its field is " + actual.getDescription());
    }
    JsonArray array = field.value.array;
    if (array != null
        && (actual == JsonType.ARRAY
            || actual == JsonType.CONNECT_ARRAY
            || actual == JsonType.AVRO_ARRAY)) {
      return array.indexElements();
    }
    if (array != null || !isConvertible(actual, expected)) {
      return describeFailure(field, "is " + expected + ", but got " + actual.getDescription());
    }
    if (expected == ColumnType.BIGINT) {
      return convertInteger(field);
    }
    if (expected == ColumnType.TIMESTAMP) {
      return isVersion1 ? convertTimestampOfVersion1(field) : convertTimestamp(field);
    }
    return expected == ColumnType.DECIMAL ? convertDecimal(field) : null;
  }

  private boolean isConvertible(JsonType actual, ColumnType expected) {
    if (expected == ColumnType.BOOLEAN) {
      return actual == JsonType.BOOLEAN;
    }
    if (actual == JsonType.INTEGER) {
      return expected != ColumnType.VARCHAR || !strictTypes;
    }
    if (actual == JsonType.STRING) {
      return expected == ColumnType.VARCHAR || expected == ColumnType.TIMESTAMP || !strictTypes;
    }
    if (actual == JsonType.DECIMAL) {
      return isVersion1 ? expected == ColumnType.DECIMAL : expected != ColumnType.VARCHAR;
    }
    return actual == JsonType.LOGICAL_TIMESTAMP;
  }

  private @Nullable String convertInteger(Field field) {
    return JsonText.parseInteger(field.value) || (!isVersion1 && parseNumber(field.value, 0))
        ? null
        : describeFailure(
            field, "is " + field.column.type() + ", but its value is not a 64-bit integer");
  }

  private @Nullable String convertDecimal(Field field) {
    SourceColumn column = field.column;
    return parseNumber(field.value, column.scale())
            && DecimalText.fitsPrecision(field.value.number, column.precision())
        ? null
        : describeFailure(
            field,
            "is DECIMAL(%s, %s), but its value is not a number with at most these digits"
                .formatted(column.precision(), column.scale()));
  }

  private boolean parseNumber(Value value, int scale) {
    return DecimalText.parseExact(value, scale)
        || (!isVersion1 && FloatingPointNoise.parseWithoutNoise(value, scale));
  }

  private @Nullable String convertTimestampOfVersion1(Field field) {
    if (field.getJsonType() == JsonType.INTEGER) {
      return convertInteger(field);
    }
    return TimestampParser.parseTimestamp(field.value)
        ? null
        : describeFailure(field, "is TIMESTAMP, but got a string that is not ISO 8601");
  }

  private @Nullable String convertTimestamp(Field field) {
    JsonType actual = field.getJsonType();
    if (rules.isAtLeast(InputRules.V4) && parseEpochNumber(field)) {
      String invalidNumber =
          field.epochReader.readTime(field.value, timestampUnit, actual == JsonType.STRING);
      return invalidNumber == null
          ? null
          : describeFailure(field, "is TIMESTAMP, but got " + invalidNumber);
    }
    if (rules == InputRules.V3_1
        && actual == JsonType.STRING
        && parseEpochNumber(field)
        && field.epochReader.readTime(field.value, timestampUnit, /* isString= */ true) == null) {
      return null;
    }
    if (actual == JsonType.STRING) {
      return convertTimestampText(field);
    }
    return actual == JsonType.LOGICAL_TIMESTAMP
            || (parseFloor(field.value) && EpochNumbers.convertToMillis(field.value, timestampUnit))
        ? null
        : describeFailure(field, "is TIMESTAMP, but its value exceeds 64 bits");
  }

  private boolean parseEpochNumber(Field field) {
    JsonType actual = field.getJsonType();
    return actual != JsonType.LOGICAL_TIMESTAMP
        && !(actual == JsonType.STRING && strictTypes)
        && parseFloor(field.value);
  }

  private @Nullable String convertTimestampText(Field field) {
    Value value = field.value;
    if (TimestampParser.parseTimestamp(value)
        || (prefersCompactDates
            && value.length >= COMPACT_DATE_BYTES
            && TimestampSpellings.parseOtherSpelling(value, rules))
        || (!strictTypes && parseEpochText(value))
        || TimestampSpellings.parseOtherSpelling(value, rules)) {
      return null;
    }
    return describeFailure(
        field,
        TimestampSpellings.isAmbiguousDate(value)
            ? "is TIMESTAMP, but got a date whose order of day and month is ambiguous; send the"
                + " year first, as in ISO 8601"
            : "is TIMESTAMP, but got a string that is not a valid time in ISO 8601 or another"
                + " known spelling, in UTC or with a numeric offset");
  }

  /** A string such as "2027" or "202701061200" is probably a date, so it has no default unit. */
  private boolean parseEpochText(Value value) {
    return parseFloor(value)
        && (timestampUnit != null || EpochNumbers.detectUnit(value.number) != null)
        && EpochNumbers.convertToMillis(value, timestampUnit);
  }

  private static boolean parseFloor(Value value) {
    return JsonText.parseInteger(value) || DecimalText.parseFloor(value, 0);
  }

  /** The reason never quotes the record, so its length is bounded and it reveals no data. */
  private static String describeFailure(Field field, String cause) {
    return "column " + field.column.name() + " " + cause;
  }
}
