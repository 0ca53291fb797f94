package dev.braid.core.record;

import dev.braid.core.plan.SourceColumn;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A declared column's field in the current record, or an object that encloses such fields. */
final class Field {
  /** An integer with this many characters fits in 64 bits. */
  private static final int MAX_SAFE_INTEGER_LENGTH = 18;

  /** The column, or the first one inside an enclosing object. */
  final SourceColumn column;

  final byte[] name;

  /** The declared fields of an enclosing object. */
  final @Nullable FieldIndex members;

  /**
   * The scanner stores a string's unescaped text, an integer's text, or a boolean. The decoder then
   * converts that to the column's type.
   */
  final Value value = new Value();

  /** The JSON type that always fits the column and needs no conversion, if there is one. */
  private final JsonType nativeType;

  private boolean isUsed;
  private boolean isPresent;
  private JsonType jsonType = JsonType.MISSING;

  Field(SourceColumn column) {
    this(column, column.listFieldNames().size() - 1, null);
  }

  /** Creates the field at index {@code level} of the column's path. */
  Field(SourceColumn column, int level, @Nullable FieldIndex members) {
    this.column = column;
    this.members = members;
    this.nativeType =
        switch (column.type()) {
          case VARCHAR -> JsonType.STRING;
          case BOOLEAN -> JsonType.BOOLEAN;
          case BIGINT, TIMESTAMP -> JsonType.INTEGER;
          default -> JsonType.MISSING;
        };
    this.name = column.listFieldNames().get(level).getBytes(StandardCharsets.UTF_8);
  }

  JsonType getJsonType() {
    return isPresent ? jsonType : JsonType.MISSING;
  }

  void setJsonType(JsonType type) {
    isPresent = true;
    // Avoids the write barrier, as in Value.setText.
    if (jsonType != type) {
      jsonType = type;
    }
  }

  /** Declares that an expression reads the column, so that validating it is not enough. */
  void markUsed() {
    isUsed = true;
  }

  /** Returns whether the scanner has left nothing to validate or to convert. */
  boolean isFinal() {
    return isPresent
        && jsonType == nativeType
        && (nativeType != JsonType.INTEGER || (!isUsed && value.length <= MAX_SAFE_INTEGER_LENGTH));
  }

  void markMissing() {
    isPresent = false;
  }
}
