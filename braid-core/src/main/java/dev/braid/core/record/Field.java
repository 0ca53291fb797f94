package dev.braid.core.record;

import dev.braid.core.plan.SourceColumn;
import java.nio.charset.StandardCharsets;

/** A declared column's field in the current record. */
final class Field {
  final SourceColumn column;
  final byte[] name;

  /**
   * The scanner stores a string's unescaped text, an integer's text, or a boolean. The decoder then
   * converts that to the column's type.
   */
  final Value value = new Value();

  private boolean isPresent;
  private JsonType jsonType = JsonType.MISSING;

  Field(SourceColumn column) {
    this.column = column;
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

  void markMissing() {
    isPresent = false;
  }
}
