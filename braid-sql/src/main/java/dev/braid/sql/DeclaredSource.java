package dev.braid.sql;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** A source with what only the compiler needs of its declaration, and its plain views so far. */
record DeclaredSource(
    SourcePlan plan,
    Map<SourceColumn, PostgresType> postgresTypes,
    List<Query.Item> computedColumns,
    List<PlainView> plainViews) {
  DeclaredSource addPlainView(PlainView view) {
    return new DeclaredSource(
        plan,
        postgresTypes,
        computedColumns,
        Stream.concat(plainViews.stream(), Stream.of(view)).toList());
  }

  /** Returns the source's columns under the table name {@code qualifier}. */
  List<ColumnBinding> bindColumns(String qualifier) {
    List<ColumnBinding> bindings = new ArrayList<>();
    for (SourceColumn column : plan.columns()) {
      bindings.add(
          bindColumn(
              qualifier,
              column.listFieldNames(),
              new Expression.ColumnReference(bindings.size()),
              column));
    }
    return bindings;
  }

  /** Returns the columns of one element. The path of an element that is no ROW is empty. */
  List<ColumnBinding> bindElement(ColumnBinding array, Expression subscript) {
    List<ColumnBinding> bindings = new ArrayList<>();
    for (SourceColumn column : array.elementColumns()) {
      List<String> names = column.listFieldNames();
      bindings.add(
          bindColumn(
              array.qualifier(),
              names.subList(1, names.size()),
              new Expression.ArrayElement(array.expression(), subscript, bindings.size()),
              column));
    }
    return bindings;
  }

  private ColumnBinding bindColumn(
      String qualifier, List<String> path, Expression expression, SourceColumn column) {
    return new ColumnBinding(
        qualifier,
        path,
        expression,
        column.type(),
        column.scale(),
        postgresTypes.getOrDefault(column, PostgresType.BIGINT),
        column.elementColumns());
  }
}
