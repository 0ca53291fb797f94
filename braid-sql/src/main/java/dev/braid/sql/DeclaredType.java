package dev.braid.sql;

import dev.braid.core.plan.ColumnType;

/**
 * A type as a column definition or a CAST spells it. Only a DECIMAL has a precision and a scale.
 */
record DeclaredType(ColumnType type, int precision, int scale) {
  /** Every number of this many digits fits in 64 bits. */
  static final int MAX_PRECISION = 18;

  static DeclaredType readType(TokenCursor tokens) throws JobFileException {
    ColumnType type =
        switch (tokens.peekKeyword()) {
          case "VARCHAR", "TEXT", "STRING" -> ColumnType.VARCHAR;
          case "BIGINT", "INTEGER", "INT" -> ColumnType.BIGINT;
          case "DECIMAL", "NUMERIC" -> ColumnType.DECIMAL;
          case "TIMESTAMP" -> ColumnType.TIMESTAMP;
          case "BOOLEAN" -> ColumnType.BOOLEAN;
          case "DOUBLE", "FLOAT", "REAL" ->
              throw tokens.createError(
                  "expected a type with exact sums, such as DECIMAL(18, 6); a floating-point sum"
                      + " depends on the order of its records");
          default ->
              throw tokens.createExpectationError(
                  "a type (VARCHAR, BIGINT, DECIMAL, TIMESTAMP, BOOLEAN)");
        };
    tokens.readToken();
    if (type == ColumnType.DECIMAL) {
      return readDecimal(tokens);
    }
    if (tokens.peekKeyword().equals("(")) {
      throw tokens.createError(type + " takes no length or precision");
    }
    return new DeclaredType(type, 0, 0);
  }

  private static DeclaredType readDecimal(TokenCursor tokens) throws JobFileException {
    if (!tokens.acceptKeyword("(")) {
      throw tokens.createError("DECIMAL needs a precision and a scale, as in DECIMAL(18, 2)");
    }
    int precision = readDigitCount(tokens, "precision", 1, MAX_PRECISION);
    int scale = tokens.acceptKeyword(",") ? readDigitCount(tokens, "scale", 0, precision) : 0;
    tokens.expectKeyword(")");
    return new DeclaredType(ColumnType.DECIMAL, precision, scale);
  }

  private static int readDigitCount(TokenCursor tokens, String name, int minimum, int maximum)
      throws JobFileException {
    String text = tokens.peekKeyword();
    int count = text.matches("[0-9]{1,4}") ? Integer.parseInt(text) : -1;
    if (count < minimum || count > maximum) {
      throw tokens.createExpectationError("a %s from %s to %s".formatted(name, minimum, maximum));
    }
    tokens.readToken();
    return count;
  }
}
