package dev.braid.core.record;

import dev.braid.core.avro.AvroType;
import dev.braid.core.plan.SourceColumn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The positions of the elements of one ARRAY column in the current record. */
final class JsonArray {
  private final Field field;
  private final Supplier<RecordDecoder> decoderFactory;
  private final JsonStrings strings = new JsonStrings();

  /** The start and the end of each element. */
  private final IntArrayList bounds = new IntArrayList();

  /** Null if no element can make the whole array invalid. */
  private final @Nullable ElementDecoder validator;

  /** The JSON of the elements' schema. It applies only to a {@link JsonType#CONNECT_ARRAY}. */
  private byte @Nullable [] elementSchema;

  /** The type of the elements. It applies only to a {@link JsonType#AVRO_ARRAY}. */
  private @Nullable AvroType avroElementType;

  JsonArray(Field field, boolean strictTypes, Supplier<RecordDecoder> decoderFactory) {
    this.field = field;
    this.decoderFactory = decoderFactory;
    validator =
        strictTypes || hasRequiredColumn(field.column)
            ? new ElementDecoder(decoderFactory.get())
            : null;
  }

  ElementDecoder createDecoder() {
    return new ElementDecoder(decoderFactory.get());
  }

  /** Declares the schema of the elements, if the field has just been scanned as an array. */
  void applySchema(byte[] schema) {
    if (field.getJsonType() == JsonType.ARRAY) {
      field.setJsonType(JsonType.CONNECT_ARRAY);
      elementSchema = schema;
    }
  }

  /** Starts an Avro array, whose scanner calls {@link #addElement}. */
  void startAvroElements(AvroType elementType) {
    avroElementType = elementType;
    bounds.clear();
  }

  /** Keeps at most one element beyond the limit on an array's length. */
  void addElement(int start, int end) {
    if (!exceedsLimit()) {
      bounds.add(start);
      bounds.add(end);
    }
  }

  /** Locates the elements. Returns null, or the reason why the column does not accept the array. */
  @Nullable String indexElements() {
    Value value = field.value;
    if (field.getJsonType() != JsonType.AVRO_ARRAY) {
      locateJsonElements(value);
    }
    if (exceedsLimit()) {
      return "column %s exceeds the limit of %s elements"
          .formatted(field.column.name(), RecordLimits.MAX_ARRAY_LENGTH);
    }
    value.setNumber(bounds.size() / 2);
    for (long subscript = 1; validator != null && subscript <= value.number; subscript++) {
      String reason = decodeElement(subscript, validator);
      if (reason != null) {
        return "in element " + subscript + ", " + reason;
      }
    }
    return null;
  }

  /** Sets the values of {@code decoder}. Returns null, or why the element invalidates the array. */
  @Nullable String decodeElement(long subscript, ElementDecoder decoder) {
    Value value = field.value;
    if (!hasElement(subscript)) {
      decoder.setAbsent();
      return null;
    }
    int index = 2 * (int) (subscript - 1);
    if (field.getJsonType() == JsonType.AVRO_ARRAY) {
      return decoder
          .getColumns()
          .decodeAvroElement(
              value.bytes,
              bounds.getInt(index),
              bounds.getInt(index + 1),
              Objects.requireNonNull(avroElementType));
    }
    return decoder.decodeElement(
        value.bytes,
        bounds.getInt(index),
        bounds.getInt(index + 1),
        field.getJsonType() == JsonType.CONNECT_ARRAY ? elementSchema : null);
  }

  /** Returns the bytes that {@link #decodeElement} scans. */
  int measureElement(long subscript) {
    int index = 2 * (int) (subscript - 1);
    return hasElement(subscript) ? bounds.getInt(index + 1) - bounds.getInt(index) : 0;
  }

  private boolean hasElement(long subscript) {
    return !field.value.isNull && subscript >= 1 && subscript <= field.value.number;
  }

  void clearValues() {
    if (validator != null) {
      validator.getColumns().clearValues();
    }
  }

  private void locateJsonElements(Value value) {
    bounds.clear();
    JsonCursor elements = new JsonCursor(value.bytes, value.offset, value.getEnd(), strings);
    while (!exceedsLimit() && elements.moveToNext()) {
      addElement(elements.getValueStart(), elements.getValueEnd());
    }
  }

  private boolean exceedsLimit() {
    return bounds.size() > 2 * RecordLimits.MAX_ARRAY_LENGTH;
  }

  private static boolean hasRequiredColumn(SourceColumn array) {
    return !array.elementColumns().stream().allMatch(SourceColumn::nullable);
  }
}
