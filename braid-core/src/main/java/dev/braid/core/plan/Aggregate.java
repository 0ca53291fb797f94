package dev.braid.core.plan;

/**
 * A part of a view's row, which covers the records for which {@code filter} is true and {@code
 * argument} is not NULL. {@code COUNT(*)} has a constant argument.
 *
 * @param word the index of the aggregate's first word in the {@link RowLayout}
 */
public record Aggregate(Function function, Expression argument, Expression filter, int word) {
  /** How the arguments are accumulated. */
  public enum Function {
    COUNT,
    SUM
  }
}
