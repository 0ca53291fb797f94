package dev.braid.sql;

import dev.braid.core.plan.Expression;

/**
 * The type that PostgreSQL gives a BIGINT expression, from the narrowest to the widest. It decides
 * only whether a division truncates.
 */
enum PostgresType {
  INTEGER,
  BIGINT,
  NUMERIC;

  /** Returns the type that the integer type {@code typeText} names. */
  static PostgresType parseName(String typeText) {
    return typeText.matches("(?is)\\s*(INT[24]?|INTEGER|(TINY|SMALL|MEDIUM)INT)\\b.*")
        ? INTEGER
        : BIGINT;
  }

  /** Returns INTEGER for a 32-bit literal, and for a literal that adapts to other operands. */
  static PostgresType inferDefault(Expression expression) {
    boolean isInteger =
        expression instanceof Expression.NullLiteral
            || expression instanceof Expression.TextLiteral
            || (expression instanceof Expression.NumberLiteral literal
                && literal.value() == (int) literal.value());
    return isInteger ? INTEGER : BIGINT;
  }

  PostgresType widenTo(PostgresType other) {
    return compareTo(other) >= 0 ? this : other;
  }

  PostgresType getSumType() {
    return this == INTEGER ? BIGINT : NUMERIC;
  }
}
