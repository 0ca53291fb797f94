package dev.braid.core.function;

import dev.braid.api.SqlType;
import java.math.BigDecimal;
import java.time.Instant;

/** Converts between the objects that functions see and the 64-bit numbers of plans and rows. */
public final class StoredValues {
  private StoredValues() {}

  /** Returns the value of any type but VARCHAR. */
  public static Object decodeNumber(SqlType type, long number) {
    return switch (type.kind()) {
      case DECIMAL -> BigDecimal.valueOf(number, type.scale());
      case TIMESTAMP -> Instant.ofEpochMilli(number);
      case BOOLEAN -> number != 0;
      default -> number;
    };
  }

  /** Inverts {@link #decodeNumber} for a result of {@link SqlType#normalizeValue}. */
  public static long encodeNumber(Object value) {
    if (value instanceof BigDecimal decimal) {
      return decimal.scaleByPowerOfTen(decimal.scale()).longValue();
    }
    if (value instanceof Instant time) {
      return time.toEpochMilli();
    }
    return value instanceof Boolean flag ? (flag ? 1 : 0) : (Long) value;
  }
}
