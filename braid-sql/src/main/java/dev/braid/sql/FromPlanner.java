package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.UnnestPlan;
import dev.braid.core.plan.WindowPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.AllColumns;
import org.jspecify.annotations.Nullable;

/** Resolves the FROM and WHERE clauses of one materialized view. */
final class FromPlanner {
  private static final int MAX_UNNEST_COUNT = 8;
  private static final int MAX_PLAIN_VIEW_COLUMN_COUNT = 2048;

  /** The rows that a query reads: those that {@code unnests} produce and {@code filter} accepts. */
  record Relation(ColumnScope scope, List<UnnestPlan> unnests, Expression filter) {}

  private final DeclaredSource source;
  private final Dialect dialect;
  private final JobParameters parameters;
  private final Map<String, DeclaredFunction> functions;
  private final RepetitionBudget repetitions = new RepetitionBudget();

  FromPlanner(
      DeclaredSource source,
      Dialect dialect,
      JobParameters parameters,
      Map<String, DeclaredFunction> functions) {
    this.source = source;
    this.dialect = dialect;
    this.parameters = parameters;
    this.functions = functions;
  }

  /** The translator accepts aggregates only if {@code aggregates} is not null. */
  ExpressionTranslator createTranslator(
      ColumnScope scope, @Nullable AggregateTranslator aggregates) {
    return new ExpressionTranslator(scope, dialect, parameters, functions, repetitions, aggregates);
  }

  Relation planRelation(Query query) throws JobFileException {
    Relation table = planTable(query.table(), query.qualifier().text());
    ColumnScope scope = table.scope;
    if (query.window() != null) {
      WindowPlan window = query.window().buildPlan(createTranslator(scope, null), parameters);
      if (window.retentionMillis() > 0
          && Expression.containsPart(window.time(), Expression.Ordinal.class::isInstance)) {
        throw query
            .window()
            .time()
            .createError(
                "with a retention, the window's time must belong to the record, and not to an element of UNNEST");
      }
      // Expiry compares event times with each other and with the wall clock (R13).
      if (window.retentionMillis() > 0
          && Expression.containsPart(window.time(), Expression.AtTimeZone.class::isInstance)) {
        throw query
            .window()
            .time()
            .createError("with a retention, the window's time cannot be a local time");
      }
      if (dialect.refusesConversionOfLocalWindows()) {
        dialect.timeZones().recordSelection(new Expression.WindowStart(), window.time());
      }
      scope = scope.withWindow(window, dialect.languageVersion());
    }
    List<UnnestPlan> unnests = new ArrayList<>(table.unnests);
    for (UnnestClause unnest : query.unnests()) {
      if (unnests.size() == MAX_UNNEST_COUNT) {
        throw unnest
            .array()
            .createError("a view has at most " + MAX_UNNEST_COUNT + " joins with UNNEST");
      }
      ColumnBinding array = createTranslator(scope, null).resolveArray(unnest.array());
      scope =
          scope.addColumns(
              unnest.bindColumns(scope, array, new Expression.Ordinal(unnests.size())));
      unnests.add(new UnnestPlan(array.expression(), unnest.isOuter()));
    }
    Expression filter = createTranslator(scope, null).translateCondition(query.where());
    if (!table.filter.equals(Expression.TRUE)) {
      filter = filter.equals(Expression.TRUE) ? table.filter : combineFilters(table.filter, filter);
    }
    return new Relation(scope, unnests, filter);
  }

  Relation planPlainView(PlainView view, String qualifier) throws JobFileException {
    Relation input = planRelation(view.query());
    List<ColumnBinding> columns = new ArrayList<>();
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Query.Item item : view.query().items()) {
      List<ColumnBinding> itemColumns = bindItem(item, input.scope);
      for (String name :
          itemColumns.stream().map(column -> column.path().get(0)).distinct().toList()) {
        if (!names.add(name)) {
          throw item.value()
              .createError(
                  "column name " + quoteText(name) + " is used twice; choose another with AS");
        }
      }
      itemColumns.forEach(column -> columns.add(column.withName(qualifier, column.path())));
      if (columns.size() > MAX_PLAIN_VIEW_COLUMN_COUNT) {
        throw item.value()
            .createError("a plain view has at most " + MAX_PLAIN_VIEW_COLUMN_COUNT + " columns");
      }
    }
    return new Relation(
        new ColumnScope(source, "view " + view.name(), columns, null, List.of()),
        input.unnests,
        input.filter);
  }

  /** A row that the inner filter excludes, also by NULL, cannot fail in the outer one. */
  private static Expression combineFilters(Expression inner, Expression outer) {
    List<Expression> conditions = new ArrayList<>();
    Expression.streamConjuncts(inner)
        .forEach(
            condition ->
                conditions.add(new Expression.Coalesce(List.of(condition, Expression.FALSE))));
    conditions.add(outer);
    return new Expression.And(conditions);
  }

  private Relation planTable(Name table, String qualifier) throws JobFileException {
    for (PlainView view : source.plainViews()) {
      if (table.matchesText(view.name())) {
        return planPlainView(view, qualifier);
      }
    }
    String sourceName = source.plan().name();
    if (!table.matchesText(sourceName)) {
      throw new JobFileException(
          table.position(),
          "a view selects from the source %s or from an earlier plain view, but found %s"
              .formatted(sourceName, quoteText(table.text())));
    }
    ColumnScope storedScope =
        new ColumnScope(
            source, "source " + sourceName, source.bindColumns(qualifier), null, List.of());
    List<ColumnBinding> computedColumns = new ArrayList<>();
    for (Query.Item item : source.computedColumns()) {
      ColumnBinding column = bindExpression(item, storedScope);
      computedColumns.add(column.withName(qualifier, column.path()));
    }
    return new Relation(storedScope.addColumns(computedColumns), List.of(), Expression.TRUE);
  }

  /** Returns several columns for {@code *} and for a ROW. */
  private List<ColumnBinding> bindItem(Query.Item item, ColumnScope scope) throws JobFileException {
    Name alias = item.alias();
    if (item.value().tree() instanceof AllColumns && alias == null) {
      String text = item.value().tree().toString();
      List<ColumnBinding> columns =
          scope.columns().stream()
              .filter(
                  column -> text.equals("*") || text.equalsIgnoreCase(column.qualifier() + ".*"))
              .toList();
      if (columns.isEmpty()) {
        throw item.value().createUnsupportedError();
      }
      return columns;
    }
    List<ColumnBinding> fields = scope.findRowFields(ColumnScope.findPath(item.value()));
    return fields.isEmpty()
        ? List.of(bindExpression(item, scope))
        : fields.stream()
            .map(field -> alias == null ? field : field.replacePrefix(1, alias.text()))
            .toList();
  }

  private ColumnBinding bindExpression(Query.Item item, ColumnScope scope) throws JobFileException {
    Syntax syntax = item.value();
    List<Name> path = ColumnScope.findPath(syntax);
    Name alias = item.alias();
    if (alias == null && path.isEmpty()) {
      throw syntax.createError(syntax.quoteText() + " needs a name; add AS name");
    }
    List<String> name = List.of((alias != null ? alias : path.get(path.size() - 1)).text());
    ExpressionTranslator translator = createTranslator(scope, null);
    if (syntax.tree() instanceof Column) {
      return translator.resolveColumn(syntax).withName("", name);
    }
    TypedExpression value = translator.translateValue(syntax);
    return new ColumnBinding(
        "",
        name,
        value.expression(),
        value.resolveType(),
        value.scale(),
        value.postgresType(),
        List.of());
  }
}
