package dev.braid.core.plan;

/** The type of a source column or an expression. */
public enum ColumnType {
  /** Unicode text, ordered by code point. */
  VARCHAR,
  /** A signed 64-bit integer. */
  BIGINT,
  /** An instant, in milliseconds since 1970-01-01T00:00:00Z. */
  TIMESTAMP,
  BOOLEAN,
  /** An exact number, as an integer that is scaled by a power of ten that the plan states. */
  DECIMAL,
  /** Only of a {@link SourceColumn}. No key, aggregate or output has this type. */
  ARRAY
}
