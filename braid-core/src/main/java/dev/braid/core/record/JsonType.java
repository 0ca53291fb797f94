package dev.braid.core.record;

/** What a record holds in one field. */
enum JsonType {
  MISSING("missing"),
  NULL("null"),
  BOOLEAN("a boolean"),
  INTEGER("an integer"),
  DECIMAL("a number with a fraction or exponent"),
  STRING("a string"),
  MALFORMED_STRING("a string with an unpaired surrogate"),
  ARRAY("an array"),
  /** An array whose elements a Kafka Connect schema describes. */
  CONNECT_ARRAY("an array"),
  OBJECT("an object"),
  /** A {@link LogicalType} has set the number of the field's value to epoch milliseconds. */
  LOGICAL_TIMESTAMP("a timestamp"),
  LOGICAL_TIME_OF_DAY("a time of day without a date"),
  MALFORMED_LOGICAL_VALUE("a value that does not fit the logical type in its Kafka Connect schema"),
  /** An array in Avro's encoding, whose elements the scanner has located. */
  AVRO_ARRAY("an array"),
  /** The number of the field's value is already that of its column's type. */
  CONVERTED_NUMBER("a number"),
  NON_FINITE_NUMBER("NaN or an infinity"),
  INVALID_UTF8("a string that is not valid UTF-8"),
  BINARY("bytes"),
  MALFORMED_AVRO_VALUE("a value that does not fit the logical type in its Avro schema");

  private final String description;

  JsonType(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
