package dev.braid.core.record;

import dev.braid.core.plan.SourceColumn;
import java.nio.charset.StandardCharsets;

/** A declared column's field in the current record. */
final class Field {
  /** An integer with this many characters fits in 64 bits. */
  private static final int MAX_SAFE_INTEGER_LENGTH = 18;

  final SourceColumn column;
  final byte[] name;

  /**
   * The scanner stores a string's unescaped text, an integer's text, or a boolean. The decoder then
   * converts that to the column's type.
   */
  final Value value = new Value();

  /** The JSON type that always fits the column and needs no conversion. */
  private final JsonType nativeType;

  private boolean isUsed;
  private boolean isPresent;
  private JsonType jsonType = JsonType.MISSING;

  Field(SourceColumn column) {
    this.column = column;
    this.nativeType =
        switch (column.type()) {
          case VARCHAR -> JsonType.STRING;
          case BOOLEAN -> JsonType.BOOLEAN;
          default -> JsonType.INTEGER;
        };
    this.name = column.name().getBytes(StandardCharsets.UTF_8);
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
