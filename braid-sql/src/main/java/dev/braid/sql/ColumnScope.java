package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.WindowPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.sf.jsqlparser.parser.Token;
import net.sf.jsqlparser.schema.Column;
import org.jspecify.annotations.Nullable;

/**
 * The columns that a view's expressions can refer to, as {@code name} or {@code row.field}, with or
 * without the table's name before it.
 *
 * @param description names the table in a message
 * @param window adds the columns {@code window_start} and {@code window_end}
 * @param windowBounds the values of those two columns, or none without a window
 */
record ColumnScope(
    DeclaredSource source,
    String description,
    List<ColumnBinding> columns,
    @Nullable WindowPlan window,
    List<Expression> windowBounds) {
  private static final int MAX_LISTED_COLUMN_COUNT = 20;

  /** Returns the name if {@code syntax} is one unqualified name, and otherwise null. */
  static @Nullable Name findBareName(Syntax syntax) throws JobFileException {
    List<Name> path = findPath(syntax);
    return path.size() == 1 ? path.get(0) : null;
  }

  /** Returns the names of a reference without subscripts, and none for any other expression. */
  static List<Name> findPath(Syntax syntax) throws JobFileException {
    if (!(syntax.tree() instanceof Column) || syntax.position() instanceof SubscriptedName) {
      return List.of();
    }
    // Reading the tokens ensures that no suffix goes unnoticed.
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

  ColumnScope addColumns(List<ColumnBinding> addedColumns) {
    return new ColumnScope(
        source,
        description,
        Stream.concat(columns.stream(), addedColumns.stream()).toList(),
        window,
        windowBounds);
  }

  ColumnScope withWindow(WindowPlan newWindow, int languageVersion) {
    return new ColumnScope(
        source,
        description,
        columns,
        newWindow,
        List.of(new Expression.WindowStart(), newWindow.createEndExpression(languageVersion)));
  }

  /** Resolves a column reference, whose subscripts {@code translator} translates. */
  ColumnBinding resolveColumn(Syntax syntax, ExpressionTranslator translator)
      throws JobFileException {
    if (!(syntax.position() instanceof SubscriptedName reference)) {
      return resolvePath(findPath(syntax), syntax);
    }
    if (syntax.listTokens().size() > 1) {
      throw syntax.createUnsupportedError();
    }
    List<SubscriptedName.Segment> segments = reference.parseSegments(syntax);
    ColumnBinding column = resolvePath(segments.get(0).names(), syntax);
    for (int index = 1; index < segments.size(); index++) {
      if (column.type() != ColumnType.ARRAY) {
        throw syntax.createError(
            "a subscript needs an ARRAY, but in %s it follows a %s"
                .formatted(syntax.quoteText(), column.type()));
      }
      Syntax subscript = Objects.requireNonNull(segments.get(index - 1).subscript());
      List<ColumnBinding> fields =
          source.bindElement(
              column, translator.translateValue(subscript).convertTo(ColumnType.BIGINT));
      List<Name> names = segments.get(index).names();
      column =
          fields.stream()
              .filter(field -> field.hasPath(names))
              .findFirst()
              .orElseThrow(() -> createFieldError(syntax, fields));
    }
    return column;
  }

  /** Returns the values of {@code window_start} and {@code window_end}, if there is a window. */
  List<Expression> listWindowBounds() {
    return windowBounds;
  }

  /**
   * Returns the columns that {@code path} can name. A table's name takes precedence over a ROW's.
   */
  List<ColumnBinding> findColumns(List<Name> path) {
    List<ColumnBinding> qualified =
        columns.stream()
            .filter(
                column ->
                    path.size() > 1
                        && path.get(0).matchesText(column.qualifier())
                        && column.hasPath(path.subList(1, path.size())))
            .toList();
    return qualified.isEmpty()
        ? columns.stream().filter(column -> column.hasPath(path)).toList()
        : qualified;
  }

  /** Returns the columns inside the ROW {@code path}, with paths that start at that ROW. */
  List<ColumnBinding> findRowFields(List<Name> path) {
    List<ColumnBinding> fields = new ArrayList<>();
    if (path.isEmpty() || !findColumns(path).isEmpty()) {
      return fields;
    }
    for (ColumnBinding column : columns) {
      boolean isQualified = path.size() > 1 && path.get(0).matchesText(column.qualifier());
      List<Name> names = path.subList(isQualified ? 1 : 0, path.size());
      if (column.startsWith(names)) {
        fields.add(column.replacePrefix(names.size(), column.path().get(names.size() - 1)));
      }
    }
    return fields;
  }

  /** Returns the first column whose value is {@code expression}. */
  Optional<ColumnBinding> findColumnWithValue(Expression expression) {
    return columns.stream().filter(column -> column.expression().equals(expression)).findFirst();
  }

  /** Returns false only if {@code expression} has a value in every record, and cannot fail. */
  boolean isNullable(Expression expression) {
    if (expression instanceof Expression.ColumnReference column) {
      return source.plan().columns().get(column.index()).nullable();
    }
    if (expression instanceof Expression.Coalesce coalesce) {
      return coalesce.operands().stream().allMatch(this::isNullable)
          || Expression.containsPart(
              coalesce,
              part ->
                  part instanceof Expression.Call
                      || part instanceof Expression.ArrayElement
                      || part instanceof Expression.AtTimeZone);
    }
    return !(expression instanceof Expression.NumberLiteral
        || expression instanceof Expression.TextLiteral);
  }

  private ColumnBinding resolvePath(List<Name> path, Syntax syntax) throws JobFileException {
    List<ColumnBinding> matches = findColumns(path);
    String quotedPath = quoteText(path.stream().map(Name::text).collect(Collectors.joining(".")));
    Name lastName = path.get(path.size() - 1);
    String tableName = columns.get(0).qualifier();
    boolean isQualified = path.size() > 1 && path.get(0).matchesText(tableName);
    boolean isStart = lastName.matchesText(WindowClause.START);
    boolean isBound =
        path.size() == (isQualified ? 2 : 1) && (isStart || lastName.matchesText(WindowClause.END));
    if (isBound && window != null) {
      if (!matches.isEmpty()) {
        throw syntax.createError(
            quoteText(lastName.text())
                + " is ambiguous: both the source and the window have that column");
      }
      return new ColumnBinding(
          tableName,
          List.of(lastName.text()),
          listWindowBounds().get(isStart ? 0 : 1),
          ColumnType.TIMESTAMP,
          0,
          PostgresType.BIGINT,
          List.of());
    }
    if (isBound && matches.isEmpty()) {
      throw syntax.createError(
          quoteText(lastName.text()) + " needs a window; " + WindowClause.USAGE);
    }
    if (matches.isEmpty()) {
      throw syntax.createError(
          "%s has no column %s; its columns include %s"
              .formatted(description, quotedPath, formatNames(columns, tableName)));
    }
    if (matches.size() > 1) {
      throw syntax.createError(
          "%s is ambiguous; write one of %s".formatted(quotedPath, formatNames(matches, "")));
    }
    return matches.get(0);
  }

  private static JobFileException createFieldError(Syntax reference, List<ColumnBinding> fields) {
    String text = reference.quoteText();
    return reference.createError(
        fields.get(0).path().isEmpty()
            ? "%s names a field, but the elements are of type %s"
                .formatted(text, fields.get(0).type())
            : "%s must name a field of the element, such as %s"
                .formatted(text, formatNames(fields, fields.get(0).qualifier())));
  }

  private static String formatNames(List<ColumnBinding> columns, String omittedQualifier) {
    return columns.stream()
        .limit(MAX_LISTED_COLUMN_COUNT)
        .map(
            column ->
                (column.qualifier().equals(omittedQualifier) ? "" : column.qualifier() + ".")
                    + column.formatPath())
        .collect(Collectors.joining(", "));
  }
}
