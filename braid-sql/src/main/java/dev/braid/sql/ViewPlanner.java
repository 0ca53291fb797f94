package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.KeyColumn;
import dev.braid.core.plan.SourcePlan;
import dev.braid.core.plan.ViewPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import net.sf.jsqlparser.expression.LongValue;
import net.sf.jsqlparser.parser.Token;
import org.jspecify.annotations.Nullable;

/** Turns a view's query into its key, aggregates and output columns. */
final class ViewPlanner {
  /** The fields that Braid adds to published rows. */
  private static final List<String> RESERVED_NAMES = List.of("version", "complete_through", "view");

  private final Query query;
  private final ColumnScope scope;
  private final ExpressionTranslator translator;
  private final RowBuilder row;
  private final List<KeyColumn> keyColumns = new ArrayList<>();
  private final Set<String> outputNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);

  private ViewPlanner(Query query, SourcePlan source, JobParameters parameters) {
    this.query = query;
    scope = new ColumnScope(source, query.qualifier());
    translator = new ExpressionTranslator(scope, parameters);
    row = new RowBuilder(scope);
  }

  static ViewPlan planView(String name, Query query, SourcePlan source, JobParameters parameters)
      throws JobFileException {
    if (!query.table().matchesText(source.name())) {
      throw new JobFileException(
          query.table().position(),
          "a view selects from the source %s, but found %s"
              .formatted(source.name(), quoteText(query.table().text())));
    }
    return new ViewPlanner(query, source, parameters).buildPlan(name);
  }

  private ViewPlan buildPlan(String name) throws JobFileException {
    Expression filter = translator.translateCondition(query.where());
    for (Syntax entry : query.groupBy()) {
      addKeyColumn(entry);
    }
    for (Query.Item item : query.items()) {
      addOutputColumn(item);
    }
    return new ViewPlan(
        name,
        row.buildLayout(),
        filter,
        keyColumns,
        row.buildAggregates(),
        row.buildOutputColumns());
  }

  private void addKeyColumn(Syntax entry) throws JobFileException {
    TypedExpression key = translator.translateValue(resolveGroupingEntry(entry));
    if (findKeyColumn(key.expression()) >= 0) {
      throw entry.createError(key.syntax().quoteText() + " is in GROUP BY twice");
    }
    String columnName = findColumnName(key.expression());
    keyColumns.add(
        new KeyColumn(
            columnName != null ? columnName : "#" + (keyColumns.size() + 1),
            TypedExpression.findCommonType(List.of(key)),
            key.expression()));
  }

  /** Replaces a position in the select list, or an alias that is no source column, by its value. */
  private Syntax resolveGroupingEntry(Syntax entry) throws JobFileException {
    if (entry.tree() instanceof LongValue) {
      long position = translateInteger(entry);
      if (position < 1 || position > query.items().size()) {
        throw entry.createError("GROUP BY position " + position + " is not in the select list");
      }
      return query.items().get((int) position - 1).value();
    }
    Name name = ColumnScope.findBareName(entry);
    if (name != null && scope.findColumn(name) < 0) {
      for (Query.Item item : query.items()) {
        if (item.alias() != null && item.alias().matchesText(name.text())) {
          return item.value();
        }
      }
    }
    return entry;
  }

  private void addOutputColumn(Query.Item item) throws JobFileException {
    Call call = Call.parseCall(item.value());
    if (call != null && call.isAggregate()) {
      addAggregate(item, call, null);
      return;
    }
    if (call != null && call.arguments().size() == 2 && call.filter() == null) {
      Call aggregate = Call.parseCall(call.arguments().get(0));
      if (aggregate != null && aggregate.isAggregate()) {
        addAggregate(item, aggregate, translateInteger(call.arguments().get(1)));
        return;
      }
    }
    Expression value = translator.translateValue(item.value()).expression();
    int index = findKeyColumn(value);
    if (index < 0) {
      throw item.value()
          .createError(item.value().quoteText() + " must be in GROUP BY or inside an aggregate");
    }
    row.addKey(declareOutputName(item, findColumnName(value)), index);
  }

  private void addAggregate(Query.Item item, Call call, @Nullable Long emptyValue)
      throws JobFileException {
    if (call.arguments().size() != 1) {
      throw item.value().createError(call.name() + " takes one argument");
    }
    Syntax argument = call.arguments().get(0);
    Expression filter = translator.translateCondition(call.filter());
    String name = declareOutputName(item, call.name().toLowerCase(Locale.ROOT));
    if (call.name().equals("SUM")) {
      Expression addend = translator.translateValue(argument).convertTo(ColumnType.BIGINT);
      row.addSum(name, addend, filter, emptyValue);
    } else if (argument.tree().toString().equals("*")) {
      row.addCount(name, Expression.TRUE, filter);
    } else {
      row.addCount(name, translator.translateValue(argument).expression(), filter);
    }
  }

  private long translateInteger(Syntax syntax) throws JobFileException {
    if (translator.translateValue(syntax).convertTo(ColumnType.BIGINT)
        instanceof Expression.NumberLiteral literal) {
      return literal.value();
    }
    throw syntax.createError("expected an integer literal, but found " + syntax.quoteText());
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

  private int findKeyColumn(Expression value) {
    return keyColumns.stream().map(KeyColumn::value).toList().indexOf(value);
  }

  private @Nullable String findColumnName(Expression value) {
    return value instanceof Expression.ColumnReference column
        ? scope.source().columns().get(column.index()).name()
        : null;
  }
}
