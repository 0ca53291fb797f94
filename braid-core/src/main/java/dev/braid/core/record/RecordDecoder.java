package dev.braid.core.record;

import dev.braid.core.avro.AvroType;
import dev.braid.core.avro.WriterSchemas;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.InputRules;
import dev.braid.core.plan.JobPlan;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decodes JSON or Avro records, or the elements of an array, into one reusable {@link Value} for
 * each column.
 */
final class RecordDecoder {
  private final InputRules rules;
  private final boolean rejectsPerView;
  private final Field[] fields;
  private final FieldIndex topLevelFields;
  private final boolean hasNestedFields;
  private final boolean hasRequiredColumn;
  private final JsonScanner scanner;
  private final FieldConverter converter;

  /**
   * Null for Avro, and under {@link InputRules#V1}, which reads an envelope like any other object.
   */
  private final @Nullable ConnectEnvelope envelope;

  /** Null for a source that reads JSON. */
  private final @Nullable AvroScanner avroScanner;

  /** The fields that have to be validated and converted. */
  private Field[] neededFields;

  /** Null unless an expression reads the record's bytes. */
  private @Nullable Value recordValue;

  private boolean hasInvalidValue;
  private boolean isUnmatched;

  RecordDecoder(JobPlan plan, InputRules offsetRules) {
    this(plan, plan.selectRules(offsetRules), plan.source().columns());
  }

  private RecordDecoder(JobPlan plan, InputRules rules, List<SourceColumn> columns) {
    this.rules = rules;
    SourcePlan source = plan.source();
    boolean isLenient = rules != InputRules.V1 && !source.strictTypes();
    rejectsPerView = isLenient;
    fields = columns.stream().map(Field::new).toArray(Field[]::new);
    topLevelFields = new FieldIndex(List.of(fields), 0, isLenient);
    hasNestedFields = columns.stream().anyMatch(column -> !column.path().isEmpty());
    hasRequiredColumn = !columns.stream().allMatch(SourceColumn::nullable);
    for (Field field : fields) {
      if (field.column.type() == ColumnType.ARRAY) {
        field.value.array =
            new JsonArray(
                field,
                source.strictTypes(),
                () -> new RecordDecoder(plan, rules, field.column.elementColumns()));
      }
      // Otherwise a rejection for all views would depend on whether some view reads the column.
      if (rules.isAtLeast(InputRules.V4)
          && field.column.type() == ColumnType.TIMESTAMP
          && !isOptional(field)) {
        field.markUsed();
      }
    }
    neededFields = selectNeededFields();
    scanner = new JsonScanner(topLevelFields);
    converter =
        new FieldConverter(
            source, rules, rules.isAtLeast(InputRules.V3) || plan.prefersCompactDates());
    avroScanner = source.readsAvro() ? new AvroScanner(topLevelFields, rules) : null;
    envelope =
        rules == InputRules.V1 || source.readsAvro()
            ? null
            : new ConnectEnvelope(scanner, topLevelFields);
  }

  void setSchemas(WriterSchemas schemas) {
    if (avroScanner != null) {
      avroScanner.setSchemas(schemas);
    }
  }

  InputRules getRules() {
    return rules;
  }

  /** Returns whether a failure rejects a record only for the views that need the failed value. */
  boolean rejectsPerView() {
    return rejectsPerView;
  }

  /** Returns the holder in which each later accepted record leaves its value of {@code column}. */
  Value getColumnValue(int column) {
    fields[column].markUsed();
    neededFields = selectNeededFields();
    return fields[column].value;
  }

  Field getField(int column) {
    return fields[column];
  }

  FieldIndex getTopLevelFields() {
    return topLevelFields;
  }

  /** Returns the fields that {@link #decodeRecord} validates or converts. */
  List<Field> listNeededFields() {
    return List.of(neededFields);
  }

  /** Returns the holder in which each later record leaves its bytes. */
  Value getRecordValue() {
    if (recordValue == null) {
      recordValue = new Value();
    }
    return recordValue;
  }

  /** Returns whether a column that is in use has a {@link Value#failure} in the last record. */
  boolean hasInvalidValue() {
    return hasInvalidValue;
  }

  /** Returns whether the last record was accepted with none of the declared fields. */
  boolean isUnmatched() {
    return isUnmatched;
  }

  /** Returns whether the last scanned record had a field for {@code column}, even a null. */
  boolean hasField(int column) {
    return fields[column].getJsonType() != JsonType.MISSING;
  }

  /**
   * Returns null, or the reason to reject the record for all views. The values may refer to {@code
   * bytes}.
   */
  @Nullable String decodeRecord(byte[] bytes, int offset, int length) {
    if (hasInvalidValue) {
      clearFailures();
    }
    if (recordValue != null) {
      recordValue.setText(bytes, offset, length);
    }
    String reason = scanRecord(bytes, offset, length);
    if (reason == null) {
      reason = convertScannedFields();
    }
    isUnmatched = reason == null && !hasRequiredColumn && !topLevelFields.hasPresentField();
    return reason;
  }

  /** Returns the field of the element itself, in the decoder of an array's elements. */
  Field getElementField() {
    return topLevelFields.getFirstField();
  }

  /** Like {@link #decodeRecord}, for the valid JSON of an element in {@code [start, end)}. */
  @Nullable String decodeElement(byte[] bytes, int start, int end, ConnectSchema schema) {
    if (hasInvalidValue) {
      clearFailures();
    }
    scanner.scanElement(bytes, start, end, getElementField());
    schema.convertValues();
    return convertScannedFields();
  }

  /** Like {@link #decodeElement}, for a valid Avro value of {@code type}. */
  @Nullable String decodeAvroElement(byte[] bytes, int start, int end, AvroType type) {
    if (hasInvalidValue) {
      clearFailures();
    }
    Objects.requireNonNull(avroScanner).scanElement(bytes, start, end, type, getElementField());
    return convertScannedFields();
  }

  void setAllNull() {
    clearFailures();
    for (Field field : fields) {
      field.value.isNull = true;
    }
  }

  void setAllFailed(String failure) {
    for (Field field : fields) {
      field.value.isNull = true;
      field.value.failure = failure;
    }
    hasInvalidValue = true;
  }

  void collectEpochCounts(EpochUnitCheck check) {
    for (Field field : fields) {
      check.addCounts("column " + field.column.name(), field.epochReader);
    }
  }

  void clearValues() {
    for (Field field : fields) {
      field.value.clearValue();
      if (field.value.array != null) {
        field.value.array.clearValues();
      }
    }
    if (recordValue != null) {
      recordValue.clearValue();
    }
    scanner.releaseBuffer();
    if (avroScanner != null) {
      avroScanner.releaseBuffer();
    }
  }

  private @Nullable String convertScannedFields() {
    Field parent = hasNestedFields ? topLevelFields.findMistypedParent() : null;
    return parent == null ? convertFields() : convertFieldsBesideMistypedParent(parent);
  }

  private @Nullable String convertFields() {
    for (Field field : neededFields) {
      String failure = field.isFinal() ? null : converter.convertField(field);
      if (failure != null && !tryStoreFailure(field, failure)) {
        return failure;
      }
    }
    return null;
  }

  private @Nullable String convertFieldsBesideMistypedParent(Field firstParent) {
    if (!rejectsPerView) {
      return describeMistypedParent(firstParent, firstParent);
    }
    for (Field field : neededFields) {
      Field parent = field.findMistypedAncestor();
      if (parent != null) {
        String failure = describeMistypedParent(field, parent);
        if (!tryStoreFailure(field, failure)) {
          return failure;
        }
        field.markMissing();
      }
    }
    return convertFields();
  }

  private @Nullable String scanRecord(byte[] bytes, int offset, int length) {
    if (length <= 0) {
      return "the record is empty";
    }
    if (length > RecordLimits.MAX_RECORD_BYTES) {
      return "the record exceeds the limit of " + RecordLimits.MAX_RECORD_BYTES + " bytes";
    }
    int end = offset + length;
    if (envelope == null) {
      return avroScanner != null
          ? avroScanner.scanRecord(bytes, offset, end)
          : scanner.scanRecord(bytes, offset, offset, end);
    }
    int start = offset + RegistryPrefix.measurePrefix(bytes, offset, end);
    String reason = envelope.scanRecord(bytes, offset, start, end);
    return reason == null || start == offset || bytes[start] == '{'
        ? reason
        : RegistryPrefix.describeFailure(reason);
  }

  /** Stores {@code failure} in the field's value, or returns false if it concerns all views. */
  private boolean tryStoreFailure(Field field, String failure) {
    if (!isOptional(field)) {
      return false;
    }
    field.value.isNull = true;
    field.value.failure = failure;
    hasInvalidValue = true;
    return true;
  }

  /** Returns whether the value of {@code field} affects only the views that use it. */
  private boolean isOptional(Field field) {
    return rejectsPerView && field.column.nullable();
  }

  private Field[] selectNeededFields() {
    return Arrays.stream(fields)
        .filter(field -> field.isUsed() || !isOptional(field))
        .toArray(Field[]::new);
  }

  private void clearFailures() {
    for (Field field : fields) {
      field.value.failure = null;
    }
    hasInvalidValue = false;
  }

  private static String describeMistypedParent(Field field, Field parent) {
    return "column %s needs an object in field '%s', but got %s"
        .formatted(
            field.column.name(),
            new String(parent.name, StandardCharsets.UTF_8),
            parent.getJsonType().getDescription());
  }
}
