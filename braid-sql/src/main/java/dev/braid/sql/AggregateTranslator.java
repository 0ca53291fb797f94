package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.VARCHAR;

import dev.braid.core.accumulator.Accumulator;
import dev.braid.core.accumulator.DistinctSketch;
import dev.braid.core.accumulator.PercentileSketch;
import dev.braid.core.accumulator.TextSelection;
import dev.braid.core.accumulator.UserAccumulator;
import dev.braid.core.plan.Aggregate.Function;
import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Adds an aggregate to a view's row, and returns the expression that reads its result. */
final class AggregateTranslator {
  static final Set<String> NAMES =
      Set.of("COUNT", "SUM", "AVG", "MIN", "MAX", "LATEST", "APPROX_COUNT_DISTINCT");

  /** A job can declare a function with one of these names, which then takes precedence. */
  private static final Set<String> UNRESERVED_NAMES =
      Set.of("MAX_BY", "MIN_BY", "APPROX_PERCENTILE");

  private static final Set<String> BINARY_NAMES =
      Set.of("LATEST", "MAX_BY", "MIN_BY", "APPROX_PERCENTILE");

  private final ExpressionTranslator records;
  private final RowBuilder row;
  private final Map<String, DeclaredFunction> functions;
  private final Dialect dialect;

  AggregateTranslator(
      ExpressionTranslator records,
      RowBuilder row,
      Map<String, DeclaredFunction> functions,
      Dialect dialect) {
    this.dialect = dialect;
    this.functions = functions;
    this.records = records;
    this.row = row;
  }

  static boolean isBuiltIn(String name) {
    return NAMES.contains(name) || UNRESERVED_NAMES.contains(name);
  }

  /** Returns null if {@code call} is a scalar function. */
  @Nullable TypedExpression translateAggregate(Call call) throws JobFileException {
    if (call.name().equals("COALESCE")) {
      return translateDefault(call);
    }
    DeclaredFunction declared = functions.get(call.name());
    if (declared != null && declared.isAggregate()) {
      TypedExpression blob =
          declared.translateCall(call, records.translateValues(call.arguments()));
      Expression result =
          row.addBlob(
              new UserAccumulator(declared.reference()),
              blob.expression(),
              records.translateCondition(call.filter()),
              blob.resolveType());
      return new TypedExpression(result, blob.type(), blob.scale(), call.syntax());
    }
    if (declared != null || !isBuiltIn(call.name())) {
      return null;
    }
    int argumentCount = BINARY_NAMES.contains(call.name()) ? 2 : 1;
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
      case "APPROX_COUNT_DISTINCT" -> addDistinctCount(argument, filter, call.syntax());
      case "APPROX_PERCENTILE" -> addPercentile(call, argument.requireNumber(), filter);
      case "MIN", "MAX" ->
          addSelection(Function.valueOf(call.name()), argument, null, filter, call);
      default -> addSelection(Function.LATEST, argument, translateOrder(call), filter, call);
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
    return new TypedExpression(sum, addend.type(), addend.scale(), syntax)
        .withPostgresType(addend.postgresType().getSumType());
  }

  private TypedExpression addDistinctCount(
      TypedExpression argument, Expression filter, Syntax syntax) {
    Operation operation =
        argument.resolveType() == VARCHAR ? Operation.SKETCH_TEXT : Operation.SKETCH_NUMBER;
    Expression estimate =
        row.addBlob(
            new DistinctSketch(dialect.hasMonotonicDistinctCounts()),
            Expression.Call.of(operation, argument.expression()),
            filter,
            BIGINT);
    return new TypedExpression(
        new Expression.Coalesce(List.of(estimate, new Expression.NumberLiteral(0))),
        BIGINT,
        syntax);
  }

  private TypedExpression addPercentile(Call call, TypedExpression number, Expression filter)
      throws JobFileException {
    TypedExpression fraction = records.translateValue(call.arguments().get(1)).requireNumber();
    if (!(fraction.expression() instanceof Expression.NumberLiteral unscaled)
        || unscaled.value() < 0
        || BigDecimal.valueOf(unscaled.value(), fraction.scale()).compareTo(BigDecimal.ONE) > 0) {
      throw fraction
          .syntax()
          .createError(
              "expected a literal fraction from 0 to 1, but found "
                  + fraction.syntax().quoteText());
    }
    Expression result =
        row.addBlob(
            new PercentileSketch(unscaled.value(), fraction.scale()),
            Expression.Call.of(Operation.SKETCH_PERCENTILE, number.expression()),
            filter,
            BIGINT);
    return new TypedExpression(result, number.type(), number.scale(), call.syntax());
  }

  /** Returns the number whose maximum selects the result of LATEST, MAX_BY or MIN_BY. */
  private Expression translateOrder(Call call) throws JobFileException {
    TypedExpression order = records.translateValue(call.arguments().get(1));
    Expression number =
        order.type() == BIGINT || order.type() == ColumnType.DECIMAL
            ? order.expression()
            : order.convertTo(ColumnType.TIMESTAMP);
    // Unlike the negation, the complement of every 64-bit number fits 64 bits.
    return call.name().equals("MIN_BY")
        ? Expression.Call.of(Operation.SUBTRACT, new Expression.NumberLiteral(-1), number)
        : number;
  }

  /** Adds MIN, MAX or LATEST, whose result is one of its arguments. */
  private TypedExpression addSelection(
      Function function,
      TypedExpression argument,
      @Nullable Expression time,
      Expression filter,
      Call call) {
    if (argument.resolveType() == VARCHAR) {
      Expression blob =
          time == null
              ? Expression.Call.of(Operation.STORE_TEXT, argument.expression())
              : Expression.Call.of(Operation.STORE_TIMED_TEXT, argument.expression(), time);
      Accumulator selection = new TextSelection(TextSelection.Order.valueOf(function.name()));
      return new TypedExpression(
          row.addBlob(selection, blob, filter, VARCHAR), VARCHAR, call.syntax());
    }
    Expression result = row.addSelection(function, argument.expression(), time, filter);
    dialect.timeZones().recordSelection(result, argument.expression());
    return new TypedExpression(result, argument.resolveType(), argument.scale(), call.syntax())
        .withPostgresType(argument.postgresType());
  }
}
