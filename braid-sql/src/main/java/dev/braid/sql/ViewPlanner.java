package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.accumulator.RecordCopy;
import dev.braid.core.plan.Aggregate;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.Operation;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.RowLayout;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** Turns a view's query into its key, aggregates and output columns. */
final class ViewPlanner {
  /** The fields that Braid adds to published rows. */
  private static final List<String> RESERVED_NAMES = List.of("version", "complete_through", "view");

  private static final int MAX_ROW_WIDTH = 1024;
  private static final int MAX_BLOB_COUNT = 16;

  private final Query query;
  private final int languageVersion;
  private final FromPlanner.Relation relation;
  private final ColumnScope scope;
  private final ExpressionTranslator translator;

  /** Also accepts aggregates. */
  private final ExpressionTranslator outputTranslator;

  private final RowBuilder row;
  private final List<KeyColumn> keyColumns = new ArrayList<>();
  private final Set<String> outputNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  ViewPlanner(
      Query query,
      DeclaredSource source,
      Dialect dialect,
      JobParameters parameters,
      Map<String, DeclaredFunction> functions)
      throws JobFileException {
    this.query = query;
    languageVersion = dialect.languageVersion();
    FromPlanner from = new FromPlanner(source, dialect, parameters, functions);
    relation = from.planRelation(query);
    scope = relation.scope();
    row = new RowBuilder(scope);
    translator = from.createTranslator(scope, null);
    outputTranslator =
        from.createTranslator(scope, new AggregateTranslator(translator, row, functions, dialect));
  }

  /**
   * Plans a {@link DistinctOnClause}. Its row has the number of copies, the time of the last
   * confirmation, which only the owner sets, and one record. Only {@code braid run} prints it.
   */
  ViewPlan planDeduplication(String name, long retentionMillis) throws JobFileException {
    List<OutputColumn> outputColumns = new ArrayList<>();
    for (Syntax entry : query.groupBy()) {
      TypedExpression id = translator.translateValue(entry);
      if (!(id.expression() instanceof Expression.ColumnReference)
          || scope.isNullable(id.expression())) {
        throw entry.createError(
            entry.quoteText()
                + " in DISTINCT ON must be a column with NOT NULL, or all records without an id would count as copies of one");
      }
      addKeyColumn(entry, id);
      int index = keyColumns.size() - 1;
      outputColumns.add(new OutputColumn.Key(keyColumns.get(index).name(), index));
    }
    Expression record = Expression.Call.of(Operation.STORE_RECORD, new Expression.RecordValue());
    return new ViewPlan(
        name,
        new RowLayout(1, 0, 1, 0, List.of(new RecordCopy(retentionMillis))),
        relation.filter(),
        keyColumns,
        List.of(new Aggregate(Aggregate.Function.BLOB, record, Expression.TRUE, 0)),
        outputColumns,
        /* window= */ null,
        languageVersion);
  }

  /** {@code stored} is the view with this name in the job that the file updates or resumes. */
  ViewPlan planAggregation(String name, @Nullable Syntax deleteWhen, @Nullable StoredView stored)
      throws JobFileException {
    addKeyColumns();
    Expression filter = deleteWhen == null ? relation.filter() : addErasure(deleteWhen);
    List<TypedExpression> values = translateOutputs(stored);
    RowLayout layout = row.buildLayout();
    if (layout.getWidth() > MAX_ROW_WIDTH || layout.getBlobCount() > MAX_BLOB_COUNT) {
      throw new JobFileException(
          query.table().position(),
          "view %s needs %s words and %s aggregates of variable size, and the limits are %s and %s"
              .formatted(
                  name, layout.getWidth(), layout.getBlobCount(), MAX_ROW_WIDTH, MAX_BLOB_COUNT));
    }
    List<OutputColumn> outputColumns = new ArrayList<>();
    for (int index = 0; index < values.size(); index++) {
      outputColumns.add(planOutputColumn(query.items().get(index), values.get(index)));
    }
    ViewPlan plan =
        new ViewPlan(
            name,
            layout,
            filter,
            keyColumns,
            row.buildAggregates(),
            outputColumns,
            scope.window(),
            languageVersion,
            relation.unnests(),
            /* distribution= */ null);
    checkRecordExpressions(plan);
    return plan;
  }

  /** The columns after those of {@code stored} begin a generation, which may stay empty. */
  private List<TypedExpression> translateOutputs(@Nullable StoredView stored)
      throws JobFileException {
    Set<Integer> firstColumns = new HashSet<>();
    if (stored != null) {
      ViewPlan plan = stored.plan();
      plan.layout().appended().forEach(generation -> firstColumns.add(generation.firstColumn()));
      firstColumns.add(plan.outputColumns().size());
      row.setOriginalColumnCount(stored.originalColumnCount());
    }
    List<TypedExpression> values = new ArrayList<>();
    for (Query.Item item : query.items()) {
      if (firstColumns.contains(values.size())) {
        row.startGeneration(values.size());
      }
      values.add(translateOutput(item.value()));
    }
    row.removeEmptyGeneration();
    return values;
  }

  /**
   * Uses the first generation that has all aggregates of the column, or else adds all of them to
   * the last one. A new sum divided by an old count would be no average.
   */
  private TypedExpression translateOutput(Syntax output) throws JobFileException {
    for (int generation = 0; ; generation++) {
      row.selectGeneration(generation);
      TypedExpression value = outputTranslator.translateValue(output);
      if (!row.lacksAggregate() && row.lacksSumCounter()) {
        throw output.createError(
            output.quoteText()
                + " needs to know whether a SUM is NULL, but the view has stored that sum only as COALESCE(SUM(...), 0); use that form here too");
      }
      if (!row.lacksAggregate()) {
        return value;
      }
    }
  }

  /** Returns the view's filter, which an erasure passes whatever WHERE says. */
  private Expression addErasure(Syntax deleteWhen) throws JobFileException {
    if (scope.window() != null) {
      throw deleteWhen.createError(
          "a view with windows cannot have delete_when, because a record would erase only the windows of its own time; give the view a retention");
    }
    if (!relation.unnests().isEmpty()
        && keyColumns.stream().noneMatch(column -> dependsOnElement(column.value()))) {
      throw deleteWhen.createError(
          "with UNNEST, delete_when needs a GROUP BY column from the array, because a record without elements would erase nothing");
    }
    Expression condition = translator.translateCondition(deleteWhen);
    row.setErasureCondition(condition);
    if (relation.filter().equals(Expression.TRUE)) {
      return Expression.TRUE;
    }
    // The conjuncts stay separate, because UNNEST evaluates some of them once for the record.
    List<Expression> conjuncts =
        Expression.streamConjuncts(relation.filter())
            .<Expression>map(part -> new Expression.Case(List.of(condition, Expression.TRUE, part)))
            .toList();
    return conjuncts.size() == 1 ? conjuncts.get(0) : new Expression.And(conjuncts);
  }

  private static boolean dependsOnElement(Expression value) {
    return Expression.containsPart(value, Expression.Ordinal.class::isInstance);
  }

  /** The window's start is the last key column, wherever GROUP BY names it or the window's end. */
  private void addKeyColumns() throws JobFileException {
    boolean hasWindowBound = false;
    for (Syntax entry : query.groupBy()) {
      TypedExpression key = translator.translateValue(resolveGroupingEntry(entry));
      if (scope.listWindowBounds().contains(key.expression())) {
        hasWindowBound = true;
      } else {
        addKeyColumn(entry, key);
      }
    }
    if (hasWindowBound) {
      keyColumns.add(
          new KeyColumn(WindowClause.START, ColumnType.TIMESTAMP, new Expression.WindowStart(), 0));
    } else if (scope.window() != null) {
      throw query.groupBy().get(0).createError("GROUP BY must include window_start or window_end");
    }
  }

  /** A record is evaluated once for all its windows. */
  private void checkRecordExpressions(ViewPlan plan) throws JobFileException {
    for (Expression expression : plan.listRecordExpressions()) {
      if (Expression.containsPart(expression, Expression.WindowStart.class::isInstance)) {
        throw new JobFileException(
            query.table().position(),
            "window_start and window_end are allowed only as whole entries of GROUP BY, and in outputs outside aggregates");
      }
    }
  }

  private void addKeyColumn(Syntax entry, TypedExpression key) throws JobFileException {
    if (findKeyColumn(key) >= 0) {
      throw entry.createError(key.syntax().quoteText() + " is in GROUP BY twice");
    }
    String columnName = findColumnName(key);
    keyColumns.add(
        new KeyColumn(
            columnName != null ? columnName : "#" + (keyColumns.size() + 1),
            key.resolveType(),
            key.expression(),
            key.scale()));
  }

  /** Replaces a position in the select list, or an alias that is no source column, by its value. */
  private Syntax resolveGroupingEntry(Syntax entry) throws JobFileException {
    if (entry.tree() instanceof LongValue) {
      long position = translator.translateValue(entry).requireIntegerLiteral();
      if (position < 1 || position > query.items().size()) {
        throw entry.createError("GROUP BY position " + position + " is not in the select list");
      }
      return query.items().get((int) position - 1).value();
    }
    Name name = ColumnScope.findBareName(entry);
    if (name != null && scope.findColumns(List.of(name)).isEmpty()) {
      for (Query.Item item : query.items()) {
        if (item.alias() != null && item.alias().matchesText(name.text())) {
          return item.value();
        }
      }
    }
    return entry;
  }

  private OutputColumn planOutputColumn(Query.Item item, TypedExpression value)
      throws JobFileException {
    checkGrouping(value.expression(), item.value());
    String name = declareOutputName(item, findDefaultName(value));
    int index = findKeyColumn(value);
    return index >= 0 ? new OutputColumn.Key(name, index) : row.buildOutputColumn(name, value);
  }

  /** Refuses an output that the key and the aggregates do not determine. */
  private void checkGrouping(Expression expression, Syntax output) throws JobFileException {
    if (keyColumns.stream().anyMatch(column -> column.value().equals(expression))) {
      return;
    }
    if (expression instanceof Expression.ColumnReference
        || expression instanceof Expression.ArrayElement
        || expression instanceof Expression.Ordinal) {
      throw output.createError(
          scope
                  .findColumnWithValue(expression)
                  .map(column -> quoteText(column.formatPath()))
                  .orElse(output.quoteText())
              + " must be in GROUP BY or inside an aggregate");
    }
    if (expression instanceof Expression.UserCall call) {
      throw output.createError(
          "function %s is allowed only in WHERE, GROUP BY and inside an aggregate, where a failure can reject its record"
              .formatted(call.function().getDeclaration().name()));
    }
    for (Expression operand : expression.listOperands()) {
      checkGrouping(operand, output);
    }
  }

  /** An output is named after its column, or after its aggregate, which COALESCE may enclose. */
  private @Nullable String findDefaultName(TypedExpression value) throws JobFileException {
    Call call = Call.parseCall(value.syntax());
    if (call != null && call.name().equals("COALESCE")) {
      call = Call.parseCall(call.arguments().get(0));
    }
    return call != null && AggregateTranslator.isBuiltIn(call.name())
        ? call.name().toLowerCase(Locale.ROOT)
        : findColumnName(value);
  }

  private String declareOutputName(Query.Item item, @Nullable String defaultName)
      throws JobFileException {
    Name alias = item.alias();
    String name = alias != null ? alias.text() : defaultName;
    Token position = alias != null ? alias.position() : item.value().position();
    if (name == null) {
      throw new JobFileException(position, item.value().quoteText() + " needs a name; add AS name");
    }
    boolean isReserved = RESERVED_NAMES.stream().anyMatch(name::equalsIgnoreCase);
    if (isReserved || !outputNames.add(name)) {
      throw new JobFileException(
          position,
          "output column name %s is %s; choose another with AS"
              .formatted(quoteText(name), isReserved ? "reserved" : "used twice"));
    }
    return name;
  }

  /** A CAST can change the type or the scale of an expression and nothing else. */
  private int findKeyColumn(TypedExpression value) {
    for (int index = 0; index < keyColumns.size(); index++) {
      KeyColumn column = keyColumns.get(index);
      if (column.value().equals(value.expression())
          && column.type() == value.resolveType()
          && column.scale() == value.scale()) {
        return index;
      }
    }
    return -1;
  }

  private @Nullable String findColumnName(TypedExpression typedValue) throws JobFileException {
    Expression value = typedValue.expression();
    if (scope.listWindowBounds().contains(value)) {
      return value instanceof Expression.WindowStart ? WindowClause.START : WindowClause.END;
    }
    return scope.findColumns(ColumnScope.findPath(typedValue.syntax())).stream()
        .findFirst()
        .or(() -> scope.findColumnWithValue(value))
        .map(ColumnBinding::getFieldName)
        .orElse(null);
  }
}
