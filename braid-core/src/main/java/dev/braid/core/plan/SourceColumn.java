package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * A field of the input records.
 *
 * @param name a top-level field's exact name, or the names in {@code path} joined by dots
 * @param nullable false if a record without a value for this column is rejected
 * @param path the exact field names from the top level down; empty for a top-level field
 * @param precision the maximum number of digits of a DECIMAL
 * @param scale the number of a DECIMAL's digits that follow the point
 * @param elementColumns the columns of an ARRAY's elements. The first name in their paths stands
 *     for the element itself.
 */
public record SourceColumn(
    String name,
    ColumnType type,
    boolean nullable,
    @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> path,
    @JsonInclude(Include.NON_DEFAULT) int precision,
    @JsonInclude(Include.NON_DEFAULT) int scale,
    @JsonInclude(Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<SourceColumn> elementColumns) {

  /** Creates a column that is not an ARRAY. */
  public SourceColumn(
      String name, ColumnType type, boolean nullable, List<String> path, int precision, int scale) {
    this(name, type, nullable, path, precision, scale, List.of());
  }

  /** Creates a top-level column that is not a DECIMAL. */
  public SourceColumn(String name, ColumnType type, boolean nullable) {
    this(name, type, nullable, List.of(), 0, 0);
  }

  /** Returns the names of the enclosing fields, if any, and then the field's own. */
  public List<String> listFieldNames() {
    return path.isEmpty() ? List.of(name) : path;
  }
}
