package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.Expression;
import dev.braid.core.plan.UnnestPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Resolves the FROM and WHERE clauses of one materialized view. */
final class FromPlanner {
  private static final int MAX_UNNEST_COUNT = 8;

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
      scope = scope.withWindow(query.window().buildPlan(createTranslator(scope, null), parameters));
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
    return new Relation(
        scope, unnests, createTranslator(scope, null).translateCondition(query.where()));
  }

  private Relation planTable(Name table, String qualifier) throws JobFileException {
    String sourceName = source.plan().name();
    if (!table.matchesText(sourceName)) {
      throw new JobFileException(
          table.position(),
          "a view selects from the source %s, but found %s"
              .formatted(sourceName, quoteText(table.text())));
    }
    return new Relation(
        new ColumnScope(source, "source " + sourceName, source.bindColumns(qualifier), null),
        List.of(),
        Expression.TRUE);
  }
}
