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
  OBJECT("an object");

  private final String description;

  JsonType(String description) {
    this.description = description;
  }

  String getDescription() {
    return description;
  }
}
