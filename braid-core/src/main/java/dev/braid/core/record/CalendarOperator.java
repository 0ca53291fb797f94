package dev.braid.core.record;

import dev.braid.core.plan.Operation;
import java.time.LocalDate;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Functions of a timestamp's date in UTC. Consecutive records mostly share it, so it is cached. */
final class CalendarOperator implements Operator {
  static final long DAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private static final long FIRST_DAY = LocalDate.of(1, 1, 1).toEpochDay();
  private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

  private final Operation operation;
  private final Value[] arguments;
  private final Value result;
  private long cachedDay = Long.MIN_VALUE;
  private long cachedResult;

  CalendarOperator(Operation operation, Value[] arguments, Value result) {
    this.operation = operation;
    this.arguments = arguments;
    this.result = result;
  }

  /** Returns null, or the reason why the calendar does not cover {@code epochDay}. */
  static @Nullable String checkDay(long epochDay) {
    return epochDay < FIRST_DAY || epochDay > LAST_DAY
        ? "a timestamp is outside the years 1 to 9999"
        : null;
  }

  @Override
  public @Nullable String computeResult() {
    long day = Math.floorDiv(arguments[0].number, DAY_MILLIS);
    if (day != cachedDay) {
      String failure = checkDay(day);
      if (failure != null) {
        return failure;
      }
      cachedDay = day;
      cachedResult = computeField(LocalDate.ofEpochDay(day));
    }
    result.setNumber(cachedResult);
    return null;
  }

  private long computeField(LocalDate date) {
    return switch (operation) {
      case YEAR -> date.getYear();
      case MONTH -> date.getMonthValue();
      case DAY_OF_MONTH -> date.getDayOfMonth();
      case DAY_OF_YEAR -> date.getDayOfYear();
      default -> {
        long excessMonths = (date.getMonthValue() - 1) % arguments[1].number;
        yield date.withDayOfMonth(1).minusMonths(excessMonths).toEpochDay() * DAY_MILLIS;
      }
    };
  }
}
