package dev.braid.sql;

import dev.braid.core.plan.ColumnType;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A type as a column definition or a CAST spells it. Only a DECIMAL has a precision and a scale.
 *
 * @param castLimit the length of a VARCHAR, the fractional digits of a TIMESTAMP, or {@link
 *     #UNLIMITED}. A CAST applies it. A column ignores it, so that it costs no record.
 */
record DeclaredType(ColumnType type, int precision, int scale, int castLimit) {
  /** Every number of this many digits fits in 64 bits. */
  static final int MAX_PRECISION = 18;

  static final int UNLIMITED = Integer.MAX_VALUE;

  private static final int MAX_FRACTIONAL_DIGITS = 9;
  private static final int MAX_DISPLAY_WIDTH = 255;

  /** The lexer returns this type as one token. */
  private static final Pattern ZONED_TIMESTAMP =
      Pattern.compile(
          "TIMESTAMP\\s*(?:\\(\\s*([0-9])\\s*\\))?\\s*WITH(?:OUT)?\\s+(?:LOCAL\\s+)?TIME\\s+ZONE");

  /** Returns whether {@code typeText} is a fixed-length text type with its default length of 1. */
  static boolean isSingleCharacter(String typeText) {
    return typeText.strip().matches("(?i)CHAR|CHARACTER|NCHAR");
  }

  static DeclaredType readType(TokenCursor tokens) throws JobFileException {
    Matcher zoned = ZONED_TIMESTAMP.matcher(tokens.peekKeyword());
    if (zoned.matches()) {
      tokens.readToken();
      int digitCount = zoned.group(1) == null ? UNLIMITED : Integer.parseInt(zoned.group(1));
      return new DeclaredType(ColumnType.TIMESTAMP, 0, 0, digitCount);
    }
    ColumnType type = readTypeName(tokens);
    if (type == ColumnType.DECIMAL) {
      return readDecimal(tokens);
    }
    int castLimit = UNLIMITED;
    if (type != ColumnType.BOOLEAN && tokens.acceptKeyword("(")) {
      if (type == ColumnType.BIGINT) {
        readCount(tokens, "display width", 1, MAX_DISPLAY_WIDTH);
      } else if (type == ColumnType.TIMESTAMP) {
        castLimit = readCount(tokens, "precision", 0, MAX_FRACTIONAL_DIGITS);
      } else if (!tokens.acceptKeyword("MAX")) {
        castLimit = readCount(tokens, "length", 1, UNLIMITED);
      }
      tokens.expectKeyword(")");
    }
    if (type == ColumnType.BIGINT) {
      tokens.acceptKeyword("UNSIGNED");
    }
    return new DeclaredType(type, 0, 0, castLimit);
  }

  private static ColumnType readTypeName(TokenCursor tokens) throws JobFileException {
    ColumnType type =
        switch (tokens.peekKeyword()) {
          case "VARCHAR", "TEXT", "STRING", "CHAR", "CHARACTER", "NVARCHAR", "NCHAR", "VARCHAR2" ->
              ColumnType.VARCHAR;
          case "BIGINT",
              "INTEGER",
              "INT",
              "MEDIUMINT",
              "SMALLINT",
              "TINYINT",
              "INT2",
              "INT4",
              "INT8",
              "INT64",
              "LONG" ->
              ColumnType.BIGINT;
          case "DECIMAL", "NUMERIC", "DEC", "NUMBER" -> ColumnType.DECIMAL;
          case "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_LTZ", "TIMESTAMP_NTZ", "DATETIME" ->
              ColumnType.TIMESTAMP;
          case "BOOLEAN", "BOOL" -> ColumnType.BOOLEAN;
          case "DOUBLE", "FLOAT", "REAL", "FLOAT4", "FLOAT8", "FLOAT64" ->
              throw tokens.createError(
                  "expected a type with exact sums, such as DECIMAL(18, 6); a floating-point sum"
                      + " depends on the order of its records");
          case "MAP", "MULTISET" ->
              throw tokens.createError(
                  "type "
                      + tokens.peekKeyword()
                      + " is not supported; a ROW reads the keys that it names");
          case "DATE" ->
              throw tokens.createError(
                  "type DATE is not supported; a TIMESTAMP column reads a date as midnight in UTC,"
                      + " and DATE_TRUNC('day', t) removes the time of day");
          default ->
              throw tokens.createExpectationError(
                  "a type (VARCHAR, BIGINT, DECIMAL, TIMESTAMP, BOOLEAN)");
        };
    tokens.readToken();
    if (type == ColumnType.VARCHAR) {
      tokens.acceptKeyword("VARYING");
    }
    return type;
  }

  private static DeclaredType readDecimal(TokenCursor tokens) throws JobFileException {
    if (!tokens.acceptKeyword("(")) {
      throw tokens.createError("DECIMAL needs a precision and a scale, as in DECIMAL(18, 2)");
    }
    int precision = readCount(tokens, "precision", 1, MAX_PRECISION);
    int scale = tokens.acceptKeyword(",") ? readCount(tokens, "scale", 0, precision) : 0;
    tokens.expectKeyword(")");
    return new DeclaredType(ColumnType.DECIMAL, precision, scale, UNLIMITED);
  }

  private static int readCount(TokenCursor tokens, String name, int minimum, int maximum)
      throws JobFileException {
    String text = tokens.peekKeyword();
    long count = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : -1;
    if (count < minimum || count > maximum) {
      throw tokens.createExpectationError("a %s from %s to %s".formatted(name, minimum, maximum));
    }
    tokens.readToken();
    return (int) count;
  }
}
