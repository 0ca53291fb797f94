package dev.braid.sql;

import static dev.braid.core.plan.ColumnType.BIGINT;
import static dev.braid.core.plan.ColumnType.BOOLEAN;
import static dev.braid.core.plan.ColumnType.TIMESTAMP;
import static dev.braid.core.plan.ColumnType.VARCHAR;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.ComparisonOperator;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import dev.braid.sql.TypedExpression.Operands;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks and translates one call of a built-in scalar function. */
final class BuiltInFunctions {
  static final Set<String> NAMES =
      Set.of(
          ("COALESCE NULLIF GREATEST LEAST ABS MOD ROUND TRUNC FLOOR CEIL CEILING DATE_TRUNC CONCAT"
                  + " LOWER UPPER LENGTH CHAR_LENGTH TRIM LTRIM RTRIM SUBSTRING SUBSTR LEFT RIGHT"
                  + " POSITION STRPOS STARTS_WITH REPLACE SPLIT_PART")
              .split(" "));

  /** A job can declare a function with one of these names, which then takes precedence. */
  private static final Set<String> UNRESERVED_NAMES =
      Set.of("CARDINALITY", "IF", "IFNULL", "DATE_FORMAT", "TO_TIMESTAMP_LTZ");

  private final Call call;
  private final Syntax syntax;
  private final List<TypedExpression> arguments;
  private final RepetitionBudget repetitions;
  private final Dialect dialect;

  BuiltInFunctions(
      Call call, List<TypedExpression> arguments, RepetitionBudget repetitions, Dialect dialect) {
    this.call = call;
    this.syntax = call.syntax();
    this.arguments = arguments;
    this.repetitions = repetitions;
    this.dialect = dialect;
  }

  static boolean isBuiltIn(String name) {
    return NAMES.contains(name) || UNRESERVED_NAMES.contains(name);
  }

  TypedExpression translateCall() throws JobFileException {
    return switch (call.name()) {
      case "COALESCE", "GREATEST", "LEAST" -> translateChoice();
      case "IFNULL" -> {
        call.checkArgumentCount(2, 2);
        Operands operands = TypedExpression.unifyOperands(arguments);
        yield operands.assignType(new Expression.Coalesce(operands.values()), syntax);
      }
      case "IF" -> {
        call.checkArgumentCount(3, 3);
        Operands results = TypedExpression.unifyOperands(arguments.subList(1, 3));
        yield results.assignType(
            new Expression.Case(
                List.of(
                    arguments.get(0).convertTo(BOOLEAN),
                    results.values().get(0),
                    results.values().get(1))),
            syntax);
      }
      case "DATE_FORMAT" -> {
        call.checkArgumentCount(2, 2);
        yield new TypedExpression(
            DatePattern.formatTime(
                arguments.get(0).convertTo(TIMESTAMP), arguments.get(1), repetitions),
            VARCHAR,
            syntax);
      }
      case "TO_TIMESTAMP_LTZ" -> {
        call.checkArgumentCount(2, 2);
        yield new TypedExpression(
            TimeFunctions.convertEpoch(arguments.get(0), arguments.get(1)), TIMESTAMP, syntax);
      }
      case "NULLIF" -> translateNullIf();
      case "ABS" -> {
        call.checkArgumentCount(1, 1);
        TypedExpression number = arguments.get(0).requireNumber();
        Expression magnitude = Expression.Call.of(Operation.ABS, number.expression());
        yield new TypedExpression(magnitude, number.type(), number.scale(), syntax)
            .withPostgresType(number.postgresType());
      }
      case "MOD" -> {
        call.checkArgumentCount(2, 2);
        yield Decimals.applyOperator(
            Operation.REMAINDER, arguments.get(0), arguments.get(1), syntax);
      }
      case "ROUND" -> translateRounding(Operation.DIVIDE_HALF_UP, 2);
      case "TRUNC" -> translateRounding(Operation.DIVIDE, 2);
      case "FLOOR" -> translateRounding(Operation.DIVIDE_FLOOR, 1);
      case "CEIL", "CEILING" -> translateRounding(Operation.DIVIDE_CEILING, 1);
      case "DATE_TRUNC" -> {
        call.checkArgumentCount(2, 2);
        Expression time = arguments.get(1).convertTo(TIMESTAMP);
        yield new TypedExpression(
            TimeFunctions.truncateTime(arguments.get(0), time), TIMESTAMP, syntax);
      }
      default -> translateTextFunction();
    };
  }

  private TypedExpression translateTextFunction() throws JobFileException {
    return switch (call.name()) {
      case "CONCAT" -> translateConcat();
      case "LOWER" -> bindArguments(Operation.LOWER, VARCHAR, VARCHAR);
      case "UPPER" -> bindArguments(Operation.UPPER, VARCHAR, VARCHAR);
      case "LENGTH", "CHAR_LENGTH" ->
          bindArguments(Operation.LENGTH, BIGINT, VARCHAR).withPostgresType(PostgresType.INTEGER);
      case "LTRIM" -> bindArguments(Operation.LTRIM, VARCHAR, VARCHAR);
      case "RTRIM" -> bindArguments(Operation.RTRIM, VARCHAR, VARCHAR);
      case "TRIM" -> {
        Expression trimmed = bindArguments(Operation.RTRIM, VARCHAR, VARCHAR).expression();
        yield new TypedExpression(Expression.Call.of(Operation.LTRIM, trimmed), VARCHAR, syntax);
      }
      case "SUBSTRING", "SUBSTR" -> {
        call.checkArgumentCount(2, 3);
        yield arguments.size() == 2
            ? bindArguments(Operation.SUBSTRING, VARCHAR, VARCHAR, BIGINT)
            : bindArguments(Operation.SUBSTRING, VARCHAR, VARCHAR, BIGINT, BIGINT);
      }
      case "LEFT" -> bindArguments(Operation.LEFT, VARCHAR, VARCHAR, BIGINT);
      case "RIGHT" -> bindArguments(Operation.RIGHT, VARCHAR, VARCHAR, BIGINT);
      case "STARTS_WITH" -> bindArguments(Operation.STARTS_WITH, BOOLEAN, VARCHAR, VARCHAR);
      case "STRPOS", "POSITION" ->
          bindSearch(Operation.STRPOS, BIGINT, VARCHAR, VARCHAR)
              .withPostgresType(PostgresType.INTEGER);
      case "REPLACE" -> bindSearch(Operation.REPLACE, VARCHAR, VARCHAR, VARCHAR, VARCHAR);
      case "SPLIT_PART" -> bindSearch(Operation.SPLIT_PART, VARCHAR, VARCHAR, VARCHAR, BIGINT);
      default -> throw new IllegalArgumentException(call.name() + " is not a built-in function");
    };
  }

  private TypedExpression translateChoice() throws JobFileException {
    call.checkArgumentCount(1, Integer.MAX_VALUE);
    Operands operands = TypedExpression.unifyOperands(arguments);
    ComparisonOperator operator =
        call.name().equals("LEAST") ? ComparisonOperator.LESS : ComparisonOperator.GREATER;
    return operands.assignType(
        call.name().equals("COALESCE")
            ? new Expression.Coalesce(operands.values())
            : new Expression.Extremum(operator, operands.type(), operands.values()),
        syntax);
  }

  private TypedExpression translateNullIf() throws JobFileException {
    call.checkArgumentCount(2, 2);
    Operands operands = TypedExpression.unifyOperands(arguments);
    Expression value = repetitions.repeatExpression(operands.values().get(0), syntax);
    Expression isEqual = operands.compareFirstWith(ComparisonOperator.EQUAL, 1);
    return operands.assignType(
        new Expression.Case(List.of(isEqual, new Expression.NullLiteral(), value)), syntax);
  }

  private TypedExpression translateRounding(Operation rounding, int maxArgumentCount)
      throws JobFileException {
    call.checkArgumentCount(1, maxArgumentCount);
    TypedExpression number = arguments.get(0).requireNumber();
    long digitCount = arguments.size() == 1 ? 0 : arguments.get(1).requireIntegerLiteral();
    if (digitCount < -DeclaredType.MAX_PRECISION || digitCount > DeclaredType.MAX_PRECISION) {
      throw syntax.createError(
          "the digit count of %s is %s, but must be from -%3$s to %3$s"
              .formatted(call.name(), digitCount, DeclaredType.MAX_PRECISION));
    }
    int scale = (int) digitCount;
    Expression rounded = Decimals.shiftLeft(Decimals.roundNumber(number, scale, rounding), -scale);
    return new TypedExpression(
            rounded, scale > 0 ? ColumnType.DECIMAL : number.type(), Math.max(0, scale), syntax)
        .withPostgresType(PostgresType.NUMERIC);
  }

  /** Unlike {@code ||}, CONCAT skips NULL, and formats a BOOLEAN as {@code t} or {@code f}. */
  private TypedExpression translateConcat() throws JobFileException {
    call.checkArgumentCount(1, Integer.MAX_VALUE);
    List<Expression> parts = new ArrayList<>();
    for (TypedExpression argument : arguments) {
      Expression text = Casts.formatValue(argument);
      if (argument.type() == BOOLEAN && dialect.hasPostgresConversions()) {
        text = Expression.Call.of(Operation.LEFT, text, new Expression.NumberLiteral(1));
      }
      parts.add(new Expression.Coalesce(List.of(text, new Expression.TextLiteral(""))));
    }
    return new TypedExpression(new Expression.Call(Operation.CONCAT, parts), VARCHAR, syntax);
  }

  /** The text to search for is a literal, so that no record can cause quadratic time. */
  private TypedExpression bindSearch(Operation operation, ColumnType result, ColumnType... types)
      throws JobFileException {
    call.checkArgumentCount(types.length, types.length);
    arguments.get(1).requireTextLiteral();
    return bindArguments(operation, result, types);
  }

  private TypedExpression bindArguments(Operation operation, ColumnType result, ColumnType... types)
      throws JobFileException {
    call.checkArgumentCount(types.length, types.length);
    List<Expression> values = new ArrayList<>();
    for (int index = 0; index < types.length; index++) {
      values.add(arguments.get(index).convertTo(types[index]));
    }
    return new TypedExpression(new Expression.Call(operation, values), result, syntax);
  }
}
