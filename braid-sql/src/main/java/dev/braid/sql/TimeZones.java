package dev.braid.sql;

import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.OutputColumn;
import dev.braid.core.plan.TimeZoneTable;
import dev.braid.core.plan.ViewPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Translates AT TIME ZONE in one view. A stored view keeps the rules that it was created with. */
final class TimeZones {
  /** Stands for a zone that is not a literal, and so needs the rules of all zones. */
  private static final Expression ANY_ZONE = new Expression.NullLiteral();

  private final Map<Expression, TimeZoneTable> tablesByZone = new HashMap<>();
  private final Set<Expression> localAggregates = new HashSet<>();

  TimeZones(@Nullable ViewPlan storedView) {
    if (storedView != null) {
      storedView.listRecordExpressions().forEach(this::collectTables);
      for (OutputColumn column : storedView.outputColumns()) {
        if (column instanceof OutputColumn.Computed computed) {
          collectTables(computed.value());
        }
      }
    }
  }

  Expression convertTime(TypedExpression time, TypedExpression zone) throws JobFileException {
    // PostgreSQL converts a local time back to UTC, and here it would be shifted again.
    if (Expression.containsPart(
        time.expression(),
        part -> part instanceof Expression.AtTimeZone || localAggregates.contains(part))) {
      throw time.syntax()
          .createError(
              "AT TIME ZONE is not supported on a value that already depends on a local time");
    }
    Expression name = zone.convertTo(ColumnType.VARCHAR);
    TimeZoneTable table = tablesByZone.get(selectKey(name));
    if (table == null) {
      List<String> names = TimeZoneTable.listZoneNames();
      if (name instanceof Expression.TextLiteral literal) {
        names = names.stream().filter(literal.value()::equalsIgnoreCase).toList();
        if (names.isEmpty()) {
          throw zone.syntax()
              .createError(
                  quoteText(literal.value())
                      + " is not the name of a zone, such as 'Europe/Paris' or 'UTC'; for a fixed offset, add an INTERVAL");
        }
      }
      table = TimeZoneTable.captureZones(names);
      tablesByZone.put(selectKey(name), table);
    }
    return new Expression.AtTimeZone(time.convertTo(ColumnType.TIMESTAMP), name, table);
  }

  /**
   * Declares that {@code result}, an aggregate or a window's start, is a value of {@code argument}.
   */
  void recordSelection(Expression result, Expression argument) {
    if (Expression.containsPart(argument, Expression.AtTimeZone.class::isInstance)) {
      localAggregates.add(result);
    }
  }

  private void collectTables(Expression expression) {
    if (expression instanceof Expression.AtTimeZone zoned) {
      tablesByZone.put(selectKey(zoned.zone()), zoned.table());
    }
    expression.listOperands().forEach(this::collectTables);
  }

  private static Expression selectKey(Expression zone) {
    return zone instanceof Expression.TextLiteral ? zone : ANY_ZONE;
  }
}
