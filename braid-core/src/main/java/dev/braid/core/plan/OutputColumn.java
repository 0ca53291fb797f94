package dev.braid.core.plan;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** One field of a view's published rows. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
@JsonSubTypes({
  @JsonSubTypes.Type(value = OutputColumn.Key.class, name = "key"),
  @JsonSubTypes.Type(value = OutputColumn.Count.class, name = "count"),
  @JsonSubTypes.Type(value = OutputColumn.Sum.class, name = "sum"),
  @JsonSubTypes.Type(value = OutputColumn.Computed.class, name = "computed")
})
public sealed interface OutputColumn {
  String name();

  /** The grouping column at {@code index} in {@link ViewPlan#keyColumns}. */
  record Key(String name, int index) implements OutputColumn {}

  /** The counter at {@code word}. */
  record Count(String name, int word) implements OutputColumn {}

  /**
   * The sum at {@code word}, or {@code emptyValue} while the counter at {@code countWord} is zero.
   *
   * @param countWord counts the summed values; {@link RowLayout#VERSION} if every record has one,
   *     or if {@code emptyValue} is zero like an empty sum's words
   * @param emptyValue null for SQL's NULL
   */
  record Sum(String name, int word, int countWord, @Nullable Long emptyValue)
      implements OutputColumn {}

  /**
   * An expression over {@link Expression.RowValue}s and the expressions of the view's key columns.
   * An operation that fails in it yields NULL.
   *
   * @param scale the number of a DECIMAL's digits that follow the point
   */
  record Computed(String name, ColumnType type, int scale, Expression value)
      implements OutputColumn {}
}
