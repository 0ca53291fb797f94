package dev.braid.sql;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.SourceColumn;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A column that an expression can name, as {@code path} or as {@code qualifier.path}.
 *
 * @param elementColumns empty unless the column is an ARRAY
 */
record ColumnBinding(
    String qualifier,
    List<String> path,
    Expression expression,
    ColumnType type,
    int scale,
    PostgresType postgresType,
    List<SourceColumn> elementColumns) {
  ColumnBinding withName(String newQualifier, List<String> newPath) {
    return new ColumnBinding(
        newQualifier, newPath, expression, type, scale, postgresType, elementColumns);
  }

  /** Replaces the first {@code nameCount} names of the path by {@code name}. */
  ColumnBinding replacePrefix(int nameCount, String name) {
    return withName(
        qualifier, Stream.concat(Stream.of(name), path.stream().skip(nameCount)).toList());
  }

  /** Returns whether {@code names} is the path of this column or of a ROW around it. */
  boolean startsWith(List<Name> names) {
    return names.size() <= path.size()
        && IntStream.range(0, names.size())
            .allMatch(level -> names.get(level).matchesText(path.get(level)));
  }

  boolean hasPath(List<Name> names) {
    return names.size() == path.size() && startsWith(names);
  }

  String formatPath() {
    return String.join(".", path);
  }

  String getFieldName() {
    return path.get(path.size() - 1);
  }
}
