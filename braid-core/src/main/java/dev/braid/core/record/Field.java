package dev.braid.core.record;

import dev.braid.core.plan.SourceColumn;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** A declared column's field in the current record, or an object that encloses such fields. */
@SuppressWarnings("EnumOrdinal") // No ordinal leaves this class or is stored.
final class Field {
  /** An integer with this many characters fits in 64 bits. */
  static final int MAX_SAFE_INTEGER_LENGTH = 18;

  private static final JsonType[] JSON_TYPES = JsonType.values();
  private static final int MISSING = JsonType.MISSING.ordinal();
  private static final int INTEGER = JsonType.INTEGER.ordinal();
  private static final int INEXACT_NAME_BIT = 1 << 8;
  private static final int NO_TYPE = -1;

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

  final EpochReader epochReader = new EpochReader();

  /**
   * The ordinal of the JSON type that fits the column without a conversion, or NO_TYPE. An integer
   * needs none while the column is unused.
   */
  private int nativeType;

  private boolean isUsed;
  private @Nullable Field parent;

  /** The ordinal of a {@link JsonType}, plus a flag. An enum would cost a write barrier. */
  private int state = MISSING;

  Field(SourceColumn column) {
    this(column, column.listFieldNames().size() - 1, null);
  }

  /** Creates the field at index {@code level} of the column's path. */
  Field(SourceColumn column, int level, @Nullable FieldIndex members) {
    this.column = column;
    this.members = members;
    this.nativeType =
        switch (column.type()) {
          case VARCHAR -> JsonType.STRING.ordinal();
          case BOOLEAN -> JsonType.BOOLEAN.ordinal();
          case BIGINT, TIMESTAMP -> INTEGER;
          default -> NO_TYPE;
        };
    this.name = column.listFieldNames().get(level).getBytes(StandardCharsets.UTF_8);
  }

  JsonType getJsonType() {
    return JSON_TYPES[state & ~INEXACT_NAME_BIT];
  }

  void setJsonType(JsonType type) {
    state = type.ordinal();
  }

  /** Declares that the member whose value was just stored has its name in another letter case. */
  void markInexactName() {
    state |= INEXACT_NAME_BIT;
  }

  boolean hasExactName() {
    return state != MISSING && (state & INEXACT_NAME_BIT) == 0;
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
    nativeType = nativeType == INTEGER ? NO_TYPE : nativeType;
  }

  /** Returns whether the scanner has left nothing to validate or to convert. */
  boolean isFinal() {
    return (state & ~INEXACT_NAME_BIT) == nativeType
        && (nativeType != INTEGER || value.length <= MAX_SAFE_INTEGER_LENGTH);
  }

  boolean isMissing() {
    return state == MISSING;
  }

  void markMissing() {
    state = MISSING;
  }
}
