package dev.braid.core.record;

import dev.braid.core.plan.TimeZoneTable;
import java.time.zone.ZoneRules;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** AT TIME ZONE. Consecutive records mostly share their zone, so its rules are cached. */
final class TimeZoneOperator implements Operator {
  private static final int MAX_NAME_BYTES = 64;

  private final TimeZoneTable table;
  private final Value time;
  private final Value zone;
  private final Value result;
  private byte[] cachedName = {};
  private @Nullable ZoneRules cachedRules;

  TimeZoneOperator(TimeZoneTable table, Value[] arguments, Value result) {
    this.table = table;
    this.time = arguments[0];
    this.zone = arguments[1];
    this.result = result;
  }

  @Override
  public @Nullable String computeResult() {
    ZoneRules rules = zone.length > MAX_NAME_BYTES ? null : findRules();
    if (rules == null) {
      return "AT TIME ZONE got text that is not the name of a known zone, such as 'Europe/Paris' or 'UTC'";
    }
    String failure =
        CalendarOperator.checkDay(Math.floorDiv(time.number, CalendarOperator.DAY_MILLIS));
    if (failure == null) {
      result.setNumber(TimeZoneTable.convertToLocalMillis(rules, time.number));
    }
    return failure;
  }

  private @Nullable ZoneRules findRules() {
    if (!Arrays.equals(cachedName, 0, cachedName.length, zone.bytes, zone.offset, zone.getEnd())) {
      cachedName = Arrays.copyOfRange(zone.bytes, zone.offset, zone.getEnd());
      cachedRules = table.findRules(zone.decodeText());
    }
    return cachedRules;
  }
}
