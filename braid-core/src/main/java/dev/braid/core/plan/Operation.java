package dev.braid.core.plan;

/**
 * The function of an {@link Expression.Call}. Arithmetic is exact beyond 64 bits. Positions and
 * lengths in text count code points from 1, and calendar fields are those of UTC.
 */
public enum Operation {
  ADD(Group.ARITHMETIC),
  SUBTRACT(Group.ARITHMETIC),
  MULTIPLY(Group.ARITHMETIC),
  /** Rounds toward zero. */
  DIVIDE(Group.ARITHMETIC),
  DIVIDE_FLOOR(Group.ARITHMETIC),
  DIVIDE_CEILING(Group.ARITHMETIC),
  /** Rounds to the nearest integer, and a half away from zero. */
  DIVIDE_HALF_UP(Group.ARITHMETIC),
  /** Has the sign of the dividend. */
  REMAINDER(Group.ARITHMETIC),
  /** Has the sign of the divisor. */
  MODULO(Group.ARITHMETIC),
  ABS(Group.ARITHMETIC),

  /** Returns its argument, and fails if that exceeds 64 bits. */
  CHECK_64_BITS(Group.CONVERSION),
  /** (number, precision): returns the number, and fails if it has more digits. */
  CHECK_PRECISION(Group.CONVERSION),
  /** (number, scale) */
  FORMAT_NUMBER(Group.CONVERSION),
  FORMAT_TIMESTAMP(Group.CONVERSION),
  PARSE_INTEGER(Group.CONVERSION),
  /** (text, scale): rounds a half away from zero. */
  PARSE_DECIMAL(Group.CONVERSION),
  PARSE_TIMESTAMP(Group.CONVERSION),
  PARSE_BOOLEAN(Group.CONVERSION),
  /** Like {@link #PARSE_INTEGER}, but also accepts a plus sign. */
  PARSE_SIGNED_INTEGER(Group.CONVERSION),
  /** Accepts each unambiguous prefix of true, yes, on, 1, false, no, off and 0. */
  PARSE_BOOLEAN_PREFIX(Group.CONVERSION),
  /** Removes ASCII whitespace from both ends. */
  TRIM_WHITESPACE(Group.CONVERSION),
  /** Detects the unit of an epoch number as a TIMESTAMP column does, and returns milliseconds. */
  CONVERT_EPOCH(Group.CONVERSION),
  /** The number of an array's elements. */
  CARDINALITY(Group.CONVERSION),

  CONCAT(Group.TEXT),
  LOWER(Group.TEXT),
  UPPER(Group.TEXT),
  LENGTH(Group.TEXT),
  LTRIM(Group.TEXT),
  RTRIM(Group.TEXT),
  /** (text, start, optional length) */
  SUBSTRING(Group.TEXT),
  LEFT(Group.TEXT),
  RIGHT(Group.TEXT),
  /** (text, substring) */
  STRPOS(Group.TEXT),
  STARTS_WITH(Group.TEXT),
  REPLACE(Group.TEXT),
  SPLIT_PART(Group.TEXT),
  /** (text, pattern): a backslash in the pattern escapes the next character. */
  LIKE(Group.TEXT),

  YEAR(Group.CALENDAR),
  MONTH(Group.CALENDAR),
  DAY_OF_MONTH(Group.CALENDAR),
  DAY_OF_YEAR(Group.CALENDAR),
  /** (timestamp, monthCount): the start of the month, quarter or year, for 1, 3 or 12. */
  TRUNCATE_MONTHS(Group.CALENDAR),

  /** The blob of MIN or MAX. */
  STORE_TEXT(Group.BLOB),
  /** (text, time): the blob of LATEST. */
  STORE_TIMED_TEXT(Group.BLOB),
  /** The blob of DISTINCT ON. */
  STORE_RECORD(Group.BLOB),
  SKETCH_TEXT(Group.BLOB),
  SKETCH_NUMBER(Group.BLOB),
  SKETCH_PERCENTILE(Group.BLOB);

  /** The operations that one class implements. */
  public enum Group {
    ARITHMETIC,
    CONVERSION,
    TEXT,
    CALENDAR,
    BLOB
  }

  private final Group group;

  Operation(Group group) {
    this.group = group;
  }

  public Group getGroup() {
    return group;
  }
}
