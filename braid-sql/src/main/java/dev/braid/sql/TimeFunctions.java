package dev.braid.sql;

import static dev.braid.core.plan.Operation.ADD;
import static dev.braid.core.plan.Operation.DIVIDE_FLOOR;
import static dev.braid.core.plan.Operation.MODULO;
import static dev.braid.core.plan.Operation.MULTIPLY;
import static dev.braid.core.plan.Operation.SUBTRACT;
import static dev.braid.core.plan.Operation.TRUNCATE_MONTHS;
import static dev.braid.sql.JobFileException.quoteText;

import dev.braid.core.plan.ColumnType;
import dev.braid.core.plan.Expression;
import dev.braid.core.plan.Operation;
import java.time.Duration;
import java.util.Locale;

/** DATE_TRUNC and EXTRACT, in UTC. A unit of fixed length needs only arithmetic. */
final class TimeFunctions {
  private static final long MINUTE_MILLIS = Duration.ofMinutes(1).toMillis();
  private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int MILLISECOND_SCALE = 3;

  /** 1970-01-01 was a Thursday. */
  private static final int EPOCH_DAYS_AFTER_MONDAY = 3;

  private TimeFunctions() {}

  /** Returns the length of a unit in singular or plural, or zero if it has no fixed one. */
  static long findUnitMillis(String unit) {
    return switch (unit.toUpperCase(Locale.ROOT).replaceFirst("S$", "")) {
      case "MILLISECOND" -> 1;
      case "SECOND" -> 1000;
      case "MINUTE" -> MINUTE_MILLIS;
      case "HOUR" -> HOUR_MILLIS;
      case "DAY" -> DAY_MILLIS;
      case "WEEK" -> 7 * DAY_MILLIS;
      default -> 0;
    };
  }

  static Expression truncateTime(TypedExpression unit, Expression time) throws JobFileException {
    String name = unit.requireTextLiteral();
    long unitMillis = findUnitMillis(name);
    if (unitMillis > DAY_MILLIS) {
      long shiftMillis = EPOCH_DAYS_AFTER_MONDAY * DAY_MILLIS;
      return applyConstant(
          SUBTRACT, roundDown(applyConstant(ADD, time, shiftMillis), unitMillis), shiftMillis);
    }
    if (unitMillis > 0) {
      return roundDown(time, unitMillis);
    }
    return switch (name.toUpperCase(Locale.ROOT)) {
      case "MONTH" -> applyConstant(TRUNCATE_MONTHS, time, 1);
      case "QUARTER" -> applyConstant(TRUNCATE_MONTHS, time, 3);
      case "YEAR" -> applyConstant(TRUNCATE_MONTHS, time, 12);
      default ->
          throw unit.syntax()
              .createError(
                  "expected a unit (second, minute, hour, day, week, month, quarter, year), but found "
                      + quoteText(name));
    };
  }

  static TypedExpression extractField(String field, Expression time, Syntax syntax)
      throws JobFileException {
    String name = field.toUpperCase(Locale.ROOT);
    if (name.equals("EPOCH") || name.equals("SECOND")) {
      Expression millis = name.equals("EPOCH") ? time : applyConstant(MODULO, time, MINUTE_MILLIS);
      return new TypedExpression(millis, ColumnType.DECIMAL, MILLISECOND_SCALE, syntax);
    }
    Expression month = Expression.Call.of(Operation.MONTH, time);
    Expression value =
        switch (name) {
          case "YEAR" -> Expression.Call.of(Operation.YEAR, time);
          case "QUARTER" -> applyConstant(Operation.DIVIDE_CEILING, month, 3);
          case "MONTH" -> month;
          case "DAY" -> Expression.Call.of(Operation.DAY_OF_MONTH, time);
          case "DOY" -> Expression.Call.of(Operation.DAY_OF_YEAR, time);
          case "DOW" -> computeWeekday(time, EPOCH_DAYS_AFTER_MONDAY + 1);
          case "ISODOW" -> applyConstant(ADD, computeWeekday(time, EPOCH_DAYS_AFTER_MONDAY), 1);
          case "HOUR" -> applyConstant(MODULO, applyConstant(DIVIDE_FLOOR, time, HOUR_MILLIS), 24);
          case "MINUTE" ->
              applyConstant(MODULO, applyConstant(DIVIDE_FLOOR, time, MINUTE_MILLIS), 60);
          default ->
              throw syntax.createError(
                  "expected a field (YEAR, QUARTER, MONTH, DAY, DOY, DOW, ISODOW, HOUR, MINUTE,"
                      + " SECOND, EPOCH), but found "
                      + quoteText(field));
        };
    return new TypedExpression(value, ColumnType.BIGINT, syntax)
        .withPostgresType(PostgresType.NUMERIC);
  }

  /** Returns the milliseconds of an epoch number with {@code precision} digits for each second. */
  static Expression convertEpoch(TypedExpression number, TypedExpression precision)
      throws JobFileException {
    long digitCount = precision.requireIntegerLiteral();
    if (digitCount != 0 && digitCount != MILLISECOND_SCALE) {
      throw precision
          .syntax()
          .createError("the precision must be 0 for seconds or 3 for milliseconds");
    }
    return Decimals.roundNumber(
        number.requireNumber(), MILLISECOND_SCALE - (int) digitCount, DIVIDE_FLOOR);
  }

  private static Expression computeWeekday(Expression time, int epochWeekday) {
    Expression day = applyConstant(DIVIDE_FLOOR, time, DAY_MILLIS);
    return applyConstant(MODULO, applyConstant(ADD, day, epochWeekday), 7);
  }

  private static Expression roundDown(Expression time, long unitMillis) {
    return applyConstant(MULTIPLY, applyConstant(DIVIDE_FLOOR, time, unitMillis), unitMillis);
  }

  private static Expression applyConstant(Operation operation, Expression value, long constant) {
    return Expression.Call.of(operation, value, new Expression.NumberLiteral(constant));
  }
}
