package dev.braid.api;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.Instant;

/**
 * The type of a function's argument or result.
 *
 * @param scale the number of a DECIMAL's digits that follow the point, and otherwise zero
 */
public record SqlType(Kind kind, int scale) {
  public static final SqlType VARCHAR = new SqlType(Kind.VARCHAR, 0);
  public static final SqlType BIGINT = new SqlType(Kind.BIGINT, 0);
  public static final SqlType TIMESTAMP = new SqlType(Kind.TIMESTAMP, 0);
  public static final SqlType BOOLEAN = new SqlType(Kind.BOOLEAN, 0);

  /** The limit on the UTF-8 of a VARCHAR result. */
  public static final int MAX_TEXT_BYTES = 16 << 10;

  private static final int MAX_SCALE = 18;

  /** A type without its scale, and the Java class of its values. */
  public enum Kind {
    VARCHAR(String.class),
    BIGINT(Long.class),
    DECIMAL(BigDecimal.class),
    TIMESTAMP(Instant.class),
    BOOLEAN(Boolean.class);

    private final Class<?> valueClass;

    Kind(Class<?> valueClass) {
      this.valueClass = valueClass;
    }
  }

  public SqlType {
    int maxScale = kind == Kind.DECIMAL ? MAX_SCALE : 0;
    if (scale < 0 || scale > maxScale) {
      throw new IllegalArgumentException(
          "the scale of a %s is %s, but must be from 0 to %s".formatted(kind, scale, maxScale));
    }
  }

  public static SqlType ofDecimal(int scale) {
    return new SqlType(Kind.DECIMAL, scale);
  }

  /**
   * Returns {@code value} as Braid stores it: a DECIMAL with this scale, and a TIMESTAMP in whole
   * milliseconds.
   *
   * @throws IllegalArgumentException if it is not a value of this type
   */
  public Object normalizeValue(Object value) {
    if (!kind.valueClass.isInstance(value)) {
      throw new IllegalArgumentException(
          "expected a %s for %s, but got a %s"
              .formatted(kind.valueClass.getName(), kind, value.getClass().getName()));
    }
    if (value instanceof String text && !isStorable(text)) {
      throw new IllegalArgumentException(
          "a VARCHAR must be valid Unicode of at most " + MAX_TEXT_BYTES + " bytes");
    }
    try {
      if (value instanceof BigDecimal number) {
        return BigDecimal.valueOf(number.scaleByPowerOfTen(scale).longValueExact(), scale);
      }
      return value instanceof Instant time ? Instant.ofEpochMilli(time.toEpochMilli()) : value;
    } catch (ArithmeticException inexact) {
      throw new IllegalArgumentException(
          "a %s must fit in 64 bits, with at most %s digits after the point".formatted(kind, scale),
          inexact);
    }
  }

  private static boolean isStorable(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length <= MAX_TEXT_BYTES
        && text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE);
  }
}
