package dev.braid.core.plan;

import java.util.List;

/**
 * A keyed aggregation of the source.
 *
 * @param filter the WHERE clause; a record belongs to the view if it is true
 * @param aggregates define the words of {@code layout} that follow the version
 */
public record ViewPlan(
    String name,
    RowLayout layout,
    Expression filter,
    List<KeyColumn> keyColumns,
    List<Aggregate> aggregates,
    List<OutputColumn> outputColumns) {
  public ViewPlan {
    keyColumns = List.copyOf(keyColumns);
    aggregates = List.copyOf(aggregates);
    outputColumns = List.copyOf(outputColumns);
  }
}
