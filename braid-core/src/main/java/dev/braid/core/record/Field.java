package dev.braid.core.record;

import dev.braid.core.plan.SourceColumn;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A declared column's field in the current record, or an object that encloses such fields. */
final class Field {
  /** An integer with this many characters fits in 64 bits. */
  private static final int MAX_SAFE_INTEGER_LENGTH = 18;

  // The values of presence. Storing an enum would run the garbage collector's write barrier.
  private static final byte ABSENT = 0;
  private static final byte EXACT_NAME = 1;
  private static final byte INEXACT_NAME = 2;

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
  private @Nullable Field parent;
  private byte presence = ABSENT;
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
    return presence != ABSENT ? jsonType : JsonType.MISSING;
  }

  void setJsonType(JsonType type) {
    presence = EXACT_NAME;
    // Avoids the write barrier, as in Value.setText.
    if (jsonType != type) {
      jsonType = type;
    }
  }

  /** Declares that the member whose value was just stored has its name in another letter case. */
  void markInexactName() {
    presence = INEXACT_NAME;
  }

  boolean hasExactName() {
    return presence == EXACT_NAME;
  }

  void setParent(Field enclosingField) {
    parent = enclosingField;
  }

  /** Returns whether this enclosing field holds neither an object nor null. */
  boolean isMistyped() {
    JsonType type = getJsonType();
    return type != JsonType.OBJECT && type != JsonType.MISSING && type != JsonType.NULL;
  }

  /** Returns the outermost enclosing field that {@link #isMistyped}, or null. */
  @Nullable Field findMistypedAncestor() {
    Field mistyped = null;
    for (Field ancestor = parent; ancestor != null; ancestor = ancestor.parent) {
      mistyped = ancestor.isMistyped() ? ancestor : mistyped;
    }
    return mistyped;
  }

  boolean isUsed() {
    return isUsed;
  }

  /** Declares that an expression reads the column, so that validating it is not enough. */
  void markUsed() {
    isUsed = true;
  }

  /** Returns whether the scanner has left nothing to validate or to convert. */
  boolean isFinal() {
    return presence != ABSENT
        && jsonType == nativeType
        && (nativeType != JsonType.INTEGER || (!isUsed && value.length <= MAX_SAFE_INTEGER_LENGTH));
  }

  void markMissing() {
    presence = ABSENT;
  }
}
