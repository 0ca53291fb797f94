package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;

import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds an aggregate to a view's row, and returns the expression that reads its result. */
final class AggregateTranslator {
  static final Set<String> NAMES = Set.of("COUNT", "SUM", "AVG", "MIN", "MAX", "LATEST");

  private final ExpressionTranslator records;
  private final RowBuilder row;

  AggregateTranslator(ExpressionTranslator records, RowBuilder row) {
    this.records = records;
    this.row = row;
  }

  /** Returns null if {@code call} is a scalar function. */
  @Nullable TypedExpression translateAggregate(Call call) throws JobFileException {
    if (call.name().equals("COALESCE")) {
      return translateDefault(call);
    }
    if (!NAMES.contains(call.name())) {
      return null;
    }
    int argumentCount = call.name().equals("LATEST") ? 2 : 1;
    call.checkArgumentCount(argumentCount, argumentCount);
    Expression filter = records.translateCondition(call.filter());
    Syntax first = call.arguments().get(0);
    if (call.name().equals("COUNT") && first.tree().toString().equals("*")) {
      return new TypedExpression(row.addCount(Expression.TRUE, filter), BIGINT, call.syntax());
    }
    TypedExpression argument = records.translateValue(first);
    return switch (call.name()) {
      case "COUNT" ->
          new TypedExpression(row.addCount(argument.expression(), filter), BIGINT, call.syntax());
      case "SUM" -> addSum(argument.requireNumber(), filter, null, call.syntax());
      case "AVG" -> {
        TypedExpression addend = argument.requireNumber();
        Expression count = row.addCount(addend.expression(), filter);
        // With no values this divides by zero, which yields NULL in an output column.
        yield Decimals.divideDecimals(
            addSum(addend, filter, 0L, call.syntax()),
            new TypedExpression(count, BIGINT, call.syntax()),
            call.syntax());
      }
      default -> addSelection(call, argument, filter);
    };
  }

  /** Translates {@code COALESCE(SUM or COUNT, integer)}, for which a row needs fewer words. */
  private @Nullable TypedExpression translateDefault(Call coalesce) throws JobFileException {
    if (coalesce.arguments().size() != 2 || coalesce.filter() != null) {
      return null;
    }
    Call call = Call.parseCall(coalesce.arguments().get(0));
    if (call == null || !(call.name().equals("SUM") || call.name().equals("COUNT"))) {
      return null;
    }
    Long emptyValue = records.findIntegerLiteral(coalesce.arguments().get(1));
    if (emptyValue == null) {
      return null;
    }
    if (call.name().equals("COUNT")) {
      return translateAggregate(call);
    }
    call.checkArgumentCount(1, 1);
    Expression filter = records.translateCondition(call.filter());
    TypedExpression addend = records.translateValue(call.arguments().get(0)).requireNumber();
    return addend.scale() == 0 || emptyValue == 0
        ? addSum(addend, filter, emptyValue, coalesce.syntax())
        : null;
  }

  private TypedExpression addSum(
      TypedExpression addend, Expression filter, @Nullable Long emptyValue, Syntax syntax) {
    Expression sum = row.addSum(addend.expression(), filter, emptyValue);
    return new TypedExpression(sum, addend.type(), addend.scale(), syntax);
  }

  /** Adds MIN, MAX or LATEST, whose result is one of its arguments. */
  private TypedExpression addSelection(Call call, TypedExpression argument, Expression filter)
      throws JobFileException {
    Function function = Function.valueOf(call.name());
    Expression time = null;
    if (function == Function.LATEST) {
      TypedExpression order = records.translateValue(call.arguments().get(1));
      time = order.convertTo(order.type() == BIGINT ? BIGINT : ColumnType.TIMESTAMP);
    }
    if (argument.resolveType() == ColumnType.VARCHAR) {
      throw call.syntax().createError(call.name() + " of a VARCHAR is not supported");
    }
    Expression result = row.addSelection(function, argument.expression(), time, filter);
    return new TypedExpression(result, argument.resolveType(), argument.scale(), call.syntax());
  }
}
