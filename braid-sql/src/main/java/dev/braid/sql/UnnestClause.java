package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/**
 * A join with {@code UNNEST(array)} in FROM, before names and types are checked.
 *
 * @param columnNames replace the names of the element's fields and of the ordinality, unless empty
 */
record UnnestClause(
    Syntax array, boolean isOuter, boolean hasOrdinality, Name alias, List<Name> columnNames) {
  /** Reads the clause, or returns null and reads nothing if the next tokens are no such join. */
  static @Nullable UnnestClause readClause(TokenCursor tokens) throws JobFileException {
    Token start = tokens.peekToken();
    boolean isCross = acceptJoin(tokens, "CROSS JOIN") || acceptJoin(tokens, ",");
    boolean isOuter =
        !isCross && (acceptJoin(tokens, "LEFT JOIN") || acceptJoin(tokens, "LEFT OUTER JOIN"));
    if (!isCross && !isOuter && !acceptJoin(tokens, "JOIN") && !acceptJoin(tokens, "INNER JOIN")) {
      return null;
    }
    tokens.expectKeyword("(");
    Syntax array = tokens.readExpression();
    if (tokens.peekKeyword().equals(",")) {
      throw tokens.createError(
          "UNNEST takes one array; add WITH ORDINALITY, and use that as the subscript of the others");
    }
    tokens.expectKeyword(")");
    boolean hasOrdinality = tokens.acceptKeywords("WITH", "ORDINALITY");
    Name alias = tokens.readTableAlias();
    List<Name> columnNames = new ArrayList<>();
    if (alias != null && tokens.acceptKeyword("(")) {
      do {
        columnNames.add(tokens.readName("a column name"));
      } while (tokens.readListSeparator());
    }
    if (!isCross && !tokens.acceptKeywords("ON", "TRUE")) {
      throw tokens.createError(
          "this join with UNNEST needs ON TRUE; put other conditions in WHERE");
    }
    return new UnnestClause(
        array,
        isOuter,
        hasOrdinality,
        alias != null ? alias : new Name("unnest", start),
        columnNames);
  }

  /** Returns the columns that the join adds to {@code scope}. */
  List<ColumnBinding> bindColumns(ColumnScope scope, ColumnBinding arrayColumn, Expression ordinal)
      throws JobFileException {
    if (scope.columns().stream().anyMatch(column -> alias.matchesText(column.qualifier()))) {
      throw new JobFileException(
          alias.position(),
          "table name " + quoteText(alias.text()) + " is used twice; choose another with AS");
    }
    List<ColumnBinding> columns = new ArrayList<>();
    for (ColumnBinding column : scope.source().bindElement(arrayColumn, ordinal)) {
      columns.add(
          column.withName(
              alias.text(), column.path().isEmpty() ? List.of(alias.text()) : column.path()));
    }
    if (!columnNames.isEmpty()) {
      renameFields(columns);
    }
    if (hasOrdinality) {
      String name =
          columnNames.isEmpty() ? "ordinality" : columnNames.get(columnNames.size() - 1).text();
      columns.add(
          new ColumnBinding(
              alias.text(),
              List.of(name),
              ordinal,
              ColumnType.BIGINT,
              0,
              PostgresType.BIGINT,
              List.of()));
    }
    return columns;
  }

  private void renameFields(List<ColumnBinding> columns) throws JobFileException {
    List<String> fieldNames =
        columns.stream().map(column -> column.path().get(0)).distinct().toList();
    int expectedCount = fieldNames.size() + (hasOrdinality ? 1 : 0);
    if (columnNames.size() != expectedCount) {
      throw new JobFileException(
          alias.position(),
          "%s names %s columns, but its UNNEST has %s"
              .formatted(quoteText(alias.text()), columnNames.size(), expectedCount));
    }
    columns.replaceAll(
        column ->
            column.replacePrefix(
                1, columnNames.get(fieldNames.indexOf(column.path().get(0))).text()));
  }

  private static boolean acceptJoin(TokenCursor tokens, String keywords) {
    return tokens.acceptKeywords((keywords + " UNNEST").split(" ", -1))
        || tokens.acceptKeywords((keywords + " LATERAL UNNEST").split(" ", -1));
  }
}
