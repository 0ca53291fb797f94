package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.SourceColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.WindowPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.sf.jsqlparser.parser.Node;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a view's expressions can refer to, as {@code column} or {@code row.field}, with
 * or without the table's name before it.
 *
 * @param window adds the columns {@code window_start} and {@code window_end}
 */
record ColumnScope(SourcePlan source, Name qualifier, @Nullable WindowPlan window) {
  private static final int MAX_LISTED_COLUMN_COUNT = 20;

  /** Returns the name if {@code syntax} is one unqualified name, and otherwise null. */
  static @Nullable Name findBareName(Syntax syntax) throws JobFileException {
    Node node = syntax.tree().getASTNode();
    boolean isBare =
        syntax.tree() instanceof Column
            && node != null
            && node.jjtGetFirstToken().equals(node.jjtGetLastToken());
    return isBare ? Name.parseName(node.jjtGetFirstToken()) : null;
  }

  /** Resolves a column reference from its tokens, so that no suffix goes unnoticed. */
  TypedExpression resolveColumn(Syntax syntax) throws JobFileException {
    List<Name> path = parsePath(syntax);
    boolean isQualified = path.size() > 1 && path.get(0).matchesText(qualifier.text());
    int index = isQualified ? findColumn(path.subList(1, path.size())) : -1;
    if (index < 0) {
      index = findColumn(path);
    }
    Name lastName = path.get(path.size() - 1);
    boolean isBound =
        path.size() == (isQualified ? 2 : 1)
            && (lastName.matchesText(WindowClause.START) || lastName.matchesText(WindowClause.END));
    if (isBound && window != null) {
      if (index >= 0) {
        throw syntax.createError(
            quoteText(lastName.text())
                + " is ambiguous: both the source and the window have that column");
      }
      return new TypedExpression(
          listWindowBounds().get(lastName.matchesText(WindowClause.START) ? 0 : 1),
          ColumnType.TIMESTAMP,
          syntax);
    }
    if (isBound && index < 0) {
      throw syntax.createError(
          quoteText(lastName.text()) + " needs a window; " + WindowClause.USAGE);
    }
    if (index < 0) {
      String columnNames =
          source.columns().stream()
              .limit(MAX_LISTED_COLUMN_COUNT)
              .map(SourceColumn::name)
              .collect(Collectors.joining(", "));
      throw syntax.createError(
          "source %s has no column %s; its columns include %s"
              .formatted(
                  source.name(),
                  quoteText(path.stream().map(Name::text).collect(Collectors.joining("."))),
                  columnNames));
    }
    SourceColumn column = source.columns().get(index);
    return new TypedExpression(
        new Expression.ColumnReference(index), column.type(), column.scale(), syntax);
  }

  /** Returns the values of {@code window_start} and {@code window_end}, if there is a window. */
  List<Expression> listWindowBounds() {
    Expression start = new Expression.WindowStart();
    return window == null
        ? List.of()
        : List.of(
            start,
            Expression.Call.of(
                Operation.ADD, start, new Expression.NumberLiteral(window.sizeMillis())));
  }

  /** Returns the index of the column with {@code path}, or -1. */
  int findColumn(List<Name> path) {
    for (int index = 0; index < source.columns().size(); index++) {
      List<String> fieldNames = source.columns().get(index).listFieldNames();
      if (fieldNames.size() == path.size()
          && IntStream.range(0, path.size())
              .allMatch(level -> path.get(level).matchesText(fieldNames.get(level)))) {
        return index;
      }
    }
    return -1;
  }

  /** Returns false only if {@code expression} has a value in every record, and cannot fail. */
  boolean isNullable(Expression expression) {
    if (expression instanceof Expression.ColumnReference column) {
      return source.columns().get(column.index()).nullable();
    }
    if (expression instanceof Expression.Coalesce coalesce) {
      return coalesce.operands().stream().allMatch(this::isNullable)
          || Expression.containsPart(coalesce, Expression.Call.class::isInstance);
    }
    return !(expression instanceof Expression.NumberLiteral
        || expression instanceof Expression.TextLiteral);
  }

  private static List<Name> parsePath(Syntax syntax) throws JobFileException {
    List<Token> tokens = syntax.listTokens();
    List<Name> path = new ArrayList<>();
    for (int index = 0; index < tokens.size(); index += 2) {
      if (index + 1 < tokens.size() && !tokens.get(index + 1).image.equals(".")) {
        throw syntax.createUnsupportedError();
      }
      path.add(Name.parseName(tokens.get(index)));
    }
    return path;
  }
}
