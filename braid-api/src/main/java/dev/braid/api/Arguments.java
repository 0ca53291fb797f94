package dev.braid.api;

import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;

/** The arguments of one call, of which none is NULL. Indexes count from zero. */
public record Arguments(List<Object> values) {
  public static Arguments of(Object... values) {
    return new Arguments(List.of(values));
  }

  public String getString(int index) {
    return (String) values.get(index);
  }

  public long getLong(int index) {
    return (Long) values.get(index);
  }

  /** Returns a number with the scale of the argument's type. */
  public BigDecimal getDecimal(int index) {
    return (BigDecimal) values.get(index);
  }

  public Instant getInstant(int index) {
    return (Instant) values.get(index);
  }

  public boolean getBoolean(int index) {
    return (Boolean) values.get(index);
  }
}
